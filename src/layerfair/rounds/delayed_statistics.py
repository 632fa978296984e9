"""The statistics that anonymous readers get, which add late evaluations only in groups.

Otherwise the difference of two revisions would be one member's recall, precision or named score.
"""

from collections.abc import Iterable, Sequence
from functools import cache, partial
from operator import attrgetter

from layerfair.protocol.report import SCORE_NAMES, DelayedStatistics
from layerfair.rounds.last_known import LastKnown
from layerfair.rounds.records import StoredEvaluation
from layerfair.rounds.score_table import (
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

    def select_table(name: str, get_value: Getter) -> ScoreTable:
        indexes = [
            index
            for index, entry in enumerate(evaluations)
            if entry.state == "evaluated" and get_value(entry) is not None
        ]
        first = sum(index < initial_count for index in indexes)
        group_size = get_small_group_size(name) + 1
        # A small initial group is not disclosed, so the first group may include it.
        grouped_count = len(indexes) - (first if first >= group_size else 0)
        return build_table(tuple(indexes[first : len(indexes) - grouped_count % group_size]))

    getters = {name: partial(get_metric_value, name) for name in metric_names}
    return {
        "scores": {
            name: score
            for name in SCORE_NAMES
            if name not in PUBLIC_SCORE_NAMES
            and (score := select_table(name, attrgetter(name)).summarize_score(attrgetter(name)))
        },
        "metrics": {
            name: metric
            for name, get_value in getters.items()
            if (metric := select_table(name, get_value).summarize_metric(get_value))
        },
    }
