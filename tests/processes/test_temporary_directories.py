"""The directories of the fork servers' sockets do not accumulate."""

import shutil
import tempfile
from pathlib import Path

from support.cluster import restart_server, start_cluster
from support.processes import list_processes
from support.raw_api import connect_members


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


def test_workers_restart_after_a_cleanup_of_temporary_files(tmp_path, monkeypatch):
    with tempfile.TemporaryDirectory() as name:
        monkeypatch.setenv("TMPDIR", name)
        with start_cluster(tmp_path, round_seconds=0.05) as cluster:
            (directory,) = Path(name).glob("pymp-*")
            workers = list_processes(cluster.servers[0], "compute_worker")
            assert workers
            shutil.rmtree(directory)
            for worker in workers:
                worker.kill()
            assert connect_members(cluster)[0].complete_round().version == 1
            assert directory.stat().st_mode & 0o777 == 0o700


def test_server_starts_with_a_long_temporary_directory(tmp_path, monkeypatch):
    (directory := tmp_path / ("é" * 55)).mkdir()
    monkeypatch.setenv("TMPDIR", str(directory))
    with start_cluster(directory / "cluster", round_seconds=0.05) as cluster:
        assert connect_members(cluster)[0].complete_round().version == 1
