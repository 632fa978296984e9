"""A damaged index gives the right answer or none, and is rebuilt while the server runs."""

import random
import sqlite3
import stat
from contextlib import closing

import pytest
from support.cluster import start_cluster, wait_until
from support.committed_rounds import create_round
from support.injection import wait_until_healthy
from support.metadata_cluster import read_metadata
from support.raw_api import RawApi, connect_members
from support.volumes import mount_volume

from layerfair.archive.frames import ArchivedRound, encode_frame
from layerfair.archive.index import ArchiveIndex, prepare_index
from layerfair.errors import UnavailableError
from layerfair.protocol.receipts import Receipt
from layerfair.rounds.receipts import UpdateOutcome
from layerfair.rounds.records import get_archive

FILE_NAME = "archive-index-v1.sqlite"
FAST_ROUNDS = {"round_seconds": 0.01, "evaluation_timeout": 0}
PAGE_BYTES = 4096


def list_queries(index, member_id):
    return [
        index.get_watermark,
        *(lambda n=number: index.get_round(n) for number in (1, 2, 3)),
        *(lambda n=number: index.find_outcome("member", f"update-{n}") for number in range(5)),
        *(lambda m=item: index.list_summaries(range(1, 4), m) for item in (member_id, "absent")),
    ]


@pytest.mark.slow
def test_no_flipped_bit_changes_an_answer(tmp_path):
    rounds = {number: create_round([0.5, 0.75], 1, number) for number in (1, 2, 3)}
    segment = b"".join(
        encode_frame(
            ArchivedRound(
                committed,
                (UpdateOutcome("member", "digest", Receipt(f"update-{n}", "committed", n, None)),),
            )
        )
        for n, committed in rounds.items()
    )
    member_id = rounds[1].evaluations[0].member_id
    prepare_index(tmp_path)
    index = ArchiveIndex(tmp_path)
    index._add_segment(segment, 0, 3)
    index._add_summaries()
    content = (tmp_path / FILE_NAME).read_bytes()
    expected = [query() for query in list_queries(index, member_id)]
    assert expected[5].receipt.round_number == 1
    assert expected[-2][0][1]["own_accuracy"] == 0.5
    # Small pages have the structure, hashes and numbers. The others are mostly frames and JSON.
    offsets = [offset for offset, byte in enumerate(content) if byte and offset >= PAGE_BYTES]
    generator = random.Random(0)
    sampled = generator.sample(offsets, 600) + generator.sample(range(PAGE_BYTES), 50)
    for start in range(PAGE_BYTES, len(content), PAGE_BYTES):
        if len(used := [i for i in offsets if start <= i < start + PAGE_BYTES]) < 100:
            sampled += used
    (directory := tmp_path / "damaged").mkdir()
    refused_count = 0
    for offset in sampled:
        for path in directory.iterdir():
            path.unlink()
        (damaged := bytearray(content))[offset] ^= 1 << generator.randrange(8)
        (directory / FILE_NAME).write_bytes(damaged)
        index = ArchiveIndex(directory)
        for query, answer in zip(list_queries(index, member_id), expected, strict=True):
            try:
                assert query() == answer, offset
            except UnavailableError:
                refused_count += 1
                assert (directory / f"{FILE_NAME}-replacement").exists(), offset
        index._close_connection()
    assert refused_count > 100


@pytest.mark.parametrize("server_count", [1, 3])
def test_running_server_rebuilds_a_damaged_index(tmp_path, server_count):
    with start_cluster(tmp_path, server_count=server_count, **FAST_ROUNDS) as cluster:
        member, server = connect_members(cluster)[0], cluster.servers[0]
        while (model := member.complete_round()).version < 41:
            pass
        wait_until(lambda: get_archive(read_metadata(cluster)).watermark == 8)
        paths = ("/v1/updates/based-on-2", "/v1/report-summaries?limit=8&first_round=1")

        def read_answers():
            responses = [member.request("GET", path) for path in (*paths, "/v1/reports/3")]
            return all(r.status != 503 for r in responses) and [r.json for r in responses]

        expected, path = wait_until(read_answers), server.data_directory / FILE_NAME

        def execute_statement(statement):
            with closing(sqlite3.connect(path)) as connection, connection:
                return connection.execute(statement).rowcount

        def zero_file():
            execute_statement("UPDATE watermarks SET last_round = last_round")
            execute_statement("PRAGMA wal_checkpoint(TRUNCATE)")
            with path.open("r+b") as file:
                return file.write(bytes(path.stat().st_size))

        for damage_index in (
            lambda: execute_statement("UPDATE update_rounds SET update_hash = update_hash - 1"),
            lambda: execute_statement(
                "UPDATE summaries SET summary = replace(summary, '.8', '.9')"
            ),
            lambda: execute_statement("DELETE FROM member_results"),
            zero_file,
        ):
            rebuild_count = server.log_path.read_text().count("has been rebuilt")
            wait_until(damage_index)

            def is_rebuilt(count=rebuild_count):
                assert read_answers() in (False, expected)
                return server.log_path.read_text().count("has been rebuilt") > count

            wait_until(is_rebuilt)
            assert wait_until(read_answers) == expected
        assert member.put_update("based-on-2", model).problem == (409, "update_id_conflict")
        assert member.put_update("new", model).status == 200


def test_server_starts_on_a_full_disk_and_keeps_its_index(tmp_path):
    cluster = start_cluster(tmp_path / "cluster", server_count=3)
    server = cluster.servers[0]
    volume = mount_volume(server, tmp_path / "image", size="1G")
    with cluster:
        wait_until_healthy(cluster)
        server.stop()
        volume.run_script(
            f"rm -f {FILE_NAME}-wal {FILE_NAME}-shm;"
            " fallocate -l $(($(df -B1 --output=avail . | tail -1) - 4000000)) filler;"
            " head -c 100000000 /dev/zero >> filler 2> /dev/null; true"
        )
        server.start()
        administrator = RawApi(cluster.admin_kit, 1)

        def has_full_disk():
            assert server.is_running(), server.log_path.read_text()
            status = administrator.request("GET", "/v1/status").json
            return "disk_full" in str(status.get("servers", [None])[0])

        wait_until(has_full_disk)
        (volume.get_directory() / "filler").unlink()
        wait_until_healthy(cluster)
        assert "will be rebuilt from the archive" not in server.log_path.read_text()


def test_no_file_of_an_existing_data_directory_is_readable_by_others(tmp_path):
    cluster = start_cluster(tmp_path)
    (directory := cluster.servers[0].data_directory).mkdir(0o755, exist_ok=True)
    with cluster:
        connect_members(cluster)[0].complete_round()
        modes = {path.name: path.stat().st_mode for path in directory.iterdir()}
    assert FILE_NAME in modes
    assert [name for name, mode in modes.items() if mode & (stat.S_IRWXG | stat.S_IRWXO)] == []
