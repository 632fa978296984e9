"""Uploads repeat no bytes after a process restart, a reset or a silently dropped connection."""

import select
import time
import uuid
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from support.cluster import start_cluster, wait_until
from support.members import EVALUATION, create_large_weights, perturb_weights
from support.proxies import TcpProxy
from support.raw_api import connect_members, encode_delta
from support.restarted_clients import (
    MODEL_BYTES,
    OVERHEAD_BYTES,
    list_partial_files,
    open_client_factory,
    run_killed_member,
)

from layerfair.client import UpdateIdConflictError, failover
from layerfair.client.call import Call, DeadlineExceededError
from layerfair.client.delta_file import create_delta_file
from layerfair.client.pool import Probe
from layerfair.client.upload import Upload
from layerfair.client.upload_record import FILE_NAME, read_record


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    weights = create_large_weights(MODEL_BYTES // 4)
    with start_cluster(tmp_path_factory.mktemp("cluster"), weights, min_updates=3) as cluster:
        yield cluster


@pytest.fixture
def create_client(cluster, tmp_path):
    with open_client_factory(cluster, tmp_path) as create_client:
        yield create_client


def read_upload_id(client):
    return read_record(client.transport.state_directory / FILE_NAME).upload_id


def count_uploaded_bytes(client):
    return sum(proxy.uploaded_bytes for proxy in client.proxies)


@pytest.mark.parametrize("is_same_content", [True, False])
def test_an_upload_survives_a_killed_process(cluster, create_client, is_same_content):
    client, update_id = create_client(proxy_count=3), uuid.uuid4().hex
    model = client.fetch_model()
    run_killed_member(client, "upload", MODEL_BYTES * 7 // 8, update_id)
    uploads = cluster.servers[0].data_directory / "scratch" / "uploads"
    (proxy,) = wait_until(lambda: [p for p in client.proxies if p.uploaded_bytes > 1_000_000])
    client.close()
    wait_until(lambda: proxy.closed_count == proxy.connection_count)
    (path,) = wait_until(lambda: list(uploads.glob(f"*.{read_upload_id(client)}")))
    wait_until(lambda: path.stat().st_size > proxy.uploaded_bytes - OVERHEAD_BYTES)

    client, earlier_bytes = create_client(proxies=client.proxies), count_uploaded_bytes(client)
    client.transport.pool.urls.sort(key=lambda url: url == proxy.url)
    weights = perturb_weights(model, seed=0 if is_same_content else 1)
    client.submit_update(model, weights, EVALUATION, update_id)
    expected_bytes = MODEL_BYTES + (0 if is_same_content else earlier_bytes)
    assert expected_bytes < count_uploaded_bytes(client) < expected_bytes + 2 * OVERHEAD_BYTES
    client.submit_update(model, weights, EVALUATION, update_id)  # Other values would conflict.
    assert list_partial_files(client) == []


def test_a_resumed_upload_waits_for_the_bytes_that_are_still_in_transit(
    cluster, create_client, monkeypatch
):
    client, member = create_client(), connect_members(cluster)[0]
    model, update_id = client.fetch_model(), uuid.uuid4().hex
    file = create_delta_file(model, perturb_weights(model), "float32")
    content, remaining_offsets = b"".join(file.iterate_blocks()), [4_000_000, 2_000_000]

    def fail_attempt(upload, call):
        call.record_offset(4_000_000)
        raise DeadlineExceededError

    with monkeypatch.context() as patch, pytest.raises(TimeoutError):  # noqa: PT012
        patch.setattr(Upload, "_send", fail_attempt)
        client.submit_file(model, file, EVALUATION, update_id)
    upload_id = read_upload_id(client)

    def wait_for_offset(offset):
        wait_until(lambda: member.get_json(f"/v1/uploads/{upload_id}")["offset"] == offset)

    def deliver_bytes(call, seconds):
        if remaining_offsets:
            offset = remaining_offsets.pop()
            connection.sendall(content[offset // 2 : offset])
            wait_for_offset(offset)

    monkeypatch.setattr(Call, "sleep", deliver_bytes)
    headers = {"Layerfair-Upload-Id": upload_id}
    with member.start_update(
        update_id, member.fetch_model(), content, 1_000_000, headers
    ) as connection:
        wait_for_offset(1_000_000)
        client.submit_file(model, file, EVALUATION, update_id)
    assert count_uploaded_bytes(client) < MODEL_BYTES - 4_000_000 + OVERHEAD_BYTES


class DroppingProxy(TcpProxy):
    """Silently drops one connection's responses, and its bytes beyond `forwarded_bytes`."""

    forwarded_bytes = None

    def _forward(self, downstream, upstream, connection_number):
        byte_count = 0
        while not self._is_stopped:
            for source in select.select([downstream, upstream], [], [], 0.05)[0]:
                if not (data := source.recv(16384)):
                    return self._hold_connection(byte_count)
                if source is downstream:
                    byte_count += len(data)
                    with self._lock:
                        self.uploaded_bytes += len(data)
                if byte_count > MODEL_BYTES // 2 and self.cut_count == 0:
                    self.cut_count = connection_number
                if self.cut_count != connection_number or (
                    source is downstream and byte_count <= self.forwarded_bytes
                ):
                    (upstream if source is downstream else downstream).sendall(data)
        return None

    def _hold_connection(self, byte_count):
        while byte_count > MODEL_BYTES // 2 and not self._is_stopped:
            select.select([], [], [], 0.05)


@pytest.mark.parametrize("lost_bytes", [-MODEL_BYTES, 300_000], ids=["receipt", "last_bytes"])
def test_a_connection_that_is_dropped_at_the_end_of_an_upload_repeats_only_lost_bytes(
    create_client, monkeypatch, lost_bytes
):
    monkeypatch.setattr("layerfair.client.upload._STALL_TIMEOUT_SECONDS", 3600)
    monkeypatch.setattr("layerfair.client.receipt_monitor._POLL_SECONDS", 1)
    client = create_client(DroppingProxy)
    client.proxies[0].forwarded_bytes = MODEL_BYTES - lost_bytes
    model = client.fetch_model()
    receipt = client.submit_update(model, perturb_weights(model), EVALUATION, timeout=100)
    assert client.proxies[0].cut_count
    assert count_uploaded_bytes(client) < MODEL_BYTES + max(0, lost_bytes) + OVERHEAD_BYTES
    client.submit_update(model, perturb_weights(model), EVALUATION, receipt.update_id)


def test_a_lost_refusal_is_not_replaced_by_the_receipt_of_other_content(create_client, monkeypatch):
    monkeypatch.setattr("layerfair.client.receipt_monitor._POLL_SECONDS", 1)
    model = (client := create_client()).fetch_model()
    receipt = client.submit_update(model, perturb_weights(model), EVALUATION)
    client = create_client(DroppingProxy)
    client.proxies[0].forwarded_bytes = 2 * MODEL_BYTES
    with pytest.raises(UpdateIdConflictError):
        client.submit_update(model, perturb_weights(model, 1), EVALUATION, receipt.update_id, 100)
    assert client.proxies[0].cut_count


def test_the_offset_includes_every_byte_of_a_half_open_connection(cluster):
    member, upload_id = connect_members(cluster)[2], uuid.uuid4().hex
    model = member.fetch_model()
    content, headers = encode_delta(model.create_delta()), {"Layerfair-Upload-Id": upload_id}
    with member.start_update(upload_id, model, content, 1_000_000, headers) as connection:
        for offset in (1_000_000, 1_500_000):
            path = f"/v1/uploads/{upload_id}"
            wait_until(lambda: member.get_json(path) == {"offset": offset})  # noqa: B023
            connection.sendall(content[offset : offset + 500_000])


@pytest.mark.parametrize(
    ("sending_seconds", "reachable_urls", "expected_url"),
    [(60, ["a", "b"], "a"), (60, ["behind", "proxies"], "a"), (60, ["b"], "b"), (1, [], "b")],
)
def test_the_grace_for_the_server_with_the_prefix_grows_with_the_upload(
    monkeypatch, sending_seconds, reachable_urls, expected_url
):
    probes, now = [Probe("a"), Probe("b", duration=0.1, reachable_urls=reachable_urls)], [0.0]

    def advance_clock(seconds):
        now[0] += seconds
        probes[0].duration = 5 if now[0] > 5 else None

    monkeypatch.setattr(failover, "time", SimpleNamespace(monotonic=lambda: now[0]))
    url = failover.select_ready_server(Mock(), probes, advance_clock, {"a": sending_seconds})
    assert url == expected_url


def test_a_dropped_idle_connection_does_not_make_its_server_appear_failed():
    silent_probe, pool = Probe("a", started_at=0), Mock(urls=["a", "b"])
    probes = {"a": silent_probe, "b": Probe("b", duration=0.1)}
    pool.start_probe = probes.get
    pool.discard_connections = lambda url: probes.update({url: Probe(url, duration=0.1)})
    monitor, active_at = failover.StallMonitor(pool, "a", 0.8), time.monotonic() - 5
    for _ in range(3):
        monitor.check(active_at)
    assert probes["a"] is not silent_probe
