"""A damaged metadata value on one server causes no answer, no replicated write and no deletion."""

import asyncio
import json
import re
import sqlite3
from contextlib import closing

import pytest
from support.cluster import start_cluster, wait_until
from support.metadata_cluster import connect, read_metadata
from support.raw_api import RawApi, connect_members

from layerfair.metadata import CorruptValueError, Transaction
from layerfair.metadata.checksums import add_checksum, verify_entry
from layerfair.rounds import keys
from layerfair.storage.large_values import LargeValueStore

FAST_ROUNDS = {"round_seconds": 0.05, "evaluation_timeout": 0}


def flip_bit(content, bit_index):
    (flipped := bytearray(content))[bit_index // 8] ^= 1 << bit_index % 8
    return bytes(flipped)


def flip_database_bits(server, pattern):
    """Flip the last bit of group 1 in every copy, since free pages can hold dead ones."""
    path = server.data_directory / "metadata/etcd/member/snap/db"
    matches = wait_until(lambda: list(re.finditer(pattern, path.read_bytes())))
    with path.open("r+b") as file:
        for match in matches:
            file.seek(match.end(1) - 1)
            file.write(bytes([match[1][-1] ^ 1]))


@pytest.mark.parametrize("value", [b"", '{"member_id":"Tromsø"}'.encode()])
def test_every_flipped_bit_of_a_key_or_value_is_detected(value):
    key, stored = b"round/7", add_checksum("round/7", value)
    assert verify_entry(key, stored) == verify_entry(key, value) == ("round/7", value)
    entries = [(flip_bit(key, index), stored) for index in range(8 * len(key))]
    entries += [(key, flip_bit(stored, index)) for index in range(8 * len(stored))]
    for entry in entries:
        with pytest.raises(CorruptValueError):
            verify_entry(*entry)


async def test_checksums_start_with_the_migration(store, tmp_path):
    def is_stored_plain(key, value):
        content = b"".join(path.read_bytes() for path in tmp_path.glob("metadata.sqlite*"))
        assert value in content
        return add_checksum(key, value) not in content

    metadata = LargeValueStore(store, network=None)
    for format_version in (None, 3, 4):
        if format_version:
            identity = json.dumps({"format_version": format_version}).encode()
            await metadata.commit(Transaction(puts={keys.DEPLOYMENT: identity}))
            assert is_stored_plain(keys.DEPLOYMENT, identity)
        value = f"written in format {format_version}".encode()
        await metadata.commit(Transaction(puts={"test": value}))
        assert (await metadata.read("test")).get("test").value == value
        assert is_stored_plain("test", value) == (format_version != 4)


def test_single_server_refuses_to_answer_from_a_corrupt_value(tmp_path):
    with start_cluster(tmp_path, **FAST_ROUNDS) as cluster:
        (server,), member = cluster.servers, connect_members(cluster)[0]
        member.complete_round()
        member.wait_for_report(1)
        for _ in range(2):
            member.complete_round()
        server.stop()
        path = server.config.metadata_directory / "metadata.sqlite"
        with closing(sqlite3.connect(path)) as connection:
            connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        path.write_bytes(path.read_bytes().replace(b'"accuracy":0.8,', b'"accuracy":0.9,'))
        server.start()
        server.wait_until_ready()
        response = RawApi(cluster.admin_kit).request("GET", "/v1/reports/1")
        assert response.problem == (503, "unavailable")
        assert "is corrupt" in response.json["detail"]


@pytest.mark.parametrize("has_checksum", [True, False])
def test_corrupt_value_on_the_coordinator_releases_no_object(tmp_path, has_checksum):
    async def remove_checksum():
        async with connect(cluster.servers[0]) as store:
            value = (await store.read(key)).get(key).value
            assert await store.commit(Transaction(puts={key: value}))

    with start_cluster(tmp_path, server_count=3, **FAST_ROUNDS) as cluster:
        member, administrator = connect_members(cluster)[0], RawApi(cluster.admin_kit)
        pinned, key = member.complete_round(), keys.build_key(keys.VERSIONS, 1)
        assert administrator.request("PUT", "/v1/admin/versions/1/pin").status < 300
        if not has_checksum:  # As an earlier release wrote it.
            asyncio.run(remove_checksum())
        for _ in range(3):
            member.complete_round()
        object_id = json.loads(read_metadata(cluster).get(key).value)["model"]["reference"][
            "object_id"
        ]
        index = int(administrator.get_json("/v1/status")["coordinator"][-1]) - 1
        coordinator, other_index = cluster.servers[index], (index + 1) % 3
        log_size = len(coordinator.log_path.read_text())
        pattern = rb'"object_id":"(%s)"[ -~]{0,300}?"is_pinned":true' % object_id.encode()

        flip_database_bits(coordinator, pattern)
        administrator = RawApi(cluster.admin_kit, other_index)
        # A change of a version makes the coordinator look for unreachable objects.
        assert administrator.request("PUT", "/v1/admin/versions/2/pin").status < 300
        wait_until(lambda: "is corrupt" in coordinator.log_path.read_text()[log_size:], 180)
        coordinator.kill()
        path = "/v1/admin/versions/1/model"
        wait_until(lambda: administrator.request("GET", path).body == pinned.content)
        assert list(cluster.servers[other_index].data_directory.glob(f"*/sealed/{object_id}.*"))
