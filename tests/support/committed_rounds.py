"""Build the record of a committed round from accuracies or evaluations."""

from dataclasses import replace

from layerfair import Evaluation
from layerfair.rounds.evaluations import reduce_evaluation
from layerfair.rounds.last_known import merge_evaluations
from layerfair.rounds.records import (
    Commitment,
    CommittedRound,
    LastKnownScores,
    Publication,
    RoundRecord,
    StoredEvaluation,
    UpdateInput,
)


def create_round(accuracies, committed_count, number=5):
    evaluations = tuple(
        StoredEvaluation(f"m{index}", number, 0.5, accuracy, 10 * index + 1)
        for index, accuracy in enumerate(accuracies)
    )
    last_known = {
        entry.member_id: LastKnownScores(4, 0.123) for entry in evaluations[committed_count:]
    }
    updates = (UpdateInput("m0", "update", number - 1, 0.5, 1),)
    publication = Publication("digest", 2, updates, {}, (), 1, (), None, None, {})
    commitment = Commitment(3, committed_count, last_known | {"absent": None})
    record = RoundRecord(
        number, 0, 1, "projected", {}, None, (), publication, commitment, primary_metric="auc"
    )
    return CommittedRound(record, evaluations)


def create_fraud_evaluation(
    recall=0.0, specificity=1.0, positive_count=200, row_count=20_000, **metrics
):
    negative_count = row_count - positive_count
    negatives, positives = round(specificity * negative_count), round(recall * positive_count)
    matrix = [[negatives, negative_count - negatives], [positive_count - positives, positives]]
    return Evaluation(0.5, (negatives + positives) / row_count, row_count, matrix, metrics)


def store_evaluations(evaluations, version):
    """`evaluations[i]` is that of member "m{i}", or None if that member sent none."""
    return tuple(reduce_evaluation(f"m{i}", version, e) for i, e in enumerate(evaluations) if e)


def commit_evaluations(evaluations, earlier=(), primary_metric="auc", late_count=0):
    """Return round 5. `earlier` has the evaluations of version 4."""
    stored, record = store_evaluations(evaluations, 5), create_round([], 0).record
    last_known = merge_evaluations({}, store_evaluations(earlier, 4))
    commitment = Commitment(3, len(stored) - late_count, last_known, has_merged_scores=True)
    return CommittedRound(
        replace(record, commitment=commitment, primary_metric=primary_metric), stored
    )
