from support.cluster import start_cluster, wait_until
from support.injection import Injector
from support.raw_api import connect_members


def test_overdue_publication_names_the_corrupt_shards(tmp_path, monkeypatch):
    injector = Injector(tmp_path, monkeypatch, constants={"server.api.status._OVERDUE_SECONDS": 0})
    with start_cluster(tmp_path, round_seconds=0.01) as cluster:
        member = connect_members(cluster)[0]
        injector.arm("before_publish", "delay")
        assert member.put_update("a", member.fetch_model()).status == 200
        injector.wait_for_fault(cluster, "before_publish", "delay")
        (path,) = cluster.servers[0].data_directory.glob("shards-v1/sealed/update-*")
        path.unlink()
        expected = "server-1 has 1 missing or corrupt shard;"
        wait_until(lambda: expected in member.get_json("/v1/status")["waiting_reason"])
