"""A repeated read transfers only the changes, and still equals a complete one."""

import random

from layerfair._support.serialization import encode_json
from layerfair.coordinator.incremental_reads import IncrementalStore, open_incremental_store
from layerfair.metadata import Range, Transaction
from layerfair.rounds import keys
from layerfair.rounds.members import list_member_records
from layerfair.rounds.model_store import ModelStore
from layerfair.rounds.models import ModelRecord, get_record_key
from layerfair.rounds.records import Member


async def test_reads_equal_complete_ones_after_random_writes_and_deletions(store):
    generator, incremental = random.Random(0), IncrementalStore(store)
    prefixes = ["a/", "a/1", *(f"{letter}/" for letter in "bcdefghij")]
    for number in range(150):
        names = generator.sample([f"{letter}/{i}" for letter in "ab" for i in range(12)], 3)
        deleted_count = generator.choice([0, 0, 1, 2])
        puts = dict.fromkeys(names[deleted_count:], str(number).encode())
        await store.commit(Transaction(puts=puts, deletes=names[:deleted_count]))
        selected = generator.sample(prefixes, generator.randint(1, len(prefixes)))
        ranges = [*(Range(prefix, is_prefix=True) for prefix in selected), "b/3"]
        assert (await incremental.read(*ranges)).list("") == (await store.read(*ranges)).list("")


async def test_second_read_transfers_only_the_written_entry(store, monkeypatch):
    await store.commit(Transaction(puts={f"a/{index}": b"old" for index in range(50)}))
    incremental, read, transferred_keys = IncrementalStore(store), store.read, []

    async def record_read(*ranges):
        snapshot = await read(*ranges)
        transferred_keys.extend(entry.key for entry in snapshot.list(""))
        return snapshot

    await incremental.read(Range("a/", is_prefix=True))
    await store.commit(Transaction(puts={"a/7": b"new"}))
    monkeypatch.setattr(store, "read", record_read)
    snapshot = await incremental.read(Range("a/", is_prefix=True))
    assert (len(snapshot.list("a/")), snapshot.get("a/7").value) == (50, b"new")
    assert transferred_keys == ["a/7"]


async def test_named_model_hides_a_member_that_is_no_longer_eligible(store):
    puts = list_member_records(Member("a", "x", 0)) | list_member_records(Member("b", "y", 0))
    await store.commit(Transaction(puts=puts))
    incremental = open_incremental_store(ModelStore(store, "named"))
    for member_ids in (None, ("b",), ("a",)):
        record = encode_json(ModelRecord("named", 0, member_ids=member_ids))
        await store.commit(Transaction(puts={get_record_key("named"): record}))
        entries = (await incremental.read(keys.build_range(keys.MEMBERS))).list(keys.MEMBERS)
        assert tuple(keys.parse_last_part(e.key) for e in entries) == (member_ids or ("a", "b"))
