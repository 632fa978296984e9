"""In a report without a primary metric, the headline has each member's newest accuracy."""

from itertools import permutations

import pytest

from layerfair.rounds.last_known import merge_evaluations
from layerfair.rounds.records import StoredEvaluation
from layerfair.rounds.reports import describe_member
from layerfair.rounds.score_table import build_score_table


def create_matrix_evaluation(member_id, version):
    return StoredEvaluation(member_id, version, 0.3, 0.9, 1000, 0.9, 0.8, 0.7, None, False, 1000)


@pytest.mark.parametrize("is_present", [True, False])
@pytest.mark.parametrize(("accuracy", "expected_value"), [(0.2, 0.2), (None, 0.9)])
def test_newer_accuracy_replaces_the_balanced_accuracy(accuracy, expected_value, is_present):
    earlier = [create_matrix_evaluation("a", 1), create_matrix_evaluation("a", 2)]
    current = [create_matrix_evaluation("b", 4)]
    newest = StoredEvaluation("a", 3 + is_present, 0.3, accuracy, 1000)
    (current if is_present else earlier).append(newest)
    for arrivals in permutations(earlier):
        last_known = {}
        for entry in arrivals:
            last_known = merge_evaluations(last_known, [entry])
        table = build_score_table(current, last_known, primary_metric=None)
        headline = table.summarize_headline()
        assert headline["all_members"]["worst_decile"] == expected_value
        assert table.list_behind_members(table) == (["a"] if accuracy else [])
        assert table.summarize_scores()["recall"]["all_members"]["member_count"] == 2
        member = describe_member(newest if is_present else None, last_known["a"])
        assert member["last_known_recall"] == 0.8
        assert ("last_known_balanced_accuracy" in member) == (accuracy is None)
