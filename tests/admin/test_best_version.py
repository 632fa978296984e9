"""The best version is listed and can be exported."""

import hashlib
from dataclasses import replace
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from support.alliance import commit_next_version, create_alliance, create_evaluation
from support.cluster import wait_until
from support.commands import read_json, run_command

from layerfair._support.serialization import encode_json
from layerfair.archive.lookup import RoundLookup
from layerfair.metadata import Transaction
from layerfair.rounds import keys
from layerfair.rounds.ranking import find_best_version, has_better_scores
from layerfair.rounds.records import (
    Commitment,
    CommittedRound,
    Publication,
    RoundRecord,
    StoredEvaluation,
)
from layerfair.rounds.reports import build_round_table, summarize_round
from layerfair.server.api.best_version import read_best_version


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
        assert row.split()[-6:] == ["yes", "8", "87.5%", "87.5%", "0.0", "0.8750"]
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


def test_one_positive_row_does_not_decide_the_best_version(tmp_path):
    with create_alliance(tmp_path) as cluster:
        *large_ids, small_id = cluster.member_kits
        for large_recall, small_recall in [(0.8, 0), (0.72, 1)]:
            large = dict.fromkeys(large_ids, create_evaluation(100_000, 0.9, large_recall, 0.95))
            small = {small_id: create_evaluation(100, 0.9, small_recall, 0.95)}
            latest = commit_next_version(cluster, large | small)
        versions = read_json(cluster.admin_kit, "model", "list")
    (best_version,) = (entry["version"] for entry in versions if entry["is_best"])
    assert best_version == latest.version - 1


def create_round(version, results, restored_version=None):
    """`results` has each member's (loss, accuracy), and its row count if that is not 10,000."""
    evaluations = tuple(
        StoredEvaluation(str(index), version, *(*result, 10_000)[:3])
        for index, result in enumerate(results)
    )
    publication = Publication("digest", 0, (), {}, (), 1, (), restored_version, None, {})
    commitment = Commitment(0, len(results), {})
    record = RoundRecord(version, 0, 0, "projected", {}, None, (), publication, commitment)
    return CommittedRound(record, evaluations)


def rank_rounds(*rounds, primary_metric="auc", **last_summary_fields):
    summaries = [summarize_round(committed) for committed in rounds]
    summaries[-1] |= last_summary_fields
    tables = {committed.record.number: build_round_table(committed) for committed in rounds}
    return find_best_version(summaries, tables, primary_metric)


@pytest.mark.parametrize("metric", ["auc", "average_precision", "balanced_accuracy"])
@pytest.mark.parametrize("other_positive_count", [10, 1000])
@pytest.mark.parametrize(("positive_count", "expected"), [(1, 1), (10, 2), (1000, 2)])
def test_one_member_decides_only_beyond_its_sampling_error(
    metric, other_positive_count, positive_count, expected
):
    def create_fraud_round(version, score, other_score):
        members = [(score, positive_count), *[(other_score, other_positive_count)] * 9]
        evaluations = tuple(
            StoredEvaluation(
                str(index),
                version,
                1,
                0.9,
                100 * count,
                metrics={metric: value},
                balanced_sample_count=4 * count,
            )
            for index, (value, count) in enumerate(members)
        )
        return replace(create_round(version, [(1, 0.9)] * 10), evaluations=evaluations)

    rounds = [create_fraud_round(1, 0.45, 0.85), create_fraud_round(2, 0.95, 0.81)]
    if metric != "balanced_accuracy":  # One positive row can move these from 0 to 1.
        rounds = [create_fraud_round(1, 0.02, 0.85), create_fraud_round(2, 1.0, 0.81)]
    assert rank_rounds(*rounds, primary_metric=metric) == expected
    first, second = map(build_round_table, rounds)
    assert has_better_scores(second, first, metric) == (expected == 2)
    assert has_better_scores(first, second, metric) == (expected == 1)


@pytest.mark.parametrize(("row_count", "accuracy"), [(20, 0.53), (2, 0.0)])
def test_many_members_with_few_rows_decide_the_best_version(row_count, accuracy):
    first = create_round(1, [(1, 0.73)] * 32 + [(1, 0.73, row_count)] * 8)
    second = create_round(2, [(1, 0.77)] * 32 + [(1, accuracy, row_count)] * 8)
    assert rank_rounds(first, second) == 1


@pytest.mark.parametrize(
    ("first", "second", "expected"),
    [
        pytest.param([(1, 0.8)] * 4, [(1, 0.7), *[(1, 1)] * 3], 1, id="worst before mean"),
        pytest.param([(1, 0.8)] * 4, [(1, 0.8)] * 4, 2, id="tie"),
        pytest.param([(1, 0.8)] * 4, [(2, 0.8)] * 4, 1, id="tie goes to the next metric"),
        pytest.param([(1, 0.99)], [(1, 0.8)] * 4, 2, id="few members"),
        pytest.param([(1, 0.8)] * 4, [(None, None), *[(1, 0.9)] * 3], 1, id="failures"),
        pytest.param([(-2, None)] * 4, [(-1, None)] * 4, 1, id="loss only"),
        pytest.param([(1, 0, 1), (1, 0.8)], [(1, 1, 1), (1, 0.7)], 1, id="accuracy of one row"),
        pytest.param([(9, None, 1), (1, None)], [(3, None, 1), (2, None)], 1, id="loss of one row"),
        pytest.param([], [(None, None)], None, id="no scores"),
    ],
)
def test_ranking(first, second, expected):
    assert rank_rounds(create_round(1, first), create_round(2, second)) == expected


def test_ranking_builds_no_anonymous_scores():
    committed = create_round(1, [(1, 0.8)] * 3)
    with patch("layerfair.rounds.reports.publish_scores") as publish_scores:
        assert len(build_round_table(committed).rows) == 3
    publish_scores.assert_not_called()


def test_discarded_version_is_never_the_best():
    rounds = [
        create_round(1, [(1, 0.8)]),
        create_round(2, [(1, 0.9)]),
        create_round(3, [(1, 0.7)], restored_version=1),
    ]
    assert rank_rounds(*rounds) == 1


def test_version_of_a_replaced_model_is_never_the_best():
    rounds = [create_round(1, [(1, 0.9)]), create_round(2, [(1, 0.5)])]
    assert rank_rounds(*rounds, is_replacement=True) == 2


@pytest.mark.parametrize("best_version", [1, 10, 11, 20])
async def test_ranking_reads_the_metadata_of_several_rounds_at_once(store, best_version):
    rounds = [create_round(v, [(1, 0.9 if v == best_version else 0.5)] * 3) for v in range(1, 21)]
    for committed in rounds:
        number = committed.record.number
        puts = {
            keys.build_key(keys.EVALUATIONS, number, entry.member_id): encode_json(entry)
            for entry in committed.evaluations
        }
        puts[keys.build_key(keys.ROUNDS, number)] = encode_json(committed.record)
        await store.commit(Transaction(puts=puts))
    context = SimpleNamespace(metadata=store, lookup=RoundLookup(store, None))
    with patch.object(store, "read", wraps=store.read) as read:
        best = await read_best_version(context, list(map(summarize_round, rounds)), None)
    assert best.version == best_version
    assert read.call_count == 3  # The settings, and two batches of rounds.


@pytest.mark.parametrize(("positive_count", "expected"), [(1, 1), (70, 2)])
def test_one_fraud_row_does_not_decide_without_a_confusion_matrix(positive_count, expected):
    def create_auc_round(version, auc, other_auc):
        pair_count = positive_count * (340 - positive_count)
        members = [((round(auc * pair_count) | 1) / pair_count, 340), *[(other_auc, 10**5)] * 9]
        evaluations = tuple(
            StoredEvaluation(str(index), version, 1, 0.9, count, metrics={"auc": value})
            for index, (value, count) in enumerate(members)
        )
        return replace(create_round(version, [(1, 0.9)] * 10), evaluations=evaluations)

    assert rank_rounds(create_auc_round(1, 0.4, 0.85), create_auc_round(2, 0.95, 0.81)) == expected
