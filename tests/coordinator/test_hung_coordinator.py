"""One coroutine of the coordinator never resumes, while its process sends heartbeats."""

import pytest
from support.cluster import start_cluster
from support.injection import Injector, wait_until_healthy
from support.raw_api import connect_members


@pytest.mark.parametrize(
    ("server_count", "point"), [(1, "before_publish"), (3, "before_close"), (3, "before_publish")]
)
def test_round_is_published(tmp_path, monkeypatch, server_count, point):
    injector = Injector(tmp_path, monkeypatch)
    with start_cluster(tmp_path, server_count=server_count, round_seconds=0.05) as cluster:
        wait_until_healthy(cluster)
        member = connect_members(cluster)[0]
        injector.arm(point, "hang")
        assert member.put_update("a", member.fetch_model()).status == 200
        server = injector.wait_for_fault(cluster, point, "hang")
        assert member.fetch_model(0).version == 1
        assert "the coordinator made no progress" in server.log_path.read_text()
