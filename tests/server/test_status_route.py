from support.cluster import start_cluster, wait_until
from support.commands import run_command
from support.injection import Injector
from support.raw_api import RawApi, connect_members


def test_overdue_publication_names_the_corrupt_shards(tmp_path, monkeypatch):
    injector = Injector(
        tmp_path, monkeypatch, constants={"server.api.status_document._OVERDUE_SECONDS": 0}
    )
    with start_cluster(tmp_path, round_seconds=0.01) as cluster:
        member = connect_members(cluster)[0]
        injector.arm("before_publish", "delay")
        assert member.put_update("a", member.fetch_model()).status == 200
        injector.wait_for_fault(cluster, "before_publish", "delay")
        (path,) = cluster.servers[0].data_directory.glob("shards-v1/sealed/update-*")
        path.unlink()
        expected = "server-1 has 1 missing or corrupt shard;"
        wait_until(lambda: expected in member.get_json("/v1/status")["waiting_reason"])


def test_blocked_layer_shows_in_the_status_and_the_metrics(tmp_path):
    with start_cluster(tmp_path, round_seconds=0.01, min_updates=2) as cluster:
        first, second = connect_members(cluster)[:2]
        assert first.get_json("/v1/status")["blocked_layer_count"] == 0
        model = first.fetch_model()
        delta = model.create_delta()
        opposed = delta | {name: -delta[name] for name in ("fc2.weight", "fc2.bias")}
        assert first.put_update("a", model, delta).status == 200
        assert second.put_update("b", model, opposed).status == 200
        first.fetch_model(0)
        assert first.get_json("/v1/status")["blocked_layer_count"] == 1
        metrics = RawApi(cluster.admin_kit).request("GET", "/metrics").body
        assert b"layerfair_blocked_layers 1.0" in metrics
        assert "blocked 1 layer in round 1" in run_command(cluster.admin_kit, "status")
