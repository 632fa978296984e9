"""A retirement ends the downloads of the latest version on every server at once."""

from support.cluster import start_cluster
from support.models import add_model, connect_to_model
from support.raw_api import RawApi


def test_download_that_writes_nothing_is_refused_after_a_retirement(tmp_path):
    requests = {
        "repeated": ("GET", "/v1/model"),
        "head": ("HEAD", "/v1/model"),
        "unchanged": ("GET", "/v1/model?after_version=0"),
    }
    statuses = {}
    with start_cluster(tmp_path, server_count=3) as cluster:
        for name, request in requests.items():
            add_model(cluster, name)
            member = connect_to_model(cluster, name, server_index=1)[0]
            for _ in range(4):  # The server's workers cache the model's state.
                member.fetch_model()
            response = RawApi(cluster.admin_kit).request("POST", f"/v1/admin/models/{name}/retire")
            assert response.status == 204
            with member.start_request(*request, b"") as connection:
                statuses[name] = int(connection.makefile("rb").readline().split()[1])
    assert statuses == dict.fromkeys(requests, 410)
