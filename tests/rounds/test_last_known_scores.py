"""`all_members` never improves because a member is absent, fails or omits a score."""

import json
import random
from concurrent.futures import ThreadPoolExecutor
from statistics import fmean

import pytest
from support.cluster import create_small_weights, start_cluster, wait_until
from support.commands import run_command
from support.metadata_cluster import read_metadata
from support.raw_api import RawApi, connect_members

from layerfair.rounds import keys
from layerfair.rounds.last_known import collect_last_known
from layerfair.rounds.records import Published, get_archive, get_record
from layerfair.tensors.model_file import write_model


class Driver:
    """The first member trains, and evaluates last, which commits the round."""

    def __init__(self, cluster):
        self.cluster, self.admin = cluster, RawApi(cluster.admin_kit)
        self.trainer, *self.others = connect_members(cluster)
        self.model = self.trainer.fetch_model()

    def publish_version(self, restore_version=None):
        if restore_version is None:
            self.trainer.put_update(f"u{self.model.version}", self.model, accuracy=0.9)
        else:
            path = f"/v1/admin/rollback?request_id=r{self.model.version}"
            body = json.dumps({"version": restore_version}).encode()
            assert self.admin.request("POST", path, body).status == 204
        self.model = self.trainer.fetch_model(self.model.version)
        return self.model

    def commit_round(self):
        assert self.trainer.put_evaluation(self.model, accuracy=0.9).status == 204
        return self.admin.wait_for_report(self.model.version)

    def list_accuracies(self):
        members = self.admin.get_json("/v1/admin/members")["members"]
        return [member["last_known_accuracy"] for member in members]


@pytest.fixture
def driver(tmp_path):
    settings = {"round_seconds": 0.01, "evaluation_timeout": 600, "release_interval": 1000}
    with start_cluster(tmp_path, member_count=4, **settings) as cluster:
        yield Driver(cluster)


def get_figures(report):
    figures = report["headline"]["all_members"]
    return figures["member_count"], figures["worst_decile"]


def test_failed_evaluation_scores_0_until_the_member_has_scores_again(driver):
    member = driver.others[0]
    member.put_evaluation(driver.publish_version(), accuracy=0.8)
    driver.commit_round()
    member.put_evaluation(driver.publish_version(), loss=None, accuracy=None)
    failed = driver.commit_round()
    driver.publish_version()
    for report in (failed, driver.commit_round()):
        assert (get_figures(report), report["behind_member_ids"]) == ((2, 0), [member.member_id])
    member.put_evaluation(driver.publish_version(), accuracy=0.7)
    assert get_figures(driver.commit_round()) == (2, 0.7)


def test_omitted_scores_keep_their_last_known_values(driver):
    member = driver.others[0]
    member.put_evaluation(driver.publish_version(), accuracy=0.4, metrics={"auc": 0.6})
    driver.commit_round()
    for is_present in (True, True, False):
        model = driver.publish_version()
        if is_present:
            member.put_evaluation(model, accuracy=None)
        report = driver.commit_round()
        entry = report["members"][member.member_id]
        assert get_figures(report) == (2, 0.4)
        assert (entry["last_known_version"], entry["last_known_metrics"]) == (1, {"auc": 0.6})


def test_late_evaluations_count_in_later_reports_and_survive_a_rollback(driver):
    slow, returning, failing = driver.others
    first = driver.publish_version()
    for _ in range(2):
        driver.commit_round()
        driver.publish_version()
    for member in (slow, returning):
        member.put_evaluation(first, accuracy=0.4)
    failing.put_evaluation(first, loss=None, accuracy=None)
    returning.put_evaluation(driver.model, accuracy=0.99)
    assert driver.commit_round()["members"][failing.member_id]["last_evaluated_version"] == 1
    driver.publish_version(restore_version=2)
    assert driver.list_accuracies() == [0.9, 0.4, 0.4, None]
    assert driver.commit_round()["headline"]["all_members"]["mean"] == pytest.approx(1.7 / 4)


def test_late_evaluation_counts_in_version_order_beside_newer_ones(driver):
    hidden, overridden, _ = driver.others
    models = [driver.model]
    for accuracy, auc in ((0.5, None), (None, None), (None, 0.7), (None, None)):
        models.append(driver.publish_version())
        if accuracy or auc:
            overridden.put_evaluation(driver.model, accuracy=accuracy, metrics=auc and {"auc": auc})
        driver.commit_round()
    hidden.put_evaluation(models[1], accuracy=0.3)
    hidden.put_evaluation(models[4], accuracy=None)
    overridden.put_evaluation(models[2], accuracy=0.6, metrics={"auc": 0.1})
    for _ in range(2):
        driver.publish_version()
        report = driver.commit_round()
        assert get_figures(report) == (3, 0.3)
        entry = report["members"][overridden.member_id]
        assert (entry["last_known_accuracy"], entry["last_known_metrics"]) == (0.6, {"auc": 0.7})


def test_failed_member_is_behind_when_the_mean_is_0(driver):
    driver.others[0].put_evaluation(driver.publish_version(), accuracy=0.8)
    driver.trainer.put_evaluation(driver.model, accuracy=0)
    driver.admin.wait_for_report(1)
    driver.others[0].put_evaluation(driver.publish_version(), loss=None, accuracy=None)
    driver.trainer.put_evaluation(driver.model, accuracy=0)
    assert driver.admin.wait_for_report(2)["behind_member_ids"] == [driver.others[0].member_id]


def test_backup_of_a_restored_version_has_its_last_known_scores(driver):
    member = driver.others[0]
    for fields in ({"metrics": {"auc": 0.7}}, *[{}] * 40):
        member.put_evaluation(driver.publish_version(), **fields)
        driver.commit_round()
    wait_until(lambda: get_archive(read_metadata(driver.cluster)).watermark)
    driver.publish_version(restore_version=2)
    driver.commit_round()
    snapshot = read_metadata(driver.cluster)
    last_known = collect_last_known(snapshot, get_record(snapshot, keys.PUBLISHED, Published))
    assert last_known[member.member_id].metrics == {"auc": 0.7}


def test_evaluation_between_a_commit_and_its_archiving_enters_the_next_report(driver):
    member, models = driver.others[0], []
    run_command(driver.cluster.admin_kit, "cluster", "set", "max_staleness=47")
    for _ in range(41):
        models.append(driver.publish_version())
        driver.commit_round()
    assert member.put_evaluation(models[7], accuracy=0.1).status == 204
    run_command(driver.cluster.admin_kit, "cluster", "set", "max_staleness=10")
    wait_until(lambda: get_archive(read_metadata(driver.cluster)).watermark)
    driver.publish_version()
    assert get_figures(driver.commit_round()) == (2, 0.1)


def test_evaluation_before_its_archiving_counts_beside_a_newer_one_without_scores(driver):
    member, models = driver.others[0], []
    run_command(driver.cluster.admin_kit, "cluster", "set", "max_staleness=47")
    assert member.put_evaluation(driver.model, accuracy=0.95).status == 204
    for _ in range(41):
        models.append(driver.publish_version())
        if len(models) == 40:
            assert member.put_evaluation(models[-1], accuracy=None).status == 204
        driver.commit_round()
    assert member.put_evaluation(models[7], accuracy=0.1).status == 204
    run_command(driver.cluster.admin_kit, "cluster", "set", "max_staleness=10")
    wait_until(lambda: get_archive(read_metadata(driver.cluster)).watermark)
    assert driver.list_accuracies()[1] == 0.1
    for _ in range(2):
        driver.publish_version()
        assert get_figures(driver.commit_round()) == (2, 0.1)


def test_rollback_to_version_0_keeps_its_scores(driver):
    driver.others[0].put_evaluation(driver.model, accuracy=0.55)
    driver.others[0].put_evaluation(driver.publish_version(), accuracy=0.99)
    driver.commit_round()
    driver.publish_version(restore_version=0)
    assert get_figures(driver.commit_round()) == (2, 0.55)


def test_member_list_has_no_scores_of_a_replaced_model(driver, tmp_path):
    driver.others[0].put_evaluation(driver.publish_version(), accuracy=0.8)
    driver.commit_round()
    assert driver.list_accuracies() == [0.9, 0.8, None, None]
    write_model(create_small_weights(), tmp_path / "new.safetensors")
    run_command(driver.cluster.admin_kit, "model", "replace", tmp_path / "new.safetensors")
    members = run_command(driver.cluster.admin_kit, "member", "list", "--json")
    assert "0.8" not in json.dumps([m["last_known_accuracy"] for m in json.loads(members)])


def test_member_with_rows_of_one_class_can_be_behind(driver):
    model = driver.publish_version()
    for member, count in zip(driver.others, (95, 95, 20), strict=True):
        matrix = [[count, 100 - count], [0, 0]]
        member.put_evaluation(model, accuracy=count / 100, confusion_matrix=matrix)
    assert driver.commit_round()["behind_member_ids"] == [driver.others[-1].member_id]


def test_member_that_is_added_again_has_its_last_known_scores_in_a_revision(driver):
    kit, member_id = driver.cluster.admin_kit, driver.others[0].member_id
    driver.others[0].put_evaluation(driver.model, accuracy=0.4)
    run_command(kit, "member", "revoke", member_id)
    model = driver.publish_version()
    driver.commit_round()
    run_command(kit, "member", "add", member_id)
    RawApi(driver.cluster.member_kits[member_id]).put_evaluation(model, accuracy=None)
    entry = driver.admin.get_json("/v1/reports/1")["members"][member_id]
    assert entry.get("last_known_accuracy") == 0.4
    driver.publish_version()
    assert driver.commit_round()["members"][member_id]["last_known_accuracy"] == 0.4


def test_member_that_is_added_again_is_not_also_counted_as_revoked(driver):
    kit, member_id = driver.cluster.admin_kit, driver.others[0].member_id
    run_command(kit, "member", "revoke", member_id)
    model = driver.publish_version()
    assert driver.commit_round()["revoked_member_count"] == 1
    run_command(kit, "member", "add", member_id)
    RawApi(driver.cluster.member_kits[member_id]).put_evaluation(model)
    report = wait_until(lambda: driver.admin.get_json("/v1/reports/1"))
    assert (report["member_count"], report["revoked_member_count"]) == (4, 0)


@pytest.mark.parametrize("seed", range(2))
def test_reports_and_the_member_list_equal_a_naive_reference(driver, seed):
    generator, lineage, sent = random.Random(seed), [driver.model], {}
    kinds = [{"loss": None, "accuracy": None}, {"accuracy": None}, {}, {}]

    def find_scores(member):
        """Return the member's last accuracy, and its value in `all_members`."""
        known = [sent[key] for model in lineage if (key := (member, model.version)) in sent]
        accuracy = next((e["accuracy"] for e in reversed(known) if e["accuracy"]), None)
        return accuracy, 0 if known and known[-1]["loss"] is None else accuracy

    for _ in range(28):
        if len(lineage) > 2 and generator.random() < 0.2:
            del lineage[generator.randrange(1, len(lineage)) :]
            lineage.append(driver.publish_version(lineage[-1].version))
        else:
            lineage.append(driver.publish_version())
        for member in driver.others:
            model = generator.choice([lineage[-1], generator.choice(lineage[-4:])])
            if (member, model.version) not in sent and generator.random() < 0.6:
                fields = {"loss": 0.5, "accuracy": generator.randint(1, 99) / 100}
                # One failure is never enough for a restore by the regression guard.
                fields |= generator.choice(kinds[member is not driver.others[0] :])
                sent[member, model.version] = fields
                assert member.put_evaluation(model, **fields).status == 204
        report = driver.commit_round()
        if (restored := report["restored_version"]) is not None:
            lineage[:-1] = [model for model in lineage[:-1] if model.version <= restored]
        accuracies, values = zip(*map(find_scores, driver.others), strict=True)
        values = [0.9, *(value for value in values if value is not None)]
        assert get_figures(report) == (len(values), min(values))
        assert report["headline"]["all_members"]["mean"] == pytest.approx(fmean(values))
        assert driver.list_accuracies() == [0.9, *accuracies]


def test_discarded_version_is_not_the_best_during_the_commit_of_a_rollback(driver):
    def list_best_versions(_):
        versions = driver.admin.get_json("/v1/admin/versions")["versions"]
        return [entry["version"] for entry in versions if entry["is_best"]]

    kept = driver.publish_version()
    driver.others[0].put_evaluation(kept, accuracy=0.5)
    driver.commit_round()
    with ThreadPoolExecutor(4) as executor:
        for _ in range(8):
            driver.others[0].put_evaluation(discarded := driver.publish_version(), accuracy=0.99)
            driver.commit_round()
            kept = driver.publish_version(restore_version=kept.version)
            lists = executor.map(list_best_versions, range(32))
            driver.commit_round()
            assert [discarded.version] not in list(lists)
