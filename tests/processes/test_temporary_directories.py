"""The directories of the fork servers' sockets do not accumulate."""

import tempfile
from pathlib import Path

from support.cluster import restart_server, start_cluster


def test_start_deletes_only_the_directories_of_killed_servers(tmp_path, monkeypatch):
    with tempfile.TemporaryDirectory() as name:  # `tmp_path` can be too long for a socket's path.
        monkeypatch.setenv("TMPDIR", name)
        (unrelated := Path(name, "pymp-unrelated")).mkdir()
        with start_cluster(tmp_path / "running"):
            kept = set(Path(name).glob("pymp-*"))
            with start_cluster(tmp_path / "killed") as cluster:
                (abandoned,) = set(Path(name).glob("pymp-*")) - kept
                restart_server(cluster.servers[0])
                assert not abandoned.exists()
                assert {unrelated} < kept < set(Path(name).glob("pymp-*"))
