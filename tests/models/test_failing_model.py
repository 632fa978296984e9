"""A model whose rounds fail on every server, beside one that trains."""

from unittest.mock import Mock

from prometheus_client.parser import text_string_to_metric_families
from support.cluster import start_cluster, wait_until
from support.injection import Injector, wait_until_healthy
from support.models import add_model, connect_to_model
from support.raw_api import RawApi

from layerfair.archive.index import get_index_directory
from layerfair.coordinator.attempts import ResignationSchedule
from layerfair.rpc.reports import ModelProgress, ServerHealth
from layerfair.server import model_group
from layerfair.storage.scratch import Scratch


def test_failing_model_neither_stops_another_nor_excludes_its_servers(tmp_path):
    with start_cluster(tmp_path, server_count=3, round_seconds=0.05) as cluster:
        wait_until_healthy(cluster)
        add_model(cluster, "failing")
        failing, working = (connect_to_model(cluster, name)[0] for name in ("failing", "default"))
        failing.complete_round()
        paths = [Scratch(server.data_directory, "failing").jobs for server in cluster.servers]
        wait_until(lambda: all(path.is_dir() for path in paths))  # A round can omit a slow server.
        for path in paths:  # A dangling link can be neither used nor recreated.
            (link := path.with_name("link")).symlink_to(tmp_path / "absent")
            path.rename(path.with_name("previous"))
            link.rename(path)
        assert failing.put_update("delayed", failing.fetch_model()).status == 200

        def count_failed_attempts():
            working.complete_round()
            return failing.get_json("/v1/status")["failed_attempt_count"]

        wait_until(lambda: count_failed_attempts() > 20, timeout=120)
        wait_until_healthy(cluster)
        assert working.get_json("/v1/status")["failed_attempt_count"] == 0
        text = RawApi(cluster.admin_kit).request("GET", "/metrics").body.decode()
        values = {
            (sample.name, sample.labels.get("model")): sample.value
            for family in text_string_to_metric_families(text)
            for sample in family.samples
        }
        assert values["layerfair_published_version", "failing"] == 1
        assert values["layerfair_published_version", None] > 1
        assert values["layerfair_round_failed_attempts", "failing"] > 20
        for path in paths:
            path.unlink()
        failing.put_evaluation(failing.fetch_model(1))
        wait_until(lambda: failing.get_receipt("delayed")["state"] == "committed")


def get_coordinator(cluster):
    name = wait_until(lambda: RawApi(cluster.admin_kit).get_json("/v1/status")["coordinator"])
    return cluster.servers[int(name.removeprefix("server-")) - 1]


def test_coordinator_resigns_if_all_of_its_models_fail(tmp_path, monkeypatch):
    injector = Injector(tmp_path, monkeypatch)
    with start_cluster(tmp_path, server_count=3, round_seconds=0.05) as cluster:
        wait_until_healthy(cluster)
        add_model(cluster, "second")
        members = [connect_to_model(cluster, name)[0] for name in ("default", "second")]
        for member in members:
            member.complete_round()
        faulty = get_coordinator(cluster)
        injector.arm("before_publish", f"fail_always.{faulty.pid}")
        for member in members:
            assert member.put_update("delayed", member.fetch_model()).status == 200
        for member in members:
            wait_until(lambda m=member: m.fetch_model().version == 2)
        assert get_coordinator(cluster) is not faulty


def test_coordinator_resigns_if_it_cannot_close_a_round(tmp_path, monkeypatch):
    injector = Injector(tmp_path, monkeypatch)
    with start_cluster(tmp_path, server_count=3, round_seconds=0.05) as cluster:
        wait_until_healthy(cluster)
        member, faulty = connect_to_model(cluster, "default")[0], get_coordinator(cluster)
        injector.arm("before_close", f"fail_always.{faulty.pid}")
        assert member.put_update("delayed", member.fetch_model()).status == 200
        wait_until(lambda: member.fetch_model().version == 1)
        assert get_coordinator(cluster) is not faulty


def test_coordinator_resigns_if_it_cannot_load_a_model(tmp_path):
    with start_cluster(tmp_path, server_count=3, round_seconds=0.05) as cluster:
        wait_until_healthy(cluster)
        faulty = get_coordinator(cluster)
        get_index_directory(faulty.data_directory, "second").symlink_to(tmp_path / "absent")
        add_model(cluster, "second")
        other_index = (cluster.servers.index(faulty) + 1) % 3
        member = connect_to_model(cluster, "second", other_index)[0]
        assert member.put_update("delayed", member.fetch_model()).status == 200
        wait_until(lambda: member.fetch_model().version == 1)
        assert get_coordinator(cluster) is not faulty


def test_later_attempts_of_a_busy_model_do_not_withdraw_a_resignation(monkeypatch):
    def create_model(context, pool, failures):
        return Mock(
            is_in_first_attempt=True,
            **{"list_failed_links.return_value": (), "stages.list_ids.return_value": ()},
            **{"measure_progress.return_value": ModelProgress()},
        )

    monkeypatch.setattr(model_group, "ModelTasks", create_model)
    group = model_group.ModelGroup(Mock(**{"node.config.server_index": 0}), None, None)
    links = [group.complete_report(ServerHealth()).failed_links]
    monkeypatch.setattr(group, "_lacks_model", lambda: True)
    for is_running in (True, False, True):
        group.default.is_in_first_attempt = is_running
        links.append(group.complete_report(ServerHealth()).failed_links)
    assert links == [(), (), ((0, 0),), ((0, 0),)]


def test_resignations_become_rare_until_the_model_publishes():
    schedule = ResignationSchedule()

    def measure_term(version):
        schedule.start_term(0)
        seconds = next(now for now in range(3600) if schedule.is_due(version, now))
        schedule.record_resignation(version)
        return seconds

    assert [measure_term(version) for version in (7, 7, 7, 7, 7, 8)] == [0, 60, 240, 600, 600, 0]
