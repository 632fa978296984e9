"""On a full copy-on-write file system, even overwriting an allocated block fails."""

import os
import shutil
import subprocess

import pytest
from support.cluster import start_cluster
from support.processes import list_processes
from support.raw_api import connect_members

pytestmark = pytest.mark.skipif(
    not (shutil.which("mkfs.btrfs") and os.access("/dev/loop-control", os.W_OK)),
    reason="needs btrfs-progs and loop devices",
)


def test_http_workers_survive_a_full_volume(tmp_path):
    cluster, image_path = start_cluster(tmp_path / "cluster"), tmp_path / "image"
    (server,) = cluster.servers
    server.data_directory.mkdir(parents=True, exist_ok=True)
    subprocess.run(["truncate", "--size=128M", image_path], check=True)
    subprocess.run(["mkfs.btrfs", "--quiet", image_path], check=True)
    # The mount ends with the server's mount namespace.
    script = 'mount -o loop "$1" "$2" && shift 2 && exec "$@"'
    mount = ["unshare", "--mount", "sh", "-c", script, "sh", image_path, server.data_directory]
    if subprocess.run([*mount, "true"], check=False).returncode:
        pytest.skip("the kernel cannot mount btrfs")
    server.command = [*mount, *server.command]
    with cluster:
        member, workers = connect_members(cluster)[0], list_processes(server, "http_worker")
        member.get_json("/v1/status")
        directory = f"/proc/{server.pid}/root{server.data_directory}"
        for index in range(5):  # Each sync frees some reserved space.
            command = ["dd", "if=/dev/zero", f"of={directory}/filler-{index}", "bs=4k"]
            assert b"No space left" in subprocess.run(command, capture_output=True).stderr
            subprocess.run(["sync", "--file-system", directory], check=True)
        for _ in range(10):
            member.get_json("/v1/status")
        assert list_processes(server, "http_worker") == workers
