"""A challenger is compared with its champion on the same rows, and promoted."""

import json
from dataclasses import asdict

import numpy as np
import pytest
from support.cluster import start_cluster
from support.commands import read_json, run_command
from support.members import EVALUATION, PerturbedModel
from support.models import add_model, connect_to_model, create_weights

from layerfair import Client, Evaluation
from layerfair.admin.model_upload import upload_model
from layerfair.admin.promotion import find_objection
from layerfair.admin.session import open_session
from layerfair.client import (
    compare_challenger,
    export_release,
    fetch_attachments,
    get_requested_metric,
)
from layerfair.client.member import iterate_versions
from layerfair.protocol.attachments import CARD_NAME
from layerfair.rounds.comparisons import StoredComparison, summarize_comparisons
from layerfair.rounds.records import StoredEvaluation


def create_comparison(member_id, challenger, champion, losses=(0.5, 0.5)):
    pairs = zip(losses, (challenger, champion), strict=True)
    return StoredComparison(("a", "b"), *(StoredEvaluation(member_id, 0, *p, 100) for p in pairs))


def test_worst_members_are_selected_by_both_scores():
    # Selecting by the champion's score alone would choose the two that gain from noise.
    scores = [(0.9, 0.3), (0.9, 0.3), (0.4, 0.5), (0.3, 0.6), *[(0.9, 0.8)] * 16]
    comparisons = [create_comparison(str(index), *pair) for index, pair in enumerate(scores)]
    comparisons.append(create_comparison("failed", None, 0.1, (None, 0.5)))
    result = summarize_comparisons(comparisons, "balanced_accuracy")
    assert (result.metric, result.challenger_failure_count) == ("accuracy", 1)
    assert list(vars(result.worst_decile).values()) == pytest.approx([2, 0.35, 0.55, -0.2, 0.1])
    assert (result.all_members.member_count, result.all_members.gain) == (20, pytest.approx(0.12))


def test_lower_loss_is_a_gain():
    result = summarize_comparisons([create_comparison("a", None, None, (0.25, 1.0))], "accuracy")
    assert result.metric == "loss"
    assert list(vars(result.worst_decile).values()) == [1, 0.25, 1.0, 0.75, None]


@pytest.mark.parametrize(("fallen_count", "is_harmed"), [(0, False), (2, True)])
def test_clear_falls_of_members_above_the_worst_tenth_prevent_a_promotion(fallen_count, is_harmed):
    scores = [(0.52, 0.5)] * 6 + [(0.6, 0.95)] * fallen_count + [(0.92, 0.9)] * 12
    comparisons = [create_comparison(str(index), *pair) for index, pair in enumerate(scores)]
    result = summarize_comparisons(comparisons, "accuracy")
    counts = dict.fromkeys(("compared_member_count", "eligible_member_count"), len(scores))
    objection = find_objection({**counts, "result": asdict(result)})
    assert result.worst_decile.gain > 0
    assert ("clearly worse" in (objection or "")) == is_harmed


def test_member_with_one_row_does_not_decide_the_worst_tenth():
    comparisons = [create_comparison(str(index), 0.85, 0.8) for index in range(9)]
    evaluations = (StoredEvaluation("tiny", 0, 0.5, accuracy, 1) for accuracy in (0, 1))
    comparisons.append(StoredComparison(("a", "b"), *evaluations))
    result = summarize_comparisons(comparisons, "accuracy")
    assert (result.worst_decile.gain, result.harm) == (pytest.approx(0.05), None)


def attach_file(cluster, model_name, name, content):
    (path := cluster.directory / name).write_bytes(content)
    run_command(cluster.admin_kit, "attachment", "add", path, "--model", model_name)


@pytest.fixture
def cluster(tmp_path):
    with start_cluster(tmp_path, round_seconds=0.1, release_approval="manual") as cluster:
        attach_file(cluster, "default", "old.json", b"1")
        run_command(cluster.admin_kit, "model", "release", 0)
        yield cluster


def test_challenger_with_other_tensors_is_compared_and_promoted(cluster):
    admin, (weak, strong, _) = cluster.admin_kit, cluster.member_kits.values()
    add_model(cluster, "wide", "--challenges", "default", "--set", "priority_exponent=3")
    attach_file(cluster, "wide", "new.json", b"2")

    def compare_scores(kit, challenger_accuracy, champion_accuracy):
        def evaluate_release(model_name, release):
            assert ("encoder.weight" in release.weights) == (model_name == "wide")
            accuracy = challenger_accuracy if model_name == "wide" else champion_accuracy
            return Evaluation(0.5, accuracy, 100)

        return compare_challenger(kit, "wide", evaluate_release)

    assert not compare_scores(weak, 0.4, 0.6)
    run_command(admin, "model", "release", 0, "--model", "wide")
    assert "no member has scored" in run_command(
        admin, "models", "promote", "wide", expected_code=1
    )
    assert compare_scores(weak, 0.4, 0.6)
    assert compare_scores(strong, 1.0, 0.7)
    assert not compare_scores(weak, 0.9, 0.6)
    result = read_json(admin, "models", "compare", "wide")["result"]
    assert result["worst_decile"]["gain"] == pytest.approx(-0.2)
    assert result["all_members"]["gain"] == pytest.approx(0.05)
    error = run_command(admin, "models", "promote", "wide", expected_code=1)
    assert "worse by 0.2 for the worst 10%" in error

    trained = connect_to_model(cluster, "wide")[0].complete_round()
    run_command(admin, "model", "release", 1, "--model", "wide")
    assert read_json(admin, "models", "compare", "wide")["compared_member_count"] == 0
    assert compare_scores(weak, 0.7, 0.6)
    assert compare_scores(strong, 0.1, 0.2)
    run_command(admin, "member", "revoke", "member-002")
    assert "priority_exponent=3" in run_command(admin, "models", "promote", "wide")
    with Client(weak) as client:
        assert fetch_attachments(weak, client.fetch_release().version) == {"new.json": b"2"}
        assert fetch_attachments(weak, 0) == {"old.json": b"1"}
        for weights in (client.fetch_release().weights, client.fetch_model().weights):
            assert weights.keys() == create_weights().keys()
            assert all(np.array_equal(weights[name], trained.weights[name]) for name in weights)


def test_promotion_needs_scores_of_a_quarter_of_the_champions_members(tmp_path):
    with start_cluster(tmp_path, member_count=8, release_approval="manual") as cluster:
        admin, (first_id, second_id, *_) = cluster.admin_kit, cluster.member_kits
        run_command(admin, "model", "release", 0)
        members = ["--member", first_id, "--member", second_id]
        add_model(cluster, "pilot", "--challenges", "default", *members)
        run_command(admin, "model", "release", 0, "--model", "pilot")
        kits = cluster.member_kits
        assert compare_challenger(kits[first_id], "pilot", lambda *_: Evaluation(0.5, 0.8, 100))
        assert compare_challenger(kits[second_id], "pilot", lambda *_: Evaluation(None, None, 0))
        assert "only 1 of 8" in run_command(admin, "models", "promote", "pilot", expected_code=1)


@pytest.mark.parametrize(
    ("round_count", "earlier_accuracy", "expected_code"),
    [(1, None, 1), (4, None, 0), (4, 0.5, 0), (4, 0.9, 1)],
)
def test_recent_falls_of_members_that_have_not_compared_again_prevent_a_promotion(
    tmp_path, round_count, earlier_accuracy, expected_code
):
    """Old falls do too, if the member that has compared again had none at that time."""
    options = {"round_seconds": 0.1, "release_approval": "manual", "release_interval": 1}
    with start_cluster(tmp_path, **options) as cluster:
        admin, (first_kit, *fallen_kits) = cluster.admin_kit, cluster.member_kits.values()
        run_command(admin, "model", "release", 0)
        add_model(cluster, "wide", "--challenges", "default")
        run_command(admin, "model", "release", 0, "--model", "wide")

        def compare_accuracy(kit, accuracy):
            scores = {"wide": accuracy, "default": 0.8}
            assert compare_challenger(kit, "wide", lambda n, _: Evaluation(0.5, scores[n], 1000))

        if earlier_accuracy:
            compare_accuracy(first_kit, earlier_accuracy)
        for kit in fallen_kits:
            compare_accuracy(kit, 0.5)
        member = connect_to_model(cluster, "wide")[0]
        for _ in range(round_count):
            member.complete_round()
        run_command(admin, "model", "release", round_count, "--model", "wide")
        compare_accuracy(first_kit, 0.9)
        output = run_command(admin, "models", "promote", "wide", expected_code=expected_code)
        assert ("2 members that have not compared again" in output) == bool(expected_code)
        if expected_code:
            compare_accuracy(fallen_kits[0], 0.9)
            run_command(admin, "models", "promote", "wide")


@pytest.mark.parametrize("round_count", [1, 4])
def test_promotion_lists_a_member_that_has_not_compared_since_its_fall(tmp_path, round_count):
    options = {"round_seconds": 0.1, "release_approval": "manual", "release_interval": 1}
    with start_cluster(tmp_path, member_count=4, **options) as cluster:
        admin, (_, fallen_id, _, revoked_id) = cluster.admin_kit, cluster.member_kits
        first_kit, fallen_kit, recovered_kit, revoked_kit = cluster.member_kits.values()
        run_command(admin, "model", "release", 0)
        add_model(cluster, "wide", "--challenges", "default")
        run_command(admin, "model", "release", 0, "--model", "wide")

        def compare_accuracy(kit, accuracy):
            scores = {"wide": accuracy, "default": 0.8}
            assert compare_challenger(kit, "wide", lambda n, _: Evaluation(0.5, scores[n], 1000))

        for kit in (fallen_kit, recovered_kit, revoked_kit):
            compare_accuracy(kit, 0.5)
        run_command(admin, "member", "revoke", revoked_id)
        member = connect_to_model(cluster, "wide")[0]
        for _ in range(round_count):
            member.complete_round()
        run_command(admin, "model", "release", round_count, "--model", "wide")
        for kit in (first_kit, recovered_kit):
            compare_accuracy(kit, 0.9)
        assert read_json(admin, "models", "compare", "wide")["harmed_member_ids"] == [fallen_id]
        run_command(admin, "models", "promote", "wide")
        assert read_json(admin, "report", "--release")["harmed_member_ids"] == [fallen_id]


def test_members_compare_again_in_a_new_primary_metric(cluster):
    admin, kit = cluster.admin_kit, cluster.member_kits["member-001"]
    add_model(cluster, "wide", "--challenges", "default")
    run_command(admin, "model", "release", 0, "--model", "wide")

    def evaluate_release(model_name, _):
        auc, recall = (0.91, 0.3) if model_name == "wide" else (0.9, 0.6)
        return Evaluation(0.5, 0.9, 1000, metrics={get_requested_metric(): recall, "auc": auc})

    assert compare_challenger(kit, "wide", evaluate_release)
    run_command(admin, "cluster", "set", "primary_metric=recall_at_alert_rate")
    assert "no member has" in run_command(admin, "models", "promote", "wide", expected_code=1)
    assert [compare_challenger(kit, "wide", evaluate_release) for _ in range(2)] == [True, False]
    assert "worse by 0.3" in run_command(admin, "models", "promote", "wide", expected_code=1)
    run_command(admin, "cluster", "set", "primary_metric=auc")
    assert not compare_challenger(kit, "wide", evaluate_release)


def test_promotion_does_not_say_that_a_retired_challenger_trains(cluster):
    admin = cluster.admin_kit
    add_model(cluster, "wide", "--challenges", "default")
    run_command(admin, "model", "release", 0, "--model", "wide")
    assert "wide trains until" in run_command(admin, "models", "promote", "wide", "--force")
    run_command(admin, "models", "retire", "wide")
    assert "wide trains until" not in run_command(admin, "models", "promote", "wide", "--force")


def test_refused_promotion_leaves_the_champions_attachments(cluster):
    admin, member = cluster.admin_kit, connect_to_model(cluster, "default")[0]
    add_model(cluster, "wide", "--challenges", "default")
    attach_file(cluster, "wide", "new.json", b"2")
    run_command(admin, "model", "release", 0, "--model", "wide")
    # This replacement stays pending, because nobody evaluates version 1.
    run_command(admin, "cluster", "set", "evaluation_timeout=600")
    base = member.fetch_model()
    assert member.put_update("first", base, base.create_delta(1)).status == 200
    member.fetch_model(base.version)
    with open_session(admin, 60) as session:
        upload_model(session, cluster.directory / "wide.safetensors", {})

    error = run_command(admin, "models", "promote", "wide", "--force", expected_code=1)
    assert "is about to replace the model" in error
    assert fetch_attachments(admin) == {"old.json": b"1"}


def test_promotion_names_a_member_for_which_the_challenger_is_clearly_worse(cluster):
    admin = cluster.admin_kit
    add_model(cluster, "wide", "--challenges", "default")
    run_command(admin, "model", "release", 0, "--model", "wide")
    accuracies = [(0.8, 0.95), (0.7, 0.5), (0.7, 0.5)]
    for kit, pair in zip(cluster.member_kits.values(), accuracies, strict=True):
        assert compare_challenger(
            kit, "wide", lambda name, _, pair=pair: Evaluation(0.5, pair[name == "default"], 10_000)
        )
    assert "clearly worse for member-001" in run_command(admin, "models", "promote", "wide")
    assert read_json(admin, "report", "--release")["harmed_member_ids"] == ["member-001"]
    assert "member-001" not in json.dumps(read_json(admin, "audit")[-1])


def test_model_card_and_audit_log_name_a_promotion_and_its_scores(cluster, tmp_path):
    admin, kit = cluster.admin_kit, cluster.member_kits["member-001"]
    add_model(cluster, "wide", "--challenges", "default")
    run_command(admin, "model", "release", 0, "--model", "wide")
    accuracies = {"wide": 0.8125, "default": 0.5625}
    assert compare_challenger(kit, "wide", lambda name, _: Evaluation(0.5, accuracies[name], 100))
    comparison = read_json(admin, "models", "compare", "wide")
    run_command(admin, "models", "promote", "wide")

    entry = read_json(admin, "audit")[-1]
    assert entry["details"]["promotion"] == {"challenger_name": "wide", "comparison": comparison}
    cards = []
    for exporter in (admin, kit):
        export_release(exporter, directory := tmp_path / f"export-{exporter.name}")
        cards.append((directory / CARD_NAME).read_text())
        assert "promoted release 1 of model wide, after 1 of 3 members" in cards[-1]
    assert "accuracy 0.8125 against 0.5625 for the worst 10%" in cards[0]
    assert "0.8125" not in cards[1]  # Other members must not learn one member's score.


class VersionScores(PerturbedModel):
    def evaluate_weights(self):
        return Evaluation(0.5, 0.75 if self.model.version else 0.5, 100)


@pytest.mark.parametrize("reported_loss", [0.5, 0.25])
def test_member_loop_compares_a_challenger_with_the_same_tensors(cluster, reported_loss):
    """Without programs, the loop must reproduce the member's loss of the champion."""
    admin = cluster.admin_kit
    with Client(cluster.member_kits["member-001"]) as client:
        client.submit_evaluation(client.fetch_model(), Evaluation(reported_loss, 0.5, 100))
    run_command(admin, "model", "release", 0)
    run_command(admin, "models", "add", "copy", "--from", "default", "--challenges", "default")
    connect_to_model(cluster, "copy")[1].complete_round()
    run_command(admin, "model", "release", 1, "--model", "copy")
    kit = cluster.member_kits["member-001"]
    assert fetch_attachments(kit, model_name="copy") == {"old.json": b"1"}
    assert list(iterate_versions(kit, VersionScores(), model_name="copy", once=True)) == [1]
    result = read_json(admin, "models", "compare", "copy")["result"]
    scores = result and (result["worst_decile"]["challenger"], result["worst_decile"]["champion"])
    assert scores == ((0.75, 0.5) if reported_loss == 0.5 else None)


@pytest.mark.parametrize("is_released", [True, False])
def test_member_loop_does_not_compare_releases_with_other_attachments(cluster, caplog, is_released):
    """The loop's rows are prepared with the challenger's latest attachments."""
    admin, kit = cluster.admin_kit, cluster.member_kits["member-001"]
    run_command(admin, "models", "add", "copy", "--from", "default", "--challenges", "default")
    if is_released:
        attach_file(cluster, "copy", "old.json", b"2")
    connect_to_model(cluster, "copy")[1].complete_round()
    run_command(admin, "model", "release", 1, "--model", "copy")
    if not is_released:
        attach_file(cluster, "copy", "old.json", b"2")
    assert fetch_attachments(kit, 1, model_name="copy") == {
        "old.json": b"2" if is_released else b"1"
    }

    assert list(iterate_versions(kit, VersionScores(), model_name="copy", once=True)) == [1]
    assert read_json(admin, "models", "compare", "copy")["compared_member_count"] == 0
    assert "attachments differ in old.json; call compare_challenger" in caplog.text


def test_comparison_needs_the_current_releases_and_equal_rows(cluster):
    add_model(cluster, "wide", "--challenges", "default")
    run_command(cluster.admin_kit, "model", "release", 0, "--model", "wide")
    member, default = (connect_to_model(cluster, name)[0] for name in ("wide", "default"))
    challenger, champion = member.fetch_model(), default.fetch_model()

    def put_comparison(api, first, second):
        body = json.dumps({"challenger": first, "champion": second}).encode()
        return api.request("PUT", "/v1/comparison", body)

    first, second = challenger.create_evaluation(), champion.create_evaluation()
    assert put_comparison(member, second, first).problem == (410, "evaluation_window_closed")
    fewer = champion.create_evaluation(sample_count=EVALUATION.sample_count - 1)
    assert put_comparison(member, first, fewer).problem == (422, "invalid_update")
    assert put_comparison(default, first, second).problem == (404, "not_found")
    assert member.request("GET", "/v1/admin/comparison").problem == (403, "forbidden")
    assert put_comparison(member, first, second).status == 204
