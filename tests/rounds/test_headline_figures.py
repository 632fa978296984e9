"""Headline figures do not improve when the worst members leave, or when a model flags nothing."""

import pytest
from prometheus_client.parser import text_string_to_metric_families
from support.alliance import create_alliance
from support.commands import run_command
from support.raw_api import RawApi


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with create_alliance(tmp_path_factory.mktemp("alliance")) as cluster:
        yield cluster


def test_model_that_flags_nothing_has_the_lowest_headline(cluster):
    first, second, _ = RawApi(cluster.admin_kit).get_json("/v1/report-summaries")["summaries"]
    assert first["mean_accuracy"] > second["mean_accuracy"]
    assert first["headline"]["metric"] == "auc"
    assert first["headline"]["all_members"]["mean"] == 0.5
    assert second["headline"]["all_members"]["mean"] == pytest.approx((6 * 0.95 + 2 * 0.6) / 8)


def test_every_figure_stays_the_same_when_the_worst_members_stop_evaluating(cluster):
    _, present, absent = RawApi(cluster.admin_kit).get_json("/v1/report-summaries")["summaries"]
    assert absent["headline"]["all_members"] == present["headline"]["all_members"]
    assert absent["headline"]["all_members"]["gap_points"] == pytest.approx(35)
    assert absent["headline"]["fairness_score"] == present["headline"]["fairness_score"]
    assert [*absent["scores"], *absent["metrics"]] == [
        *("accuracy", "balanced_accuracy", "recall", "precision", "auc")
    ]
    for field in ("scores", "metrics"):
        for name, score in absent[field].items():
            assert score["all_members"] == present[field][name]["all_members"]
            assert score["evaluated"]["mean"] > score["all_members"]["mean"]
    assert absent["fairness_score"] == 1


def test_command_leads_with_the_figure_that_includes_absent_members(cluster):
    lines = run_command(cluster.admin_kit, "report").splitlines()
    assert lines[1] == "AUC of the worst 10%, absent members included: 60.0%"
    assert "35.0 points" in lines[2]
    assert lines[3].endswith("2 last known scores of earlier weights, the oldest of version 2")
    rows = {line.split()[0]: line.split()[1:] for line in lines if line}
    assert rows["Recall"] == ["20.0%", "72.5%", "90.0%", "70.0", "90.0%"]
    assert rows["auc"][0] == "0.6000"
    assert "absent, behind 60.0% at version 2" in " ".join(rows["Tromsø"])


def test_gauges_include_absent_members(cluster):
    text = RawApi(cluster.admin_kit).request("GET", "/metrics").body.decode()
    values = {
        (sample.name, *sorted(sample.labels.values())): sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
    }
    assert values["layerfair_headline_worst_decile",] == pytest.approx(0.6)
    assert values["layerfair_headline_metric", "auc"] == 1
    assert values["layerfair_headline_last_known_members",] == 2
    assert values["layerfair_headline_oldest_score_version",] == 2
    assert values["layerfair_headline_gap_points",] == pytest.approx(35)
    assert values["layerfair_score", "all", "recall", "worst_decile"] == 0.2
    assert values["layerfair_score", "evaluated", "recall", "worst_decile"] == 0.9
    assert values["layerfair_named_score", "all", "auc", "lowest_decile"] == 0.6
