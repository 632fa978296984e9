"""Downloads that a later call or process resumes."""

import errno

import pytest
from support.cluster import start_cluster
from support.commands import run_command
from support.members import create_large_weights, publish_next_version
from support.restarted_clients import (
    MODEL_BYTES,
    OVERHEAD_BYTES,
    list_partial_files,
    open_client_factory,
    run_killed_member,
)

from layerfair import Client


class InterruptionError(Exception):
    pass


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory, weights = tmp_path_factory.mktemp("cluster"), create_large_weights(MODEL_BYTES // 4)
    settings = {"round_seconds": 0.2, "evaluation_timeout": 0.2}
    with start_cluster(directory, weights, **settings) as cluster:
        yield cluster


@pytest.fixture
def other_member(cluster):
    with Client(cluster.member_kits["member-002"]) as client:
        yield client


@pytest.fixture
def create_client(cluster, tmp_path):
    with open_client_factory(cluster, tmp_path) as create_client:
        yield create_client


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


def count_downloaded_bytes(client):
    return sum(proxy.downloaded_bytes for proxy in client.proxies)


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

    expected_digest = other_member.fetch_model().digest
    monkeypatch.setattr("layerfair.client.partial_download.inherit_owner", raise_error)
    monkeypatch.setattr("layerfair.client.partial_download.SAVE_DELAY_SECONDS", 0)
    interrupt_download(client := create_client(), 0.5)
    assert list_partial_files(client) == []
    assert client.fetch_model().digest == expected_digest
    assert client.events[0].transferred_bytes > MODEL_BYTES // 2
    assert caplog.text.count("a restart would repeat this download") == 1
