"""One process of one server stops or exits, while its other processes keep running."""

import time

import psutil
import pytest
from support.cluster import start_cluster, wait_until
from support.injection import Injector, wait_until_healthy
from support.members import create_large_weights
from support.processes import has_exited, list_processes
from support.raw_api import RawApi, connect_members


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    directory, weights = tmp_path_factory.mktemp("cluster"), create_large_weights(200_000)
    with start_cluster(directory, weights, server_count=3, round_seconds=0.05) as cluster:
        yield cluster


@pytest.fixture
def cluster(shared_cluster):
    wait_until_healthy(shared_cluster)
    return shared_cluster


def wait_for_problem(member, server_index, code):
    def find_server_with_problem():
        # The response lists no servers while etcd elects a leader.
        servers = member.request("GET", "/v1/status").json.get("servers")
        problems = servers[server_index]["problems"] if servers else ()
        return code in {problem["code"] for problem in problems} and servers[server_index]

    assert wait_until(find_server_with_problem, timeout=30)["state"] == "degraded"


@pytest.mark.parametrize(
    ("kind", "code"),
    [
        ("http_worker", "http_worker_unavailable"),
        ("compute_worker", "compute_worker_unavailable"),
        ("etcd", "metadata_unavailable"),
    ],
)
def test_stopped_process_is_reported_and_restarted(cluster, kind, code):
    member, server = connect_members(cluster)[0], cluster.servers[2]
    model, processes = member.fetch_model(), list_processes(server, kind)
    assert member.put_update(kind, model).status == 200
    processes[0].suspend()
    wait_for_problem(member, 2, code)
    wait_until(lambda: has_exited(processes[0]))
    wait_until_healthy(cluster)
    assert member.put_evaluation(member.fetch_model(model.version)).status == 204
    assert len(list_processes(server, kind)) == len(processes)
    logs = "".join(other.log_path.read_text() for other in cluster.servers)
    assert "server-1 is excluded" not in logs
    assert "server-2 is excluded" not in logs
    assert "rejoining as a new etcd member" not in logs


@pytest.mark.parametrize("action", ["suspend", "kill"])
def test_workers_are_replaced_without_a_working_fork_server(cluster, action):
    member, server = connect_members(cluster, 2)[0], cluster.servers[2]
    (fork_server,) = list_processes(server, "fork_server")
    workers = {kind: list_processes(server, kind) for kind in ("http_worker", "compute_worker")}
    getattr(fork_server, action)()
    for processes in workers.values():
        processes[0].kill()
    wait_until(lambda: all(has_exited(processes[0]) for processes in workers.values()))
    wait_until(lambda: all(len(list_processes(server, k)) == len(workers[k]) for k in workers))
    wait_until_healthy(cluster)
    member.complete_round()


def test_server_without_an_http_worker_is_omitted_before_any_attempt_fails(tmp_path, monkeypatch):
    Injector(tmp_path, monkeypatch, constants={"_support.watchdog.MAX_IDLE_SECONDS": 3600})
    weights = create_large_weights(200_000)
    with start_cluster(tmp_path, weights, server_count=3, round_seconds=0.05) as cluster:
        wait_until_healthy(cluster)
        member, server = connect_members(cluster)[0], cluster.servers[2]
        list_processes(server, "fork_server")[0].suspend()
        list_processes(server, "http_worker")[0].kill()
        wait_for_problem(member, 2, "http_worker_unavailable")
        time.sleep(4)  # The restart is overdue after 1.5 s, which the status does not show.
        member.complete_round()
        logs = "".join(other.log_path.read_text() for other in cluster.servers)
    assert "/compute/assemble failed" not in logs


def test_workers_of_a_stopped_control_process_report_unknown_health(cluster):
    server, administrator = cluster.servers[2], RawApi(cluster.admin_kit, 2)
    (control,) = list_processes(server, "control")
    control.suspend()
    try:
        wait_until(lambda: not server.is_ready(), timeout=30)
        servers = administrator.get_json("/v1/status")["servers"]
    finally:
        control.resume()
    assert [entry["state"] for entry in servers] == ["unknown", "unknown", "down"]
    assert [problem["code"] for problem in servers[2]["problems"]] == ["control_unresponsive"]


def test_stopped_control_process_is_restarted_with_its_children(cluster):
    server = cluster.servers[2]
    processes = psutil.Process(server.pid).children(recursive=True)
    list_processes(server, "control")[0].suspend()
    wait_until(lambda: all(map(has_exited, processes)))
    wait_until_healthy(cluster)
    connect_members(cluster, 2)[0].complete_round()
    assert "the control process was stopped or blocked" in server.log_path.read_text()


def test_blocked_control_process_is_restarted_and_stops_with_its_parent(tmp_path, monkeypatch):
    injector = Injector(tmp_path, monkeypatch)
    with start_cluster(tmp_path, round_seconds=0.05) as cluster:
        (server,) = cluster.servers
        injector.arm("before_publish", "pause")
        member = connect_members(cluster)[0]
        assert member.put_update("first", member.fetch_model()).status == 200
        injector.wait_for_fault(cluster, "before_publish", "pause")
        wait_until(lambda: "published version 1" in server.log_path.read_text())
        processes = psutil.Process(server.pid).children(recursive=True)
        psutil.Process(server.pid).kill()
        wait_until(lambda: all(map(has_exited, processes)))
