"""What a member can read about the other members."""

import csv
import io
import re

import pytest
from support.cluster import start_cluster
from support.commands import run_command
from support.raw_api import RawApi, connect_members

from layerfair.server.api.openapi_operations import OPERATIONS

EVALUATIONS = [
    {"loss": 0.25, "accuracy": 0.75, "sample_count": 40, "metrics": {"auc": 0.5}},
    {
        "loss": 0.314159,
        "accuracy": 0.9,
        "sample_count": 7_654_321,
        "confusion_matrix": [[7_000_000, 650_000], [1111, 3210]],
        "metrics": {"auc": 0.8642, "competitor_kpi": 3},
    },
    {
        "loss": 0.5,
        "accuracy": 0.5,
        "sample_count": 40,
        "confusion_matrix": [[20, 10], [10, 0]],
        "metrics": {"auc": 0.9},
    },
]
SECRETS = ("member-002", "member-003", "member-004", "competitor", "0.314159", "0.8642")
SECRETS += (":7654321", ",7654321", str(3210 / 4321))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Round 1 has every kind of entry, and in round 2 the other members are absent."""
    settings = {"round_seconds": 0.01, "evaluation_timeout": 0, "min_updates": 3}
    with start_cluster(tmp_path_factory.mktemp("names"), member_count=4, **settings) as cluster:
        *members, revoked = connect_members(cluster)
        model = revoked.fetch_model()
        revoked.put_update("competitor-update", model)
        run_command(cluster.admin_kit, "member", "revoke", revoked.member_id)
        for member, evaluation in zip(members, EVALUATIONS, strict=True):
            update_id = "own" if member is members[0] else "competitor-update"
            assert member.put_update(update_id, model, **evaluation).status == 200
        model = members[0].fetch_model(0)
        for member, evaluation in zip(members, EVALUATIONS, strict=True):
            member.put_evaluation(model, **evaluation)
        run_command(cluster.admin_kit, "model", "rollback", 1)
        members[0].put_evaluation(members[0].fetch_model(1), **EVALUATIONS[0])
        members[0].wait_for_report(2)
        yield cluster


def read_everything(api):
    """Return the text of every response that `api` gets from a GET route, errors included."""
    routes = [operation.route for operation in OPERATIONS if operation.route.startswith("GET")]
    paths = [re.sub("{.*?}", "1", route.split()[1]) for route in routes]
    paths += [
        f"/v1/reports/{target}format={output_format}"
        for target in ("1?", "1?revision=1&", "1?revision=2&", "1?revision=9&", "latest?")
        for output_format in ("json", "csv", "csv-text-ids")
    ]
    return b"\n".join(api.request("GET", path).body for path in paths).decode(errors="replace")


def test_no_route_shows_a_member_another_members_id_or_figures(cluster):
    whole_text = read_everything(RawApi(cluster.admin_kit))
    assert [secret for secret in SECRETS if secret not in whole_text] == []
    kit = cluster.member_kits["member-001"]
    text = read_everything(RawApi(kit)) + run_command(kit, "report", 1, "--all")
    assert [secret for secret in SECRETS if secret in text] == []


def test_member_gets_its_own_entries_and_can_recompute_the_fairness_score(cluster):
    whole = RawApi(cluster.admin_kit).get_json("/v1/reports/1")
    for member in connect_members(cluster)[:3]:
        report, member_id = member.get_json("/v1/reports/1"), member.member_id
        assert report["members"] == {member_id: whole["members"][member_id]}
        assert report["evaluations"] == {member_id: whole["evaluations"][member_id]}
        assert [update["member_id"] for update in report["updates"]] == [member_id]
        assert report["other_accuracies"] == sorted(report["other_accuracies"])
        scores = {key: entry["metrics"]["auc"] for key, entry in whole["members"].items()}
        values = [scores.pop(member_id), *report["other_scores"]]
        assert values[1:] == sorted(round(score, 3) for score in scores.values())
        jain_index = sum(values) ** 2 / (3 * sum(value**2 for value in values))
        assert report["fairness_score"] == pytest.approx(jain_index)
        if member_id == "member-002":  # Only its own score needs rounding.
            assert report["fairness_score"] == whole["fairness_score"]
        headline = dict(whole["headline"]["all_members"])
        del headline["largest_members"]
        assert report["headline"]["all_members"].pop("largest_members") is None
        headline["gap_points"] = 100 * (headline["mean"] - headline["worst_decile"])
        assert report["headline"]["all_members"] == pytest.approx(headline, rel=0.002)


def test_csv_has_only_the_accuracy_of_other_members(cluster):
    body = connect_members(cluster)[0].request("GET", "/v1/reports/1?format=csv").body
    own, *others = csv.DictReader(io.StringIO(body.decode("utf-8-sig")))
    assert (own["member_id"], own["metric:auc"]) == ("member-001", "0.5")
    assert [[*filter(None, row.values())] for row in others] == [
        ["1", accuracy, "evaluated"] for accuracy in ("0.5", "0.9")
    ]


def test_visibility_changes_while_running_and_covers_earlier_rounds(cluster):
    member, admin = connect_members(cluster)[0], RawApi(cluster.admin_kit)
    anonymous = member.get_json("/v1/reports/1")
    run_command(cluster.admin_kit, "cluster", "set", "report_visibility=named")
    named = member.get_json("/v1/reports/1")
    run_command(cluster.admin_kit, "cluster", "set", "report_visibility=anonymous")
    assert named == admin.get_json("/v1/reports/1")
    assert member.get_json("/v1/reports/1") == anonymous != named
