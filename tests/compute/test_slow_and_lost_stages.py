"""A slow stage finishes, a lost one is repeated, and a returning server discards no work."""

import resource
import select
import threading
from contextlib import ExitStack

import numpy as np
import psutil
import pytest
from support.cluster import edit_file, start_cluster, wait_until
from support.injection import Injector, wait_until_healthy
from support.processes import list_processes
from support.proxies import TcpProxy
from support.raw_api import connect_members

from layerfair.rpc.timing import STAGE_HEDGE_SECONDS
from layerfair.storage.scratch import Scratch

ONE_LAYER = {"fc.weight": np.zeros(256, np.float32)}
FAST_ROUNDS = {"round_seconds": 0.05, "evaluation_timeout": 0}


def read_logs(cluster):
    return "".join(server.log_path.read_text() for server in cluster.servers)


def complete_round(members):
    model = members[0].fetch_model()
    for seed, member in enumerate(members):
        update = (f"update-{model.version}", model, model.create_delta(seed))
        wait_until(lambda member=member, update=update: member.put_update(*update).status == 200)
    path = f"/v1/model?after_version={model.version}&wait=5"
    wait_until(lambda: members[0].request("GET", path).status == 200, timeout=150)
    model = members[0].fetch_model()
    wait_until(lambda: members[0].put_evaluation(model).status == 204)


@pytest.mark.parametrize("stage", ["solve", "reduce"])
def test_stage_that_only_one_server_computes_may_exceed_the_hedge_time(
    tmp_path, monkeypatch, stage
):
    injector = Injector(tmp_path, monkeypatch)
    with start_cluster(tmp_path / "cluster", ONE_LAYER, 5, 1, **FAST_ROUNDS) as cluster:
        wait_until_healthy(cluster)
        injector.delay_working_servers(f"after_compute_{stage}", STAGE_HEDGE_SECONDS + 4)
        complete_round(connect_members(cluster))
    assert (injector.directory / "delayed").exists()
    assert stage != "solve" or "/compute/solve failed" not in read_logs(cluster)


class StallingProxy(TcpProxy):
    """Stops forwarding one connection that carries a request larger than any heartbeat."""

    permits = threading.Semaphore(0)

    def _forward(self, downstream, upstream, connection_number):
        while not self._is_stopped:
            for source in select.select([downstream, upstream], [], [], 0.05)[0]:
                if not (data := source.recv(1 << 20)):
                    return
                if source is downstream and len(data) > 8000 and self.permits.acquire(False):
                    wait_until(lambda: self._is_stopped, timeout=600)
                    return
                (upstream if source is downstream else downstream).sendall(data)


def test_stalled_request_is_repeated_while_a_minority_is_down(tmp_path):
    cluster = start_cluster(tmp_path, ONE_LAYER, 3, 100, min_updates=100, **FAST_ROUNDS)
    with ExitStack() as stack:
        urls = [f"https://127.0.0.1:{s.config.address.control_port}" for s in cluster.servers]
        proxies = [stack.enter_context(StallingProxy(url)) for url in urls]
        for server in cluster.servers:

            def insert_proxies(document, own_index=server.config.server_index):
                for index in {0, 1, 2} - {own_index}:
                    document["servers"][index]["control_port"] = proxies[index].server_address[1]

            path = server.config.directory / "layerfair.toml"
            stack.enter_context(edit_file(path, insert_proxies))
        members = connect_members(stack.enter_context(cluster))
        cluster.servers[2].kill()
        wait_until(lambda: members[0].request("GET", "/v1/model").status == 200)
        complete_round(members)
        StallingProxy.permits.release()
        complete_round(members)
        assert not StallingProxy.permits.acquire(False), "no connection was stalled"


def test_saved_tiles_outlast_a_servers_return_until_a_pass_includes_it(tmp_path):
    weights = {"a.weight": np.zeros(900_001, np.float32)}
    with start_cluster(tmp_path, weights, 3, 2, min_updates=2, **FAST_ROUNDS) as cluster:
        wait_until_healthy(cluster)
        members, (*survivors, last) = connect_members(cluster), cluster.servers

        def list_tiles():
            directories = (Scratch(server.data_directory).tiles for server in survivors)
            return {path for tiles in directories for path in tiles.glob("update-*")}

        def count_shards(server):
            return len(list(server.data_directory.glob("shards-v1/sealed/update-*")))

        model = members[0].fetch_model()
        assert members[0].put_update("before", model).status == 200
        wait_until(lambda: list(map(count_shards, cluster.servers)) == [1, 1, 1])
        last.kill()
        wait_until(lambda: members[1].put_update("after", model).status == 200)
        assert members[0].put_evaluation(members[0].fetch_model(0)).status == 204
        tiles = list_tiles()
        last.start()
        wait_until_healthy(cluster)
        for index in range(2):  # The second collection starts after all servers are complete.
            (marker := Scratch(survivors[0].data_directory).tiles / "unreferenced").touch()
            members[0].put_update(f"superseded-{index}", members[0].fetch_model())
            wait_until(lambda marker=marker: not marker.exists())
        assert list_tiles() == tiles != set()
        wait_until(lambda: complete_round(members) or not list_tiles(), timeout=120)


def test_round_has_more_updates_than_a_worker_has_descriptors(tmp_path):
    with start_cluster(tmp_path, ONE_LAYER, 1, 150, min_updates=150, **FAST_ROUNDS) as cluster:
        workers = list_processes(cluster.servers[0], "compute_worker")
        assert workers
        for worker in workers:
            psutil.Process(worker.pid).rlimit(resource.RLIMIT_NOFILE, (100, 100))
        complete_round(connect_members(cluster))
    assert "failed" not in read_logs(cluster)
