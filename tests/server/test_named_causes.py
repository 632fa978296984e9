"""A server's problem names the resource that it lacks: shared memory, or a port of its peers."""

import subprocess
from contextlib import ExitStack, suppress

import pytest
from support.cluster import edit_file, start_cluster, wait_until
from support.injection import wait_until_healthy
from support.proxies import TcpProxy
from support.raw_api import RawApi
from support.volumes import mount_shared_memory, run_in_mount_namespace

from layerfair.config import CONFIG_FILE_NAME


def test_full_shared_memory_is_a_problem_until_it_is_freed(tmp_path):
    cluster = start_cluster(tmp_path, server_count=2)
    server = cluster.servers[0]
    mount_shared_memory(server, "fallocate --length 16M /dev/shm/filler")

    def find_server_with_problem():
        for status in (
            RawApi(cluster.admin_kit).request("GET", "/v1/status").json.get("servers", ())
        ):
            for problem in status["problems"]:
                if "/dev/shm" in problem["detail"] and "No space left" in problem["detail"]:
                    return status["name"], status["state"], problem["code"]
        return None

    with cluster:
        expected = ("server-1", "degraded", "maintenance_failing")
        assert wait_until(find_server_with_problem) == expected
        run_in_mount_namespace(server, "rm", "/dev/shm/filler")
        wait_until_healthy(cluster)


@pytest.mark.parametrize("server_count", [1, 3])
@pytest.mark.parametrize("options", [[], ["--check"]], ids=["start", "check"])
def test_read_only_shared_memory_is_refused_with_advice(tmp_path, server_count, options):
    cluster = start_cluster(tmp_path, server_count=server_count)
    try:
        mount_shared_memory(server := cluster.servers[0], "mount -o remount,ro /dev/shm")
        result = subprocess.run([*server.command, *options], capture_output=True, text=True)
    finally:
        cluster.close()
    assert result.returncode == 1
    assert "Read-only file system; mount a writable tmpfs at /dev/shm" in result.stderr


class BlockingProxy(TcpProxy):
    def block_port(self, is_silent):
        if is_silent:
            self._stalled_count = float("inf")
        else:
            self.cut_after_bytes = 1


@pytest.mark.parametrize("is_silent", [False, True], ids=["closed", "silent"])
@pytest.mark.parametrize("port_name", ["supervisor_port", "etcd_client_port"])
def test_readiness_names_a_blocked_port(tmp_path, port_name, is_silent):
    cluster = start_cluster(tmp_path, server_count=3)
    server, *peers = cluster.servers

    def use_proxies(document):
        for index, proxy in enumerate(proxies, 1):
            document["servers"][index][port_name] = proxy.server_address[1]

    def wait_for_detail(text):
        def has_detail():
            with suppress(OSError):
                return text.encode() in RawApi(cluster.admin_kit).request("GET", "/readyz").body

        wait_until(has_detail)

    with ExitStack() as stack:
        ports = [getattr(peer.config.address, port_name) for peer in peers]
        proxies = [stack.enter_context(BlockingProxy(f"https://127.0.0.1:{p}")) for p in ports]
        stack.enter_context(edit_file(server.config.directory / CONFIG_FILE_NAME, use_proxies))
        stack.enter_context(cluster)
        for proxy in proxies:
            proxy.block_port(is_silent)
        wait_for_detail(f"too few servers confirm its reads on their {port_name}")
        server.kill()
        server.start()
        wait_for_detail(port_name)
