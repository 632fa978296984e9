"""Build the record of a committed round from accuracies."""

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
    record = RoundRecord(number, 0, 1, "projected", {}, None, (), publication, commitment)
    return CommittedRound(record, evaluations)
