"""A single server stops as soon as a file of its database is deleted, and loses nothing."""

import shutil

import pytest
from support.cluster import start_cluster, wait_until
from support.commands import run_command
from support.raw_api import RawApi, connect_members


@pytest.mark.parametrize("pattern", ["metadata.sqlite*", "metadata.sqlite-wal"])
def test_deleted_database_is_written_again(tmp_path, pattern):
    with start_cluster(tmp_path, round_seconds=0.05, evaluation_timeout=0) as cluster:
        (server,) = cluster.servers
        for _ in range(2):
            connect_members(cluster)[0].complete_round()
        for path in list(server.config.metadata_directory.glob(pattern)):
            path.unlink()
        wait_until(lambda: not server.is_running())
        assert "was deleted or replaced while the server ran" in server.log_path.read_text()
        cluster.start()
        assert RawApi(cluster.admin_kit).get_json("/v1/status")["published_version"] == 2


def test_server_stops_for_good_if_its_metadata_directory_is_deleted(tmp_path):
    with start_cluster(tmp_path) as cluster:
        (server,) = cluster.servers
        server.config.metadata_directory.rename(tmp_path / "deleted")
        shutil.rmtree(tmp_path / "deleted")
        wait_until(lambda: not server.is_running())
        error = run_command(None, "server", server.config.directory, expected_code=1)
        assert "this server has run before" in error
