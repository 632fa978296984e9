"""Members behind links and proxies that are slow, or that drop connections silently."""

import select
import socket
import threading
import time

import pytest
from support.cluster import start_cluster
from support.members import create_large_weights
from support.proxies import TcpProxy, copy_kit

from layerfair import Client


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("cluster"), create_large_weights(10**6)) as cluster:
        yield cluster


@pytest.fixture
def closed_url():
    with socket.socket() as reservation:
        reservation.bind(("127.0.0.1", 0))
        yield f"https://127.0.0.1:{reservation.getsockname()[1]}"


class SlowConnectProxy(TcpProxy):
    def connect_to_target(self, downstream):
        time.sleep(3)
        return super().connect_to_target(downstream)


@pytest.mark.parametrize(("member_id", "is_one_down"), [("member-001", 0), ("member-002", 1)])
def test_a_new_member_joins_over_slow_connections(
    cluster, tmp_path, closed_url, member_id, is_one_down
):
    with SlowConnectProxy(cluster.servers[0].url) as proxy:
        urls = [proxy.url, closed_url] if is_one_down else [proxy.url]
        with Client(copy_kit(cluster.member_kits[member_id], tmp_path, urls)) as client:
            assert client.fetch_model(timeout=60).version == 0


def test_a_call_times_out_during_a_name_lookup(cluster, monkeypatch):
    is_released, finished_lookups = threading.Event(), []

    def block_lookup(*arguments):
        is_released.wait(60)
        finished_lookups.append(arguments)
        raise socket.gaierror

    with Client(cluster.member_kits["member-001"]) as client:
        monkeypatch.setattr(socket, "getaddrinfo", block_lookup)
        with pytest.raises(TimeoutError, match="name lookup"):
            client.fetch_model(timeout=2)
        assert not finished_lookups
        is_released.set()


class StallingProxy(TcpProxy):
    """Silently drops each connection after it has downloaded 300 kB."""

    def _forward(self, downstream, upstream, connection_number):
        remaining_bytes = 300_000
        while not self._is_stopped:
            sources = [downstream, upstream] if remaining_bytes > 0 else [downstream]
            for source in select.select(sources, [], [], 0.05)[0]:
                if not (data := source.recv(16384)):
                    return
                remaining_bytes -= len(data)
                (upstream if source is downstream else downstream).sendall(data)


def test_dropped_connections_do_not_slow_a_download_that_advances(cluster, tmp_path, monkeypatch):
    # Doubled for each of the 13 drops, this would add up to half an hour.
    monkeypatch.setattr("layerfair.client.call._DOWNLOAD_STALL_SECONDS", 0.25)
    with (
        StallingProxy(cluster.servers[0].url) as proxy,
        Client(copy_kit(cluster.member_kits["member-001"], tmp_path, [proxy.url])) as client,
    ):
        assert client.fetch_model(timeout=90).version == 0
        assert proxy.connection_count > 13
