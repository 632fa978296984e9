"""Transfers repeat no bytes after a process restart, a reset or a silently dropped connection."""

import errno
import json
import select
import signal
import subprocess
import sys
import time
import uuid
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from support.cluster import start_cluster, wait_until
from support.commands import run_command
from support.members import EVALUATION, create_large_weights, perturb_weights, publish_next_version
from support.proxies import TcpProxy, copy_kit
from support.raw_api import connect_members, encode_delta

from layerfair import Client
from layerfair.client import UpdateIdConflictError, failover
from layerfair.client.pool import Probe

MODEL_BYTES = 8_000_000
# TLS, headers and probes.
OVERHEAD_BYTES = 200_000
KILLED_MEMBER_PROGRAM = """
import os, signal, sys
from support.members import EVALUATION, perturb_weights
from layerfair import Client
from layerfair.client import partial_download

kit_directory, direction, byte_count, update_id = sys.argv[1:]
partial_download.SAVE_DELAY_SECONDS = 0

def kill_process(progress):
    if progress.direction == direction and progress.transferred_bytes >= int(byte_count):
        os.kill(os.getpid(), signal.SIGKILL)

client = Client(kit_directory, on_progress=kill_process, upload_dtype="float32")
model = client.fetch_model()
client.submit_update(model, perturb_weights(model), EVALUATION, update_id)
"""


class InterruptionError(Exception):
    pass


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory, weights = tmp_path_factory.mktemp("cluster"), create_large_weights(MODEL_BYTES // 4)
    settings = {"round_seconds": 0.2, "evaluation_timeout": 0.2, "max_staleness": 30}
    with start_cluster(directory, weights, **settings) as cluster:
        yield cluster


@pytest.fixture
def other_member(cluster):
    with Client(cluster.member_kits["member-002"]) as client:
        publish_next_version(client)  # No update of an earlier test is still pending.
        yield client


@pytest.fixture
def create_client(cluster, tmp_path, other_member):
    """Return a factory of clients that share a state directory, each with proxies of its own."""
    with ExitStack() as stack:

        def create_client(proxy_class=TcpProxy, proxy_count=1, proxies=None):
            url = cluster.servers[0].url
            proxies = proxies or [stack.enter_context(proxy_class(url)) for _ in range(proxy_count)]
            urls = [proxy.url for proxy in proxies]
            kit_directory = copy_kit(cluster.member_kits["member-001"], tmp_path / "kit", urls)
            client = stack.enter_context(Client(kit_directory, upload_dtype="float32"))
            client.proxies, client.events = proxies, []
            client.on_progress = client.events.append
            return client

        yield create_client


def run_killed_member(client, direction, byte_count, update_id="unused"):
    arguments = [client.transport.kit.directory, direction, str(byte_count), update_id]
    command = [sys.executable, "-c", KILLED_MEMBER_PROGRAM, *arguments]
    result = subprocess.run(command, cwd=Path(__file__).parents[1], check=False)
    assert result.returncode == -signal.SIGKILL


def interrupt_download(client, share, method_name="fetch_model"):
    """Return the number of bytes that are still missing."""

    def raise_error(progress):
        if progress.transferred_bytes >= share * progress.total_bytes:
            raise InterruptionError(progress.total_bytes - progress.transferred_bytes)

    client.on_progress = raise_error
    with pytest.raises(InterruptionError) as raised:
        getattr(client, method_name)()
    client.on_progress = client.events.append
    return raised.value.args[0]


def list_partial_files(client):
    return list(client.transport.state_directory.glob("*.partial"))


def count_downloaded_bytes(client):
    return sum(proxy.downloaded_bytes for proxy in client.proxies)


def count_uploaded_bytes(client):
    return sum(proxy.uploaded_bytes for proxy in client.proxies)


def test_a_download_survives_killed_processes(create_client, other_member):
    for byte_count in (MODEL_BYTES // 4, MODEL_BYTES * 3 // 4):
        run_killed_member(create_client(), "download", byte_count)
    client = create_client()
    assert client.fetch_model().digest == other_member.fetch_model().digest
    assert count_downloaded_bytes(client) < MODEL_BYTES // 4 + OVERHEAD_BYTES
    assert list_partial_files(client) == []


@pytest.mark.parametrize("has_steps", [False, True])
def test_a_download_that_outlasts_rounds_is_finished_and_followed_by_steps(
    create_client, other_member, has_steps
):
    if has_steps:
        create_client().fetch_model()
        for _ in range(2):
            publish_next_version(other_member)
    older_version = other_member.fetch_model().version
    missing_bytes = interrupt_download(create_client(), 0.75)
    latest, client = publish_next_version(other_member), create_client()
    model = client.fetch_model(after_version=older_version)
    assert (model.version, model.digest) == (latest.version, latest.digest)
    sizes = {event.version: event.total_bytes for event in client.events}
    assert sizes.keys() == {older_version, latest.version}
    assert sizes[latest.version] < MODEL_BYTES / 3
    assert count_downloaded_bytes(client) < missing_bytes + sizes[latest.version] + OVERHEAD_BYTES


def test_an_older_download_is_abandoned_if_the_latest_model_needs_fewer_bytes(
    create_client, other_member
):
    interrupt_download(create_client(), 0)
    latest, client = publish_next_version(other_member), create_client()
    assert client.fetch_model().digest == latest.digest
    assert {event.version for event in client.events} == {latest.version}


def test_a_release_is_resumed_by_another_client(cluster, create_client, other_member):
    model = other_member.fetch_model()
    run_command(cluster.admin_kit, "model", "release", model.version)
    missing_bytes = interrupt_download(create_client(), 0.75, "fetch_release")
    client = create_client()
    assert client.fetch_release().digest == model.digest
    assert count_downloaded_bytes(client) < missing_bytes + OVERHEAD_BYTES


@pytest.mark.parametrize(
    "damage_content",
    [
        lambda content: content[:-4] + bytes(4),
        lambda content: content.replace(b'"size":', b'"size":99999', 1),
        lambda content: content + bytes(MODEL_BYTES),
        lambda content: b"7\n",
        lambda content: b"",
    ],
    ids=["body", "header", "appended", "number", "empty"],
)
def test_a_damaged_partial_file_is_replaced(create_client, other_member, damage_content):
    interrupt_download(client := create_client(), 0.5)
    (path,) = list_partial_files(client)
    path.write_bytes(damage_content(path.read_bytes()))
    assert create_client().fetch_model(timeout=0).digest == other_member.fetch_model().digest
    assert not path.exists()


def test_concurrent_downloads_extend_one_partial_file(create_client, other_member):
    first, second, missing_sizes = create_client(), create_client(), []
    interrupt_download(first, 0.25)

    def run_second_download(progress):
        if not missing_sizes:
            missing_sizes.append(interrupt_download(second, 0.75))
        if progress.transferred_bytes > MODEL_BYTES // 2:
            raise InterruptionError

    first.on_progress = run_second_download
    with pytest.raises(InterruptionError):
        first.fetch_model()
    client = create_client()
    assert client.fetch_model().digest == other_member.fetch_model().digest
    assert count_downloaded_bytes(client) < missing_sizes[0] + OVERHEAD_BYTES


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EROFS, errno.EACCES])
def test_a_download_resumes_from_memory_if_its_file_cannot_be_written(
    create_client, other_member, monkeypatch, caplog, error_number
):
    def raise_error(path):
        raise OSError(error_number, "injected")

    monkeypatch.setattr("layerfair.client.partial_download.inherit_owner", raise_error)
    monkeypatch.setattr("layerfair.client.partial_download.SAVE_DELAY_SECONDS", 0)
    interrupt_download(client := create_client(), 0.5)
    assert list_partial_files(client) == []
    assert client.fetch_model().digest == other_member.fetch_model().digest
    assert client.events[0].transferred_bytes > MODEL_BYTES // 2
    assert caplog.text.count("a restart would repeat this download") == 1


@pytest.mark.parametrize("is_same_content", [True, False])
def test_an_upload_survives_a_killed_process(cluster, create_client, is_same_content):
    client, update_id = create_client(proxy_count=3), uuid.uuid4().hex
    model = client.fetch_model()
    run_killed_member(client, "upload", MODEL_BYTES * 7 // 8, update_id)
    uploads = cluster.servers[0].data_directory / "scratch" / "uploads"
    (proxy,) = wait_until(lambda: [p for p in client.proxies if p.uploaded_bytes > 1_000_000])
    client.close()
    wait_until(lambda: proxy.closed_count == proxy.connection_count)
    record = json.loads((client.transport.state_directory / "upload.partial").read_text())
    (path,) = wait_until(lambda: list(uploads.glob(f"*.{record['upload_id']}")))
    wait_until(lambda: path.stat().st_size > proxy.uploaded_bytes - OVERHEAD_BYTES)

    client, earlier_bytes = create_client(proxies=client.proxies), count_uploaded_bytes(client)
    client.transport.pool.urls.sort(key=lambda url: url == proxy.url)
    weights = perturb_weights(model, seed=0 if is_same_content else 1)
    client.submit_update(model, weights, EVALUATION, update_id)
    expected_bytes = MODEL_BYTES + (0 if is_same_content else earlier_bytes)
    assert expected_bytes < count_uploaded_bytes(client) < expected_bytes + 2 * OVERHEAD_BYTES
    client.submit_update(model, weights, EVALUATION, update_id)  # Other values would conflict.
    assert list_partial_files(client) == []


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
