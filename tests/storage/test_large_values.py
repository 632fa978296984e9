"""Metadata values stay small, however large the records are."""

import asyncio
import json
import random

import pytest
from support.cluster import start_cluster, wait_until
from support.commands import run_command
from support.metadata_cluster import read_metadata
from support.raw_api import RawApi, connect_members

from layerfair.metadata import Transaction
from layerfair.rpc import PeerTable, ServerHealth
from layerfair.storage.large_values import MAX_VALUE_BYTES, LargeValueStore
from layerfair.storage.network import open_shard_network
from layerfair.supervisor.stores import open_metadata_store


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    with start_cluster(directory, server_count=3, round_seconds=0.01) as cluster:
        yield cluster


def use_store(cluster, operation):
    """Return the result of `operation(store)`, with the store that a server would open."""

    async def run_operation():
        config, table = cluster.servers[0].config, PeerTable(3)
        for server_index in range(3):
            table.set_health(server_index, ServerHealth())
        network = open_shard_network(config, table)
        store = LargeValueStore(open_metadata_store(config), network)
        try:
            return await operation(store)
        finally:
            await network.peers.close()
            await store.close()

    return asyncio.run(run_operation())


def list_value_objects(cluster):
    return {entry.key for entry in read_metadata(cluster).list("object/value-")}


def test_round_of_many_members_with_long_ids_leaves_small_values(cluster, tmp_path):
    member_ids = [f"{index:04d}" + "\U00020000" * 60 for index in range(1100)]
    for start in range(0, len(member_ids), 100):
        members = [
            {"member_id": member_id, "credential_hash": member_id[:4] * 16}
            for member_id in member_ids[start : start + 100]
        ]
        body = json.dumps({"members": members}, ensure_ascii=False).encode()
        assert RawApi(cluster.admin_kit).request("POST", "/v1/admin/members", body).status == 204
    version = connect_members(cluster)[0].complete_round().version
    for server_index in range(3):
        report = RawApi(cluster.admin_kit, server_index).wait_for_report(version)
        assert set(member_ids) < report["members"].keys()
    assert max(len(entry.value) for entry in read_metadata(cluster).list("")) <= MAX_VALUE_BYTES

    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    entries = json.loads((tmp_path / "backup" / "backup.json").read_bytes())["entries"]
    (record,) = (value for key, value, _ in entries if key.startswith("round/"))
    assert member_ids[-1] in record


def test_value_larger_than_an_etcd_entry_survives_a_restart_and_is_collected(cluster):
    first, second = (random.Random(seed).randbytes(6 << 20).hex().encode() for seed in range(2))
    other_objects = list_value_objects(cluster)
    for value in (first, second):
        assert use_store(cluster, lambda s, v=value: s.commit(Transaction(puts={"test": v})))
    assert not use_store(cluster, lambda s: s.commit(Transaction({"test": 0}, {"test": first})))
    wait_until(lambda: len(list_value_objects(cluster) - other_objects) == 1)
    for server in cluster.servers:
        server.kill()
    cluster.start()
    assert use_store(cluster, lambda store: store.read("test")).get("test").value == second
    use_store(cluster, lambda store: store.commit(Transaction(deletes=["test"])))
    wait_until(lambda: list_value_objects(cluster) == other_objects)


def test_many_medium_values_fit_one_transaction(cluster):
    puts = {f"medium/{index}": b"%d" % (index % 10) * 250_000 for index in range(40)}
    assert use_store(cluster, lambda store: store.commit(Transaction(puts=puts)))
    snapshot = use_store(cluster, lambda store: store.read(*puts))
    assert {entry.key: entry.value for entry in snapshot.list("medium/")} == puts
    assert use_store(cluster, lambda store: store.commit(Transaction(deletes=list(puts))))
    wait_until(
        lambda: not any(b"medium/" in e.value for e in read_metadata(cluster).list("value-"))
    )
