"""One contract for both backends."""

import asyncio
import random

import pytest
from support.etcd_versions import OLDER_ETCD, requires_older_etcd
from support.metadata_cluster import (
    connect,
    create_metadata_cluster,
    destroy_cluster,
    start_servers,
)

from layerfair.errors import UnavailableError
from layerfair.metadata import (
    MAX_TRANSACTION_BYTES,
    MAX_TRANSACTION_OPERATIONS,
    Entry,
    Range,
    Transaction,
)
from layerfair.metadata.etcd import MAX_MERGED_RANGES
from layerfair.metadata.gateway import MAX_CONNECTIONS
from layerfair.supervisor.stores import open_metadata_store

PREFIX = Range("t/", is_prefix=True)


@pytest.fixture(
    scope="module", params=["sqlite", "etcd", pytest.param(OLDER_ETCD, marks=requires_older_etcd)]
)
def cluster(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("contract")
    if request.param == "sqlite":
        cluster = create_metadata_cluster(directory, 1)
    else:
        cluster = create_metadata_cluster(directory, 3, etcd_executable=request.param)
    try:
        asyncio.run(start_servers(cluster.servers))
        yield cluster
    finally:
        destroy_cluster(cluster)


@pytest.fixture
async def store(cluster):
    async with connect(cluster.servers[0]) as store:
        await store.commit(Transaction(delete_prefixes=["t"]))
        yield store


@pytest.fixture
async def other_store(cluster):
    async with connect(cluster.servers[-1]) as store:
        yield store


async def test_commit_is_visible_to_another_process(store, other_store):
    revision = await store.commit(Transaction({"t/a": 0}, {"t/a": b"\0\xff", "t/empty": b""}))
    snapshot = await other_store.read("t/a", "t/empty", "t/absent")
    assert snapshot.get("t/a") == Entry("t/a", b"\0\xff", revision)
    assert snapshot.get("t/empty") == Entry("t/empty", b"", revision)
    assert snapshot.get("t/absent") is None
    assert snapshot.revision >= revision


async def test_reads_create_no_revisions(store):
    first_revision = (await store.read()).revision
    revisions = {(await store.read("t/a")).revision for _ in range(50)}
    assert min(revisions) >= first_revision
    assert len(revisions) < 50  # The supervisors also write, a few times a second.


async def test_failed_comparison_changes_nothing(store):
    revision = await store.commit(Transaction(puts={"t/a": b"1", "t/b": b"1"}))
    for expected in ({"t/a": 0}, {"t/a": revision + 1}, {"t/a": revision, "t/c": revision}):
        assert await store.commit(Transaction(expected, {"t/d": b"2"}, ["t/b"])) is None
    assert [entry.key for entry in (await store.read(PREFIX)).list("t/")] == ["t/a", "t/b"]


async def test_transaction_may_only_compare(store, other_store):
    revision = await store.commit(Transaction(puts={"t/a": b"1"}))
    assert await other_store.commit(Transaction({"t/a": revision})) >= revision
    assert await other_store.commit(Transaction({"t/a": 0})) is None
    assert (await other_store.read()).revision >= revision


async def test_recreated_key_has_a_new_revision(store):
    revision = await store.commit(Transaction(puts={"t/a": b"1"}))
    await store.commit(Transaction(deletes=["t/a"]))
    assert await store.commit(Transaction({"t/a": 0}, {"t/a": b"1"})) > revision
    assert await store.commit(Transaction({"t/a": revision}, {"t/a": b"2"})) is None


async def test_ranges_select_exactly_their_prefix(store):
    inside = ["t/", "t/a", "t/a\0", "t/é", "t/\uffff", "t/\U0010ffff"]
    await store.commit(Transaction(puts=dict.fromkeys([*inside[::-1], "t", "t.", "t0"], b"x")))
    assert [entry.key for entry in (await store.read(PREFIX)).list("")] == inside
    counted = await store.read(Range("t/", is_prefix=True, count_only=True))
    assert (counted.count("t/"), counted.list("t/")) == (len(inside), [])
    mixed = await store.read("t/a", Range("t/", is_prefix=True, keys_only=True))
    assert [entry.value for entry in mixed.list("t/a")] == [b"x", b""]
    await store.commit(Transaction(deletes=["t/a"], delete_prefixes=["t/"]))
    remaining = await store.read(Range("t", is_prefix=True))
    assert [entry.key for entry in remaining.list("")] == ["t", "t.", "t0"]


async def test_random_transactions_match_a_dictionary(store):
    generator, model = random.Random(0), {}
    keys = [f"t/{group}/{index}" for group in "ab" for index in range(3)]
    for step in range(150):
        first, second, third = generator.sample(keys, 3)
        actual_revision = model[first].revision if first in model else 0
        expected_revision = generator.choice([actual_revision, actual_revision, 0])
        prefixes = [third[:4]] if step % 7 == 0 and not second.startswith(third[:4]) else []
        transaction = Transaction(
            {first: expected_revision}, {second: b"%d" % step}, [third], prefixes
        )
        revision = await store.commit(transaction)
        assert (revision is not None) == (expected_revision == actual_revision)
        if revision is not None:
            model = {k: v for k, v in model.items() if not k.startswith((third, *prefixes))}
            model[second] = Entry(second, b"%d" % step, revision)
        assert (await store.read(PREFIX)).list("t/") == [model[key] for key in sorted(model)]


async def test_concurrent_increments_are_atomic_and_reads_are_current(store, other_store):
    async def increment_counters(writer, reader):
        while True:
            snapshot = await writer.read("t/a", "t/b")
            first, second = snapshot.get("t/a"), snapshot.get("t/b")
            assert first.value == second.value
            puts = dict.fromkeys(["t/a", "t/b"], b"%d" % (int(first.value) + 1))
            if revision := await writer.commit(Transaction({"t/a": first.revision}, puts)):
                assert (await reader.read("t/b")).get("t/b").revision >= revision
                return

    await store.commit(Transaction(puts={"t/a": b"0", "t/b": b"0"}))
    pairs = [(store, other_store), (other_store, store)] * 12
    await asyncio.gather(*(increment_counters(*pair) for pair in pairs))
    assert (await store.read("t/a")).get("t/a").value == b"24"


async def test_batched_reads_return_only_their_own_keys(store):
    keys = [f"t/{index}" for index in range(1500)]
    await store.commit(Transaction(puts={key: key.encode() for key in keys}))
    tasks = [asyncio.create_task(store.read(key)) for key in keys]
    await asyncio.sleep(0)
    tasks.pop().cancel()
    snapshots = await asyncio.gather(*tasks)
    assert [[e.value.decode() for e in s.list("")] for s in snapshots] == [[k] for k in keys[:-1]]


async def test_largest_transactions_and_a_large_read(store):
    keys = [f"t/{index:05d}" for index in range(MAX_TRANSACTION_OPERATIONS)]
    value = bytes(MAX_TRANSACTION_BYTES // len(keys) - 2 * len(keys[0]))
    revision = await store.commit(Transaction(dict.fromkeys(keys, 0), dict.fromkeys(keys, value)))
    await asyncio.wait_for(store.wait_for_change("t/", revision - 1, 500), 60)
    assert (await store.read(*keys[:5000])).count("t/") == 5000
    entries = (await store.read(PREFIX)).list("t/")
    assert [(entry.key, entry.value) for entry in entries] == [(key, value) for key in keys]
    assert await store.get_size_bytes() > 0
    assert await store.commit(Transaction(deletes=keys))
    assert (await store.read(PREFIX)).count("t/") == 0


@pytest.mark.parametrize(
    ("transaction", "message"),
    [
        (Transaction(puts={"t/a": b""}, deletes=["t/a"]), "puts and deletes key 't/a'"),
        (Transaction(puts={"t/a": b""}, delete_prefixes=["t/"]), "puts and deletes key 't/a'"),
        (Transaction(puts={"t/a": bytes(MAX_TRANSACTION_BYTES)}), "bytes"),
        (Transaction(deletes=[f"t/{index:02300d}" for index in range(5000)]), "bytes"),
        (Transaction(deletes=["t/a"] * (MAX_TRANSACTION_OPERATIONS + 1)), "operations"),
    ],
)
async def test_invalid_transaction_is_refused(store, transaction, message):
    with pytest.raises(ValueError, match=message):
        await store.commit(transaction)


@pytest.mark.parametrize("change", [Transaction(puts={"t/a": b"2"}), Transaction(deletes=["t/a"])])
async def test_change_wakes_every_waiter(store, other_store, change):
    revision = await store.commit(Transaction(puts={"t/a": b"1"}))
    waiters = asyncio.gather(*(store.wait_for_change("t/", revision, 500) for _ in range(200)))
    await other_store.commit(Transaction(puts={"tt": b"unrelated"}))
    await asyncio.sleep(0.3)
    assert not waiters.done()
    await other_store.commit(change)
    await asyncio.wait_for(waiters, 60)


async def test_deletion_under_another_prefix_is_no_change(store, other_store):
    revision = await store.commit(Transaction(puts={"t/a": b"1", "tt": b""}))
    assert not await store.wait_for_change(("t/", "u/"), revision, 1)
    await other_store.commit(Transaction(deletes=["tt"]))
    assert not await store.wait_for_change(("t/", "u/"), revision, 0.5)
    await other_store.commit(Transaction(deletes=["t/a"]))
    assert await store.wait_for_change(("u/", "t/"), revision, 60)


async def test_waiter_wakes_once_its_count_of_keys_is_written(store, other_store):
    def put_keys(indexes):
        transactions = (Transaction(puts={f"t/{index}": b""}) for index in indexes)
        return asyncio.gather(*map(other_store.commit, transactions))

    revision = (await store.read()).revision
    await put_keys(range(9))
    assert await store.wait_for_change("t/", revision, 60, key_count=9)
    assert not await store.wait_for_change("t/", revision, 0.3, key_count=10)
    await put_keys([9])
    assert await store.wait_for_change("t/", revision, 60, key_count=10)


async def test_range_after_a_revision_has_only_later_writes(store):
    revision = await store.commit(Transaction(puts={"t/a": b"1", "t/b": b"1"}))
    await store.commit(Transaction(puts={"t/b": b"2", "t/c": b"2"}))
    snapshot = await store.read(
        Range("t/", True, after_revision=revision), Range("t/", True, count_only=True)
    )
    assert ([entry.key for entry in snapshot.list("t/")], snapshot.count("t/")) == (
        ["t/b", "t/c"],
        3,
    )


async def test_concurrent_transactions_equal_a_serial_order(store):
    generator, keys = random.Random(0), [f"t/{index}" for index in range(300)]
    # Each writes one key if two are absent, so ignoring a conflict gives a write skew.
    key_pairs = [generator.sample(keys, 2) for _ in range(400)]
    revisions = await asyncio.gather(
        *(
            store.commit(Transaction(dict.fromkeys(pair, 0), {pair[0]: b"%d" % index}))
            for index, pair in enumerate(key_pairs)
        )
    )
    snapshot = await store.read(PREFIX)
    for index, (pair, revision) in enumerate(zip(key_pairs, revisions, strict=True)):
        written, compared = map(snapshot.get, pair)
        if revision:
            assert written == Entry(pair[0], b"%d" % index, revision)
            assert compared is None or compared.revision > revision
        else:
            assert written or compared
    assert snapshot.count("t/") == sum(map(bool, revisions))


async def test_earlier_change_wakes_and_no_change_times_out(store):
    revision = await store.commit(Transaction(puts={"t/a": b"1"}))
    await asyncio.wait_for(store.wait_for_change("t/", revision - 1, 500), 60)
    start_time = asyncio.get_running_loop().time()
    await store.wait_for_change("t/", revision, 0.2)
    assert asyncio.get_running_loop().time() - start_time >= 0.19


@pytest.mark.parametrize("server_count", [1, 3])
async def test_stopped_backend_is_unavailable(tmp_path, server_count):
    cluster = create_metadata_cluster(tmp_path, server_count)
    cluster.servers[0].wipe()  # SQLite needs no process, only its file.
    store = open_metadata_store(cluster.servers[0].config)
    for request in (store.read("t/a"), store.read(PREFIX), store.commit(Transaction())):
        with pytest.raises(UnavailableError):
            await request
    await store.wait_for_change("t/", 0, 0.1)
    await store.close()
    cluster.close()


async def test_waiting_on_many_prefixes_in_turn_leaves_connections_for_requests(store):
    for index in range(2 * MAX_CONNECTIONS):
        revision = await store.commit(Transaction(puts={f"t/{index}/key": b"1"}))
        assert await store.wait_for_change(f"t/{index}/", revision, 0.001) is False
    await store.commit(Transaction(puts={"t/0/key": b"2"}))
    assert await store.wait_for_change("t/0/", revision, 30)


@pytest.mark.parametrize("added_count", [0, 2, MAX_MERGED_RANGES + 1])
async def test_range_with_a_known_count_has_the_added_keys(store, other_store, added_count):
    revision = await store.commit(Transaction(puts={"t/a": b"1", "t/b": b"1"}))
    puts = {f"t/{index:03}": b"2" for index in range(added_count)}
    added_revision = await store.commit(Transaction(puts={**puts, "t-other": b"3"}))
    added = Range("t/", True, after_revision=revision, known_count=2)
    snapshot = await other_store.read(added, "t-other")
    assert snapshot.list("t/") == [Entry(key, b"2", added_revision) for key in puts]
    assert snapshot.get("t-other").value == b"3"
