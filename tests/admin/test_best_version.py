"""The best version is listed and can be exported."""

import hashlib

import pytest
from support.alliance import commit_next_version, create_alliance, create_evaluation
from support.cluster import wait_until
from support.commands import read_json, run_command
from support.known_issues import check_promise, mark_known_issue

from layerfair.rounds.ranking import find_best_version
from layerfair.rounds.records import (
    Commitment,
    CommittedRound,
    Publication,
    RoundRecord,
    StoredEvaluation,
)
from layerfair.rounds.reports import summarize_round


def test_best_recent_version_is_exported_without_a_release(tmp_path):
    with create_alliance(tmp_path) as cluster:
        kit, path = cluster.admin_kit, tmp_path / "best.safetensors"
        run_command(kit, "cluster", "set", "retained_versions=5")
        # The later versions have a higher accuracy, because they flag fewer rows.
        best, *_ = (
            commit_next_version(cluster, dict.fromkeys(cluster.member_kits, evaluation))
            for evaluation in (
                create_evaluation(2000, 0.8, 0.8, 0.875),
                *[create_evaluation(2000, 1, 0.1, 0.7)] * 4,
            )
        )
        # The regression guard also retains version 3, because the AUC has fallen since.
        wait_until(
            lambda: [v["version"] for v in read_json(kit, "model", "list")] == [3, 4, 5, 6, 7, 8]
        )
        header, _, row, *_ = run_command(kit, "model", "list").splitlines()
        assert header.endswith("Mean auc")
        assert row.split()[-6:] == ["yes", "8", "80.0%", "80.0%", "0.0", "0.8750"]
        run_command(kit, "model", "export", "--best", "-o", path)
        assert hashlib.sha256(path.read_bytes()).hexdigest() == best.digest
        assert "exclude" in run_command(kit, "model", "export", 4, "--best", expected_code=1)

        # Nobody evaluates the rollback, so no report says yet that it discards version 9.
        run_command(kit, "model", "pin", best.version)
        commit_next_version(
            cluster, dict.fromkeys(cluster.member_kits, create_evaluation(2000, 1, 1, 1))
        )
        run_command(kit, "model", "rollback", best.version)
        wait_until(lambda: read_json(kit, "status")["published_version"] == 10)
        assert [v["version"] for v in read_json(kit, "model", "list") if v["is_best"]] == [4]


@mark_known_issue("versions are ranked by their worst 10%, whatever those scores' sampling errors")
def test_one_positive_row_does_not_decide_the_best_version(tmp_path):
    with create_alliance(tmp_path) as cluster:
        *large_ids, small_id = cluster.member_kits
        for large_recall, small_recall in [(0.8, 0), (0.72, 1)]:
            large = dict.fromkeys(large_ids, create_evaluation(100_000, 0.9, large_recall, 0.95))
            small = {small_id: create_evaluation(100, 0.9, small_recall, 0.95)}
            latest = commit_next_version(cluster, large | small)
        versions = read_json(cluster.admin_kit, "model", "list")
    (best_version,) = (entry["version"] for entry in versions if entry["is_best"])
    check_promise(
        best_version != latest.version, "one row outweighs 8 points of recall at seven members"
    )


def summarize_version(version, results, restored_version=None):
    """`results` has each member's (loss, accuracy)."""
    evaluations = tuple(
        StoredEvaluation(str(index), version, *result, 100) for index, result in enumerate(results)
    )
    publication = Publication("digest", 0, (), {}, (), 1, (), restored_version, None, {})
    commitment = Commitment(0, len(results), {})
    record = RoundRecord(version, 0, 0, "projected", {}, None, (), publication, commitment)
    return summarize_round(CommittedRound(record, evaluations))


@pytest.mark.parametrize(
    ("first", "second", "expected"),
    [
        pytest.param([(1, 0.8)] * 4, [(1, 0.7), *[(1, 1)] * 3], 1, id="worst before mean"),
        pytest.param([(1, 0.8)] * 4, [(1, 0.8)] * 4, 2, id="tie"),
        pytest.param([(1, 0.99)], [(1, 0.8)] * 4, 2, id="few members"),
        pytest.param([(1, 0.8)] * 4, [(None, None), *[(1, 0.9)] * 3], 1, id="failures"),
        pytest.param([(-2, None)] * 4, [(-1, None)] * 4, 1, id="loss only"),
        pytest.param([], [(None, None)], None, id="no scores"),
    ],
)
def test_ranking(first, second, expected):
    summaries = [summarize_version(1, first), summarize_version(2, second)]
    assert find_best_version(summaries) == expected


def test_discarded_version_is_never_the_best():
    summaries = [
        summarize_version(1, [(1, 0.8)]),
        summarize_version(2, [(1, 0.9)]),
        summarize_version(3, [(1, 0.7)], restored_version=1),
    ]
    assert find_best_version(summaries) == 1


def test_version_of_a_replaced_model_is_never_the_best():
    replacement = summarize_version(2, [(1, 0.5)]) | {"is_replacement": True}
    assert find_best_version([summarize_version(1, [(1, 0.9)]), replacement]) == 2
