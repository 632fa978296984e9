"""The statistics that anonymous readers get, which add late evaluations only in groups.

Otherwise the difference of two revisions would be one member's recall, precision or named score.
A group may change only one of the largest members, so their mean keeps its first value.
"""

from collections.abc import Iterable, Sequence
from functools import cache, partial
from operator import attrgetter

from layerfair.protocol.report import SCORE_NAMES, DelayedStatistics, Metric, Score
from layerfair.rounds.last_known import LastKnown
from layerfair.rounds.records import StoredEvaluation
from layerfair.rounds.score_table import (
    LARGEST_MEMBER_COUNT,
    Getter,
    ScoreTable,
    build_score_table,
    get_metric_value,
)
from layerfair.rounds.visibility import PUBLIC_SCORE_NAMES, get_small_group_size


def compute_delayed_statistics(
    evaluations: Sequence[StoredEvaluation],
    initial_count: int,
    last_known: LastKnown,
    metric_names: Iterable[str],
    is_merged: bool,
) -> DelayedStatistics:
    """`evaluations` is in order of arrival, and its first `initial_count` are not late."""

    @cache
    def build_table(late_indexes: tuple[int, ...]) -> ScoreTable:
        late = (evaluations[index] for index in late_indexes)
        return build_score_table([*evaluations[:initial_count], *late], last_known, is_merged)

    def select_tables(name: str, get_value: Getter) -> tuple[ScoreTable, ScoreTable]:
        """Return the first table whose statistics of `name` are disclosed, and the latest."""
        indexes = [
            index
            for index, entry in enumerate(evaluations)
            if entry.state == "evaluated" and get_value(entry) is not None
        ]
        first = sum(index < initial_count for index in indexes)
        group_size = get_small_group_size(name) + 1
        # A small initial group is not disclosed, so the first group may include it.
        grouped_count = len(indexes) - (first if first >= group_size else 0)
        stop = len(indexes) - grouped_count % group_size
        first_table = build_table(tuple(indexes[first : min(stop, group_size)]))
        return first_table, build_table(tuple(indexes[first:stop]))

    def summarize_score(name: str) -> Score | None:
        first_table, table = select_tables(name, get_value := attrgetter(name))
        score = table.summarize_score(get_value)
        if score and table is not first_table and (first := first_table.summarize_score(get_value)):
            largest_mean = first["all_members"]["largest_members"]
            for group in filter(None, (score["all_members"], score["evaluated"])):
                group["largest_members"] = largest_mean
                group["gap_points"] = 100 * (largest_mean - group["worst_decile"])
        return score

    def summarize_metric(name: str) -> Metric | None:
        first_table, table = select_tables(name, get_value := partial(get_metric_value, name))
        metric = table.summarize_metric(get_value)
        if (
            metric
            and table is not first_table
            and (first := first_table.summarize_metric(get_value))
        ):
            # Otherwise it covered fewer than five, or was omitted for the one or two others.
            is_disclosed = first["all_members"]["member_count"] > LARGEST_MEMBER_COUNT + 2
            largest_mean = first["all_members"]["largest_members"] if is_disclosed else None
            for group in filter(None, (metric["all_members"], metric["evaluated"])):
                group["largest_members"] = largest_mean
        return metric

    return {
        "scores": {
            name: score
            for name in SCORE_NAMES
            if name not in PUBLIC_SCORE_NAMES and (score := summarize_score(name))
        },
        "metrics": {name: metric for name in metric_names if (metric := summarize_metric(name))},
    }
