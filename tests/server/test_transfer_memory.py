"""A server refuses the transfers that exceed its memory, and accepts them once others end."""

import hashlib

from support.cluster import start_cluster, wait_until
from support.injection import Injector
from support.raw_api import RawApi, connect_members, encode_delta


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
            assert member.request("GET", "/v1/status").status == 200
            assert administrator.request("GET", "/v1/model").status == 200
        wait_until(lambda: member.put_update("update", model).status == 200)
        assert [member.request("GET", path).status for path in paths] == [200, 200]
