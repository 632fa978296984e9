"""Later rounds reuse the connections and the files of earlier ones."""

import os
import uuid

from support.cluster import start_cluster, wait_until
from support.injection import Injector, wait_until_healthy
from support.members import create_large_weights
from support.raw_api import connect_members

FAST_ROUNDS = {"round_seconds": 0.01, "evaluation_timeout": 0}


def test_round_opens_no_new_connection_for_shards(tmp_path, monkeypatch):
    counter_path = Injector(tmp_path, monkeypatch).directory / "streams"
    with start_cluster(tmp_path, server_count=3, **FAST_ROUNDS) as cluster:
        wait_until_healthy(cluster)
        member = connect_members(cluster)[0]

        def count_new_connections():
            initial_count = counter_path.stat().st_size
            member.complete_round()
            return counter_path.stat().st_size - initial_count

        member.complete_round()
        assert counter_path.stat().st_size >= 2
        # Each worker process connects at its first use, and a slow request opens a duplicate.
        wait_until(lambda: count_new_connections() == 0, timeout=120)


def test_update_overwrites_a_collected_shard_and_spare_files_expire(tmp_path, monkeypatch):
    Injector(tmp_path, monkeypatch)
    with start_cluster(tmp_path, create_large_weights(500_000), round_seconds=3600) as cluster:
        member, server = connect_members(cluster)[0], cluster.servers[0]
        model, spare_directory = member.fetch_model(), server.data_directory / "spare-shards"

        def supersede_update():
            """Return a spare file, once the superseded update has been collected."""
            assert member.put_update(uuid.uuid4().hex, model).status == 200
            return wait_until(lambda: next(spare_directory.glob("*"), None))

        def is_spare_file_reused():
            # The descriptor keeps the inode's number in use, but does not count as an open file.
            descriptor = os.open(next(spare_directory.iterdir()), os.O_PATH)
            try:
                supersede_update()
                paths = server.data_directory.glob("shards-v1/sealed/update-*")
                return any(os.path.samestat(os.fstat(descriptor), p.stat()) for p in paths)
            finally:
                os.close(descriptor)

        assert member.put_update("first", model).status == 200
        supersede_update()
        wait_until(is_spare_file_reused)  # A compute worker may still have the first file open.

        server.kill()
        constants = '{"storage.spare_files._EXPIRY_SECONDS": 0}'
        monkeypatch.setenv("LAYERFAIR_TEST_CONSTANTS", constants)
        cluster.start()
        wait_until(lambda: not os.listdir(spare_directory))
