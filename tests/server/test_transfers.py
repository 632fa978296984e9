import hashlib
import os
import subprocess
import time
import uuid

import pytest
from support.cluster import start_cluster, wait_until
from support.injection import Injector, wait_until_healthy
from support.members import create_large_weights
from support.raw_api import RawApi, connect_members, encode_delta, read_response

from layerfair.config import Limits
from layerfair.protocol.uploads import build_resumption_headers

FAST_ROUNDS = {"round_seconds": 0.01, "evaluation_timeout": 0}


def list_files(server, directory):
    return [name for *_, names in os.walk(server.data_directory / directory) for name in names]


def get_offset(member, upload_id):
    return member.get_json(f"/v1/uploads/{upload_id}")["offset"]


def start_partial_upload(member, model, content, size):
    """Return the upload ID and the open connection, once the server holds part of the file."""
    upload_id = uuid.uuid4().hex
    headers = {"Layerfair-Upload-Id": upload_id}
    connection = member.start_update(upload_id, model, content, size, headers)
    wait_until(lambda: get_offset(member, upload_id))
    return upload_id, connection


def resume_upload(member, model, content, upload_id, offset):
    headers = {"Layerfair-Upload-Id": upload_id} | build_resumption_headers([content], offset)
    return member.put_update(upload_id, model, content[offset:], headers)


@pytest.mark.parametrize("is_old_connection_closed", [True, False])
def test_upload_resumes_with_the_same_content(member, model, is_old_connection_closed):
    content = encode_delta(model.create_delta())
    upload_id, connection = start_partial_upload(member, model, content, 1001)
    with connection:
        if is_old_connection_closed:
            connection.close()
        offset = get_offset(member, upload_id)
        assert 0 < offset <= 1001
        assert member.get_receipt(upload_id) is None
        too_far = resume_upload(member, model, content, upload_id, 1002)
        assert too_far.problem == (409, "upload_offset_mismatch")
        receipt = resume_upload(member, model, content, upload_id, offset).json
    assert receipt["state"] == "pending"
    assert member.put_update(upload_id, model, content).json == receipt
    assert get_offset(member, upload_id) == 0


def test_member_keeps_only_two_partial_uploads(member, model):
    content, upload_ids = encode_delta(model.create_delta()), []
    for _ in range(4):
        upload_id, connection = start_partial_upload(member, model, content, 1000)
        connection.close()
        upload_ids.append(upload_id)
    offsets = [get_offset(member, upload_id) for upload_id in upload_ids]
    assert offsets[-1] > 0
    assert offsets.count(0) == 2


def test_round_closes_despite_broken_uploads_and_their_files_are_reclaimed(tmp_path, monkeypatch):
    Injector(tmp_path, monkeypatch, constants={"server.spool._EXPIRY_SECONDS": 2})
    with start_cluster(tmp_path, create_large_weights(4_000_000), 3, **FAST_ROUNDS) as cluster:
        wait_until_healthy(cluster)
        active, silent, disconnecting = connect_members(cluster)
        model = active.fetch_model()
        content = encode_delta(model.create_delta())
        connections = [
            start_partial_upload(member, model, content, len(content) - 1)[1]
            for member in (silent, disconnecting)
        ]
        wait_until(lambda: len(list_files(cluster.servers[2], "shards-v1/incoming")) == 2)
        connections[1].close()
        active.complete_round()
        updates = active.wait_for_report(1)["updates"]
        assert [update["member_id"] for update in updates] == [active.member_id]
        connections[0].close()
        for server in cluster.servers:
            for directory in ("shards-v1/incoming", "scratch/uploads"):
                wait_until(lambda s=server, d=directory: not list_files(s, d))


@pytest.fixture
def small_disk(tmp_path):
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=56m", "tmpfs", tmp_path]).returncode:
        pytest.skip("needs permission to mount a file system")
    yield tmp_path
    subprocess.run(["umount", "--lazy", tmp_path], check=True)


def test_abandoned_uploads_are_evicted_when_disk_space_is_short(small_disk):
    """The 76 MB of uploads exceed the disk. It holds twice the reserve, a round and one upload."""
    weights, limits = create_large_weights(500_000), Limits(reserved_disk_bytes=1 << 20)
    with start_cluster(small_disk, weights, 1, 20, limits=limits, **FAST_ROUNDS) as cluster:
        active, *others = connect_members(cluster)
        model = active.fetch_model()
        content = encode_delta(model.create_delta())
        for member in others * 2:
            headers = {"Layerfair-Upload-Id": uuid.uuid4().hex}
            with member.start_update("abandoned", model, content, len(content) - 1, headers):
                time.sleep(0.1)
        assert active.complete_round().version == 1
        assert list_files(cluster.servers[0], "scratch/uploads")


def test_upload_that_misses_the_close_joins_the_next_round_unless_it_is_stale(tmp_path):
    with start_cluster(tmp_path, max_staleness=1, **FAST_ROUNDS) as cluster:
        fast, *slow_members = connect_members(cluster)
        model = fast.fetch_model()
        content = encode_delta(model.create_delta())
        (_, late), (stale_id, stale) = (
            start_partial_upload(member, model, content, 1000) for member in slow_members
        )
        with late, stale:
            fast.complete_round()
            late.sendall(content[1000:])
            assert read_response(late).json["round_number"] == 2
            fast.fetch_model(after_version=1)
            stale.sendall(content[1000:])
            assert read_response(stale).problem == (409, "stale_update")
        assert slow_members[1].get_receipt(stale_id) is None


def test_download_resumes_until_the_member_is_given_a_newer_version(tmp_path):
    with start_cluster(tmp_path, **FAST_ROUNDS) as cluster:
        slow, fast, _ = connect_members(cluster)
        model = slow.fetch_model()
        assert hashlib.sha256(model.content).hexdigest() == model.digest
        headers = {"Range": "bytes=100-", "If-Match": f'"{model.digest}"'}
        latest = fast.complete_round()
        response = slow.request("GET", "/v1/model", b"", headers)
        assert (response.status, response.body) == (206, model.content[100:])
        past_end = headers | {"Range": f"bytes={len(model.content)}-"}
        assert slow.request("GET", "/v1/model", b"", past_end).problem == (416, "invalid_range")
        assert slow.request("GET", "/v1/model", b"", {"Range": "bytes=9-"}).body == latest.content
        for member in (slow, fast):
            response = member.request("GET", "/v1/model", b"", headers)
            assert response.problem == (412, "model_superseded")


def test_corrupt_cached_model_is_rebuilt_during_the_download(tmp_path):
    with start_cluster(tmp_path, create_large_weights(500_000)) as cluster:
        member = connect_members(cluster)[0]
        model = member.fetch_model()
        (path,) = cluster.servers[0].data_directory.glob("scratch/models/model-*")
        with path.open("r+b") as file:
            file.seek(1_500_000)
            file.write(b"corrupt")
        assert member.fetch_model() == model


def test_full_disk_refuses_new_updates_but_answers_duplicates(tmp_path):
    with start_cluster(tmp_path, limits=Limits(reserved_disk_bytes=1234), **FAST_ROUNDS) as cluster:
        member, server = RawApi(cluster.member_kits["member-001"]), cluster.servers[0]
        model = member.fetch_model()
        assert member.put_update("early", model).status == 200
        server.kill()
        path = server.config.directory / "layerfair.toml"
        path.write_text(path.read_text().replace("= 1234\n", f"= {2**60}\n"))
        cluster.start()
        response = member.put_update("late", model)
        assert response.problem == (507, "insufficient_storage")
        assert int(response.headers["Retry-After"]) > 0
        assert member.put_evaluation(member.fetch_model(after_version=0)).status == 204
        member.wait_for_report(1)
        assert member.put_update("early", model).json["state"] == "committed"


def test_file_that_changes_between_two_passes_is_not_acknowledged(tmp_path):
    """Shards of both passes would have valid checksums, and would decode to unvalidated values."""
    with start_cluster(tmp_path, create_large_weights(4_000_000), 3) as cluster:
        wait_until_healthy(cluster)
        member = connect_members(cluster)[0]
        model = member.fetch_model()
        content = encode_delta(model.create_delta())
        upload_id, connection = start_partial_upload(member, model, content, len(content) - 1)
        with connection:
            wait_until(lambda: list_files(cluster.servers[2], "shards-v1/incoming"))
            (path,) = cluster.servers[0].data_directory.glob("scratch/uploads/*")
            with path.open("r+b") as file:
                file.seek(4000)
                file.write(bytes(8))
            cluster.servers[2].kill()  # The second pass can start as soon as this is noticed.
            connection.sendall(content[-1:])
            response = read_response(connection)
        assert response.problem == (503, "unavailable")
        wait_until(lambda: member.request("GET", "/v1/status").status == 200)
        assert member.get_receipt(upload_id) is None
        assert get_offset(member, upload_id) == 0
