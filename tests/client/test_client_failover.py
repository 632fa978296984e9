import random
from collections import Counter
from contextlib import ExitStack

import numpy as np
import pytest
from support.cluster import start_cluster, wait_until
from support.members import EVALUATION, create_large_weights, perturb_weights
from support.proxies import TcpProxy, copy_kit

from layerfair import Client, InvalidUpdateError


@pytest.fixture
def cluster(tmp_path):
    weights = create_large_weights(4_000_000)
    with start_cluster(tmp_path / "cluster", weights, server_count=3) as cluster:
        yield cluster


def get_preferred_server(cluster, client):
    url = client.transport.pool.get_preferred_url()
    return next(server for server in cluster.servers if server.url == url)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_an_upload_fails_over_and_the_client_returns_to_its_server(cluster, fault):
    with Client(cluster.member_kits["member-001"]) as client:
        model = client.fetch_model()
        server = get_preferred_server(cluster, client)

        def inject_fault(progress):
            getattr(server, fault)()
            client.on_progress = None

        client.on_progress = inject_fault
        # The timeout is below the upload's stall timeout, so only a probe can detect the pause.
        receipt = client.submit_update(model, perturb_weights(model), EVALUATION, timeout=100)
        assert client.on_progress is None
        assert get_preferred_server(cluster, client) is not server
        assert client.fetch_model(after_version=0, timeout=100).version == receipt.round_number

        server.start() if fault == "kill" else server.resume()
        wait_until(lambda: get_preferred_server(cluster, client) is server)
        assert client.get_receipt(receipt.update_id).round_number == receipt.round_number


def test_a_download_continues_on_another_server(cluster, tmp_path):
    with ExitStack() as stack:
        proxies = [stack.enter_context(TcpProxy(s.url, 8_000_000)) for s in cluster.servers]
        urls = [proxy.url for proxy in proxies]
        kit_directory = copy_kit(cluster.member_kits["member-001"], tmp_path / "kit", urls)
        client = stack.enter_context(Client(kit_directory))
        server = cluster.servers[urls.index(client.transport.pool.get_preferred_url())]
        offsets = []

        def kill_server(progress):
            offsets.append(progress.transferred_bytes)
            if offsets[-1] > 1_000_000 and server.is_running():
                server.kill()

        client.on_progress = kill_server
        assert client.fetch_model(timeout=100).version == 0
        assert offsets == sorted(offsets)
        assert sum(proxy.downloaded_bytes > 500_000 for proxy in proxies) == 2


def test_a_stalled_upload_stays_on_a_server_that_is_ready(cluster, tmp_path):
    with ExitStack() as stack:
        proxies = [stack.enter_context(TcpProxy(server.url)) for server in cluster.servers]
        urls = [proxy.url for proxy in proxies]
        kit_directory = copy_kit(cluster.member_kits["member-001"], tmp_path / "kit", urls)
        client = stack.enter_context(Client(kit_directory))
        # Another client downloads. A slow download would leave a probe's idle connection, which
        # the stall would also catch, and then the server would rightly appear not to be ready.
        with Client(cluster.member_kits["member-001"]) as direct_client:
            model = direct_client.fetch_model()
        proxy = proxies[urls.index(client.transport.pool.get_preferred_url())]

        def stall_upload(progress):
            proxy.stall_connections()
            client.on_progress = None

        client.on_progress = stall_upload
        with pytest.raises(TimeoutError):
            client.submit_update(model, perturb_weights(model), EVALUATION, timeout=8)
        assert client.on_progress is None
        assert proxy.connection_count > 1
        assert sum(proxy.uploaded_bytes for proxy in proxies) < 1_000_000


def test_calls_time_out_without_a_majority_and_name_the_causes(cluster):
    with Client(cluster.member_kits["member-001"], retry_timeout=2) as client:
        model = client.fetch_model()
        for server in cluster.servers[:2]:
            server.kill()
        with pytest.raises(TimeoutError, match="refused"):
            client.submit_update(model, perturb_weights(model), EVALUATION, timeout=15)
        cluster.servers[2].kill()
        with pytest.raises(TimeoutError, match="without progress"):
            client.get_receipt("unknown")
        model.weights["head.bias"][0] = np.nan
        with pytest.raises(InvalidUpdateError, match=r"head\.bias"):
            client.submit_update(model, model.weights, EVALUATION)


def test_server_urls_are_learned_and_kept_across_restarts(cluster, tmp_path):
    first_server = cluster.servers[0]
    kit_directory = copy_kit(cluster.member_kits["member-001"], tmp_path, [first_server.url])
    with Client(kit_directory) as client:
        client.get_status()
    first_server.kill()
    with Client(kit_directory) as client:
        assert client.fetch_model(timeout=100).version == 0


def test_members_spread_evenly_and_fail_over_randomly(tmp_path):
    cluster = start_cluster(tmp_path, server_count=3, member_count=90)
    cluster.close()
    orders = []
    for kit_directory in cluster.member_kits.values():
        random.seed(0)
        with Client(kit_directory) as client:
            orders.append(tuple(client.transport.pool.urls))
    assert list(Counter(order[0] for order in orders).values()) == [30, 30, 30]
    assert len(set(orders)) == 6


def test_an_outage_is_logged_once_long_before_the_warning_interval(cluster, caplog, monkeypatch):
    monkeypatch.setattr("layerfair.client.call._FIRST_WARNING_SECONDS", 0.1)
    for server in cluster.servers:
        server.kill()
    with Client(cluster.member_kits["member-001"]) as client, pytest.raises(TimeoutError):
        client.fetch_model(timeout=5)
    assert caplog.text.count("still retrying") == 1
