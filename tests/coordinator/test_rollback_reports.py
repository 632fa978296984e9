"""The report of a rollback does not depend on the progress of the archive's index."""

import json

from support.cluster import start_cluster, wait_until
from support.injection import Injector
from support.metadata_cluster import read_metadata
from support.raw_api import RawApi, connect_members

from layerfair.coordinator.archiving import EVALUATION_WINDOW_ROUNDS
from layerfair.rounds.records import get_archive


def test_an_absent_member_gets_its_score_of_the_restored_version(tmp_path, monkeypatch):
    injector = Injector(tmp_path, monkeypatch)
    injector.arm("before_index", "fail_always")
    with start_cluster(tmp_path, round_seconds=0.01, evaluation_timeout=0) as cluster:
        trainer, absent, _ = connect_members(cluster)
        for accuracy in (0.9, 0.1):
            assert absent.put_evaluation(trainer.complete_round(), accuracy=accuracy).status == 204
        while trainer.complete_round().version < EVALUATION_WINDOW_ROUNDS + 8:
            pass
        wait_until(lambda: get_archive(read_metadata(cluster)).watermark)
        administrator, latest = RawApi(cluster.admin_kit), trainer.fetch_model()
        body = json.dumps({"version": 1}).encode()
        assert administrator.request("POST", "/v1/admin/rollback?request_id=1", body).status < 300
        trainer.put_evaluation(trainer.fetch_model(latest.version))
        report = administrator.wait_for_report(latest.version + 1)
    assert injector.count_repeated_faults("before_index")
    entry = report["members"][absent.member_id]
    assert (entry["last_known_version"], entry["last_known_accuracy"]) == (1, 0.9)


def test_late_evaluation_of_an_archived_ancestor_survives_a_rollback(tmp_path):
    with start_cluster(tmp_path, round_seconds=0.01, evaluation_timeout=0) as cluster:
        trainer, slow, _ = connect_members(cluster)
        administrator, first = RawApi(cluster.admin_kit), trainer.complete_round()
        administrator.wait_for_report(trainer.complete_round().version)
        assert slow.put_evaluation(first, accuracy=0.2).status == 204
        assert slow.put_evaluation(trainer.complete_round(), accuracy=0.7).status == 204
        while (latest := trainer.complete_round()).version < EVALUATION_WINDOW_ROUNDS + 8:
            pass
        wait_until(lambda: get_archive(read_metadata(cluster)).watermark)
        body = json.dumps({"version": 2}).encode()
        assert administrator.request("POST", "/v1/admin/rollback?request_id=1", body).status < 300
        trainer.put_evaluation(trainer.fetch_model(latest.version))
        entry = administrator.wait_for_report(latest.version + 1)["members"][slow.member_id]
    assert (entry.get("last_known_version"), entry.get("last_known_accuracy")) == (1, 0.2)
