"""Transfers through slow, failing and tunnelling proxies."""

import base64
from dataclasses import replace
from urllib.parse import urlsplit

import numpy as np
import pytest
from support.cluster import start_cluster
from support.members import EVALUATION, create_large_weights, perturb_weights, publish_next_version
from support.proxies import ConnectProxy, TcpProxy, copy_kit

from layerfair import Client, InvalidUpdateError
from layerfair.client import connection
from layerfair.errors import ConfigurationError
from layerfair.protocol.encodings import DEFAULT_UPLOAD_ENCODING
from layerfair.tensors.quantization import get_encoded_size

MODEL_BYTES = 24_000_000
UPLOAD_BYTES = get_encoded_size(MODEL_BYTES // 4, DEFAULT_UPLOAD_ENCODING)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    weights = create_large_weights(MODEL_BYTES // 4)
    with start_cluster(tmp_path_factory.mktemp("cluster"), weights, round_seconds=0.2) as cluster:
        yield cluster


@pytest.fixture
def direct_client(cluster):
    with Client(cluster.member_kits["member-001"]) as client:
        yield client


@pytest.fixture
def proxy(cluster):
    with TcpProxy(cluster.servers[0].url) as proxy:
        yield proxy


@pytest.fixture
def client(cluster, proxy, tmp_path):
    kit_directory = copy_kit(cluster.member_kits["member-001"], tmp_path, [proxy.url])
    with Client(kit_directory) as client:
        yield client


def assert_update_was_saved_intact(direct_client, model, receipt):
    """Repeating the ID succeeds only with identical values."""
    direct_client.submit_update(model, perturb_weights(model), EVALUATION, receipt.update_id)
    next_model = direct_client.fetch_model(after_version=receipt.round_number - 1, timeout=60)
    direct_client.submit_evaluation(next_model, EVALUATION)


@pytest.mark.parametrize("upload_dtype", ["float32", DEFAULT_UPLOAD_ENCODING])
def test_cut_transfers_resume(client, proxy, direct_client, upload_dtype):
    client.upload_dtype = direct_client.upload_dtype = upload_dtype
    proxy.cut_after_bytes = MODEL_BYTES // 4
    events = []
    client.on_progress = events.append
    model = client.fetch_model()
    assert proxy.cut_count >= 4
    assert proxy.downloaded_bytes < 1.5 * MODEL_BYTES
    assert model.digest == direct_client.fetch_model().digest
    offsets = [event.transferred_bytes for event in events]
    assert offsets == sorted(offsets)
    assert offsets[-1] == events[-1].total_bytes

    upload_bytes = get_encoded_size(MODEL_BYTES // 4, upload_dtype)
    proxy.cut_after_bytes = upload_bytes // 4
    receipt = client.submit_update(model, perturb_weights(model), EVALUATION, timeout=120)
    assert proxy.cut_count >= 8
    assert events[-1].direction == "upload"
    assert events[-1].transferred_bytes == events[-1].total_bytes > upload_bytes
    assert_update_was_saved_intact(direct_client, model, receipt)


def test_an_upload_advances_although_each_connection_fits_in_the_servers_buffer(
    client, proxy, direct_client
):
    model = client.fetch_model()
    proxy.cut_after_bytes = 150_000
    receipt = client.submit_update(model, perturb_weights(model), EVALUATION, timeout=120)
    assert UPLOAD_BYTES // 150_000 <= proxy.cut_count < 3 * UPLOAD_BYTES // 150_000
    assert_update_was_saved_intact(direct_client, model, receipt)


def test_a_flaky_two_megabit_link_completes_a_round(tmp_path):
    with (
        start_cluster(tmp_path / "cluster", create_large_weights(400_000)) as cluster,
        TcpProxy(cluster.servers[0].url, 250_000, cut_after_bytes=500_000) as proxy,
        Client(cluster.member_kits["member-001"]) as direct_client,
    ):
        kit_directory = copy_kit(cluster.member_kits["member-001"], tmp_path / "kit", [proxy.url])
        with Client(kit_directory) as client:
            model = client.fetch_model(timeout=120)
            proxy.cut_after_bytes = 500_000 * UPLOAD_BYTES // MODEL_BYTES
            receipt = client.submit_update(model, perturb_weights(model), EVALUATION, timeout=120)
        assert proxy.cut_count >= 6
        assert_update_was_saved_intact(direct_client, model, receipt)


def test_retry_timeout_does_not_limit_a_transfer_that_progresses(client, proxy, direct_client):
    proxy.bytes_per_second, proxy.cut_after_bytes = MODEL_BYTES / 6, MODEL_BYTES * 0.7
    client.transport.retry_timeout = 3
    assert client.fetch_model().digest == direct_client.fetch_model().digest
    assert proxy.cut_count == 1


def test_a_download_that_timed_out_is_resumed_by_the_next_call(client, proxy):
    proxy.bytes_per_second = MODEL_BYTES / 4
    timeout_count = 0
    for _ in range(60):
        try:
            client.fetch_model(timeout=2)
            break
        except TimeoutError:
            timeout_count += 1
    assert 1 <= timeout_count < 60


def test_a_download_that_timed_out_is_not_resumed_after_a_new_version(client, proxy, direct_client):
    proxy.bytes_per_second = MODEL_BYTES / 10
    with pytest.raises(TimeoutError):
        client.fetch_model(timeout=1)
    proxy.bytes_per_second = None
    expected_version = publish_next_version(direct_client).version
    assert client.fetch_model().version == expected_version


def test_a_superseded_download_restarts_with_the_new_version(client, proxy, direct_client):
    proxy.cut_after_bytes = MODEL_BYTES // 2
    published = []

    def publish_during_download(progress):
        if not published:
            published.append(publish_next_version(direct_client))

    client.on_progress = publish_during_download
    assert client.fetch_model().digest == published[0].digest


def test_an_upload_that_timed_out_can_be_repeated(client, proxy, direct_client):
    model = client.fetch_model()
    proxy.bytes_per_second = MODEL_BYTES / 100
    with pytest.raises(TimeoutError) as raised:
        client.submit_update(model, perturb_weights(model), EVALUATION, timeout=1)
    assert proxy.uploaded_bytes < MODEL_BYTES
    proxy.bytes_per_second = None
    update_id = raised.value.update_id
    receipt = client.submit_update(model, perturb_weights(model), EVALUATION, update_id)
    assert_update_was_saved_intact(direct_client, model, receipt)


def test_an_early_error_response_ends_a_large_upload(client, proxy):
    model = client.fetch_model()
    proxy.bytes_per_second = MODEL_BYTES / 100
    weights = {"w": np.zeros(MODEL_BYTES // 4, np.float32)}
    wrong_model = replace(model, published_weights=weights, quantized_names=frozenset())
    with pytest.raises(InvalidUpdateError, match="'w'"):
        client.submit_update(wrong_model, wrong_model.weights, EVALUATION)
    assert proxy.uploaded_bytes < MODEL_BYTES / 2
    proxy.bytes_per_second = None
    assert client.get_status()["published_version"] == model.version


def test_a_bad_value_at_the_end_of_a_large_update_is_not_admitted(client, proxy):
    client.upload_dtype = "float32"  # Quantized tensors are validated before any is sent.
    model = client.fetch_model()
    model.weights["head.bias"][-1] = np.nan
    with pytest.raises(InvalidUpdateError, match=r"head\.bias"):
        client.submit_update(model, model.weights, EVALUATION, "not-finite")
    assert proxy.uploaded_bytes > 0
    assert client.get_receipt("not-finite") is None


def test_a_silently_dropped_connection_is_replaced(client, proxy):
    expected_version = client.get_status()["published_version"]
    proxy.stall_connections()
    assert client.fetch_model(timeout=120).version == expected_version
    assert proxy.connection_count > 1


def test_https_proxy_and_no_proxy(cluster, monkeypatch, tmp_path):
    kit_directory = cluster.member_kits["member-001"]
    authorization = "Basic " + base64.b64encode(b"user:p@ss").decode()
    with ConnectProxy([cluster.servers[0].url], authorization) as proxy:
        address = proxy.url.removeprefix("https://")
        for name in ("https_proxy", "no_proxy", "NO_PROXY"):
            monkeypatch.delenv(name, raising=False)
        monkeypatch.setenv("HTTPS_PROXY", f"http://user:p%40ss@{address}")
        with Client(kit_directory, state_directory=tmp_path) as client:
            publish_next_version(client)
        assert proxy.uploaded_bytes > UPLOAD_BYTES
        assert proxy.downloaded_bytes > MODEL_BYTES

        monkeypatch.setenv("HTTPS_PROXY", f"http://user:wrong@{address}")
        connection_count = proxy.connection_count
        with Client(kit_directory) as client, pytest.raises(ConfigurationError, match="password"):
            client.get_status(timeout=10)
        assert proxy.connection_count == connection_count + 1

        monkeypatch.setenv("NO_PROXY", "127.0.0.1")
        with Client(kit_directory) as client:
            assert client.get_status(timeout=60)["member_id"] == "member-001"


@pytest.mark.parametrize("host", ["127.0.0.1", "127.0.0.2", "[::1]", "localhost", "server.example"])
def test_a_proxy_on_another_machine_is_not_selected_for_loopback(host, monkeypatch):
    monkeypatch.setenv("https_proxy", "http://proxy.example:3128")
    monkeypatch.setenv("no_proxy", "")
    proxy = connection.select_proxy(urlsplit(f"https://{host}:8443"))
    assert (proxy is not None) == (host == "server.example")


def test_bfloat16_halves_the_upload_and_is_idempotent(client, proxy):
    with Client(client.transport.kit.directory, upload_dtype="bfloat16") as rounding_client:
        model = rounding_client.fetch_model()
        receipt = rounding_client.submit_update(model, perturb_weights(model), EVALUATION)
        assert 0.5 < proxy.uploaded_bytes / MODEL_BYTES < 0.51
        assert_update_was_saved_intact(rounding_client, model, receipt)
