"""A server refuses the transfers that exceed its memory, and accepts them once others end."""

import hashlib
import ssl

import numpy as np
import pytest
from support.cluster import start_cluster, wait_until
from support.injection import Injector
from support.raw_api import RawApi, connect_members, encode_delta, read_response


def test_transfers_past_the_limit_are_refused_until_one_ends(tmp_path, monkeypatch):
    Injector(tmp_path, monkeypatch, constants={"server.api.transfer_memory._MEMORY_SHARE": 0})
    with start_cluster(tmp_path / "cluster", round_seconds=1e6, http_worker_count=1) as cluster:
        (holder, member, _), administrator = connect_members(cluster), RawApi(cluster.admin_kit)
        assert administrator.request("PUT", "/v1/admin/attachments/a.txt", b"text").status == 204
        paths = ["/v1/model", f"/v1/attachments/{hashlib.sha256(b'text').hexdigest()}"]
        model = holder.fetch_model()
        uploads = cluster.servers[0].data_directory / "scratch" / "uploads"
        content, headers = encode_delta(model.create_delta()), {"Layerfair-Upload-Id": "a" * 16}
        with holder.start_update("held", model, content, 100, headers):
            wait_until(lambda: any(uploads.glob("*.aaaa*")))
            responses = [member.request("GET", path) for path in paths]
            for response in (*responses, member.put_update("update", model)):
                assert response.problem == (503, "unavailable")
                assert "no memory for another transfer" in response.json["detail"]
            body = bytes(64 << 20)
            with member.start_update("refused", model, body, 0) as connection:
                assert read_response(connection).problem == (503, "unavailable")
                with pytest.raises((ConnectionError, ssl.SSLError)):  # The body is not read.
                    connection.sendall(body)
            assert member.request("GET", "/v1/status").status == 200
            assert administrator.request("GET", "/v1/model").status == 200
        wait_until(lambda: member.put_update("update", model).status == 200)
        assert [member.request("GET", path).status for path in paths] == [200, 200]


@pytest.mark.parametrize("is_upload", [False, True])
def test_idle_transfer_releases_its_memory_after_a_refusal(tmp_path, monkeypatch, is_upload):
    constants = {
        "server.api.transfer_memory._MEMORY_SHARE": 0,
        "server.api.request_slot._MAX_IDLE_RESERVATION_SECONDS": 0.5,
    }
    Injector(tmp_path, monkeypatch, constants=constants)
    weights = {"layer.weight": np.zeros((8000, 1000), np.float32)}  # It exceeds sockets' buffers.
    with start_cluster(
        tmp_path / "cluster", weights, round_seconds=1e6, http_worker_count=1
    ) as cluster:
        holder, member, _ = connect_members(cluster)
        if is_upload:
            model = RawApi(cluster.admin_kit).fetch_model()
            content, headers = encode_delta(model.create_delta()), {"Layerfair-Upload-Id": "a" * 16}
            connection = holder.start_update("held", model, content, 100, headers)
            uploads = cluster.servers[0].data_directory / "scratch" / "uploads"
            wait_until(lambda: any(uploads.glob("*.aaaa*")))
        else:
            connection = holder.start_request("GET", "/v1/model")
            assert connection.recv(12) == b"HTTP/1.1 200"
        with connection:
            assert member.request("GET", "/v1/model").problem == (503, "unavailable")
            wait_until(lambda: member.request("GET", "/v1/model").status == 200)
