"""Evaluations that are failed, partial or empty, from the member loop to the report."""

import math
from dataclasses import dataclass

import numpy as np
import pytest
from support.cluster import start_cluster, wait_until
from support.commands import run_command
from support.members import perturb_weights

from layerfair import Client, Evaluation
from layerfair.client.member import LocalModel, iterate_versions

EVALUATIONS = {
    "member-001": Evaluation(0.5, 0.8, 100, metrics={"auc": np.float32(0.75), "f1": math.nan}),
    "member-002": Evaluation(-0.05, 0.6, 100, uses_local_tensors=True),
    "member-003": Evaluation(loss=2.0, sample_count=100),
    "member-004": Evaluation(0.0, 0.0, 0),
    "member-005": Evaluation(math.nan, math.nan, 0),
    "member-006": Evaluation(math.nan, 0.99, 100),
    "member-007": Evaluation(math.inf, math.nan, 100),
}
FAILING_IDS = ("member-006", "member-007")


@dataclass
class ScriptedModel(LocalModel):
    evaluation: Evaluation
    weights: dict | None = None

    def load_weights(self, model):
        self.weights = perturb_weights(model)
        return model

    def evaluate_weights(self):
        return self.evaluation

    def get_weights(self):
        return self.weights


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Every member's loop has run on versions 0 and 1."""
    count = len(EVALUATIONS)
    settings = {"round_seconds": 0.01, "evaluation_timeout": 0, "min_updates": count}
    with start_cluster(tmp_path_factory.mktemp("kinds"), member_count=count, **settings) as cluster:
        with Client(cluster.member_kits["member-001"]) as client:
            for version in (0, 1):
                for member_id, evaluation in EVALUATIONS.items():
                    kit, model = cluster.member_kits[member_id], ScriptedModel(evaluation)
                    trained_versions = list(iterate_versions(kit, model, once=True))
                    assert trained_versions == ([] if member_id in FAILING_IDS else [version])
                published = client.fetch_model(after_version=version, timeout=60)
            client.submit_evaluation(published, EVALUATIONS["member-003"])
        yield cluster


def get_report(cluster, round_number):
    with Client(cluster.admin_kit) as client:
        return wait_until(lambda: client.get_report(round_number))


def test_every_member_takes_part_whatever_it_could_measure(cluster):
    assert [update["member_id"] for update in get_report(cluster, 1)["updates"]] == [*EVALUATIONS]


def test_only_measured_values_enter_the_scores(cluster):
    report = get_report(cluster, 1)
    assert [(entry["state"], entry["accuracy"]) for entry in report["members"].values()] == [
        *[("evaluated", 0.8), ("evaluated", 0.6), ("evaluated", None)],
        *[("no_rows", None)] * 2,
        *[("failed", None)] * 2,
    ]
    assert (report["mean_accuracy"], report["worst_decile_accuracy"]) == (0.7, 0.6)
    assert report["failed_evaluation_count"] == 2
    assert get_report(cluster, 2)["evaluations"].keys().isdisjoint({"member-004", "member-005"})


def test_version_list_counts_the_failures_beside_the_scores(cluster):
    get_report(cluster, 1)
    header, _, row, *_ = run_command(cluster.admin_kit, "model", "list").splitlines()
    assert "Evaluated" in header
    assert "7, 2 failed" in row


def test_report_holds_negative_losses_named_scores_and_local_tensors(cluster):
    members = get_report(cluster, 1)["members"]
    assert members["member-001"]["metrics"] == {"auc": 0.75}
    assert members["member-002"]["loss"] == -0.05
    assert members["member-002"]["uses_local_tensors"]


def test_round_without_any_accuracy_has_the_fairness_score_of_its_losses(cluster):
    report = get_report(cluster, 2)
    assert report["mean_accuracy"] is None
    assert (report["fairness_metric"], report["fairness_score"]) == ("loss", 1)


def test_sample_count_is_required():
    with pytest.raises(TypeError, match="sample_count"):
        Evaluation(0.5, 0.8)
