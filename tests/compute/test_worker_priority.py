"""Compute workers yield to uploads only once they compute while a round is open."""

import pytest
from support.cluster import start_cluster, wait_until
from support.injection import Injector
from support.processes import list_processes
from support.raw_api import connect_members


@pytest.mark.parametrize("is_precomputed", [False, True])
def test_priority_falls_with_the_first_pass_of_an_open_round(tmp_path, monkeypatch, is_precomputed):
    constants = {"coordinator.precomputation._MIN_PRODUCTS": 0} if is_precomputed else {}
    Injector(tmp_path, monkeypatch, constants=constants)
    with start_cluster(tmp_path / "cluster", member_count=1, round_seconds=0.2) as cluster:
        (server,), (member,) = cluster.servers, connect_members(cluster)

        def publish_version():
            model = member.fetch_model()
            assert member.put_update(f"update-{model.version}", model).status == 200
            member.fetch_model(model.version)
            return not is_precomputed or "precomputed" in server.log_path.read_text()

        wait_until(publish_version)
        niceness = max(process.nice() for process in list_processes(server, "compute_worker"))
        assert (niceness > list_processes(server, "control")[0].nice()) == is_precomputed
