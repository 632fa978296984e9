"""Statistics of the members' scores, with and without the members that are absent."""

import math
import statistics
from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from operator import attrgetter
from typing import TypeVar

from layerfair.aggregation import compute_confidence_interval, summarize_accuracies
from layerfair.protocol.report import (
    SCORE_NAMES,
    Headline,
    Metric,
    MetricStatistics,
    Score,
    ScoreName,
    ScoreStatistics,
)
from layerfair.rounds.last_known import LastKnown, complete_evaluation, has_confusion_matrix
from layerfair.rounds.records import LastKnownScores, StoredEvaluation

LARGEST_MEMBER_COUNT = 5
# Members choose the names, and a summary must not grow with the members.
MAX_SUMMARIZED_METRIC_COUNT = 32

MemberScores = StoredEvaluation | LastKnownScores
_Row = TypeVar("_Row", bound=MemberScores)
Getter = Callable[[MemberScores], float | None]


def _get_headline_value(scores: MemberScores) -> float | None:
    return scores.balanced_accuracy if has_confusion_matrix(scores) else scores.accuracy


def get_metric_value(name: str, scores: MemberScores) -> float | None:
    return scores.metrics.get(name) if scores.metrics else None


def compute_headline_interval(scores: MemberScores) -> tuple[float, float] | None:
    """Return the 95% interval of the headline value, a single point if the rows are unknown."""
    sample_count = scores.balanced_sample_count or scores.sample_count
    return _compute_interval(_get_headline_value(scores), sample_count)


def _compute_interval(value: float | None, sample_count: int | None) -> tuple[float, float] | None:
    if value is None:
        return None
    return compute_confidence_interval(value, sample_count) if sample_count else (value, value)


def _compute_metric_statistics(values: Sequence[float]) -> MetricStatistics:
    """`values` is in order of descending member size."""
    ordered, decile_count = sorted(values), math.ceil(len(values) / 10)
    return {
        "member_count": len(values),
        "lowest_decile": statistics.fmean(ordered[:decile_count]),
        "mean": statistics.fmean(ordered),
        "highest_decile": statistics.fmean(ordered[-decile_count:]),
        "largest_members": statistics.fmean(values[:LARGEST_MEMBER_COUNT]),
    }


def _convert_to_score(metric: MetricStatistics) -> ScoreStatistics:
    largest_mean = metric["largest_members"]
    assert largest_mean is not None  # Only anonymous reports omit it.
    return {
        "member_count": metric["member_count"],
        "worst_decile": metric["lowest_decile"],
        "mean": metric["mean"],
        "largest_members": largest_mean,
        "gap_points": 100 * (largest_mean - metric["lowest_decile"]),
    }


@dataclass(frozen=True)
class ScoreTable:
    """Each member's scores of one version, completed by its last known ones, largest first."""

    rows: dict[str, LastKnownScores]
    evaluations: dict[str, StoredEvaluation]
    """Those of that version that have scores."""

    def list_values(self, get_value: Getter, *, includes_absent: bool) -> list[float]:
        values = map(
            get_value, self.rows.values() if includes_absent else self.evaluations.values()
        )
        return [value for value in values if value is not None]

    def _list_scores(self, get_value: Getter) -> list[float]:
        """Return the values of `all_members`, in which a failed evaluation scores 0."""
        if not self.list_values(get_value, includes_absent=True):
            return []
        values = (get_value(r) if r.failed_version is None else 0.0 for r in self.rows.values())
        return [value for value in values if value is not None]

    def summarize_metric(self, get_value: Getter) -> Metric | None:
        return self._summarize_groups(get_value, self.list_values(get_value, includes_absent=True))

    def _summarize_groups(self, get_value: Getter, values: Sequence[float]) -> Metric | None:
        evaluated = self.list_values(get_value, includes_absent=False)
        absent = (row for key, row in self.rows.items() if key not in self.evaluations)
        if not evaluated and all(get_value(row) is None for row in absent):
            return None  # Every member that had this score has stopped sending it.
        return {
            "all_members": _compute_metric_statistics(values),
            "evaluated": _compute_metric_statistics(evaluated) if evaluated else None,
        }

    def summarize_named_metrics(self) -> dict[str, Metric]:
        """Summarize the names that the most members report."""
        counts = Counter(name for scores in self.rows.values() for name in scores.metrics or ())
        return {
            name: metric
            for name, _ in sorted(counts.most_common(MAX_SUMMARIZED_METRIC_COUNT))
            if (metric := self.summarize_metric(partial(get_metric_value, name)))
        }

    def summarize_scores(self) -> dict[ScoreName, Score]:
        scores = {name: self.summarize_score(attrgetter(name)) for name in SCORE_NAMES}
        return {name: score for name, score in scores.items() if score}

    def summarize_headline(self) -> Headline | None:
        # Once all members have stopped sending confusion matrices, their old ones do not count.
        measured = {key: e for key, e in self.evaluations.items() if e.accuracy is not None}
        rows: dict[str, MemberScores] = {**self.rows, **measured}
        is_balanced = any(scores.balanced_accuracy is not None for scores in rows.values())
        get_value: Getter = _get_headline_value if is_balanced else attrgetter("accuracy")
        if (score := self.summarize_score(get_value)) is None:
            return None
        values = self._list_scores(get_value)
        return {
            "metric": "balanced_accuracy" if is_balanced else "accuracy",
            **score,
            "fairness_score": summarize_accuracies(values).fairness_score,
        }

    def list_behind_members(self, headline: Headline) -> list[str]:
        """Return the members that fail, or whose whole confidence interval is below the mean."""

        def compute_interval(scores: LastKnownScores) -> tuple[float, float] | None:
            if headline["metric"] == "accuracy":
                return _compute_interval(scores.accuracy, scores.sample_count)
            return compute_headline_interval(scores)

        mean = headline["all_members"]["mean"]
        return sorted(
            member_id
            for member_id, scores in self.rows.items()
            if scores.failed_version is not None
            or ((interval := compute_interval(scores)) and interval[1] < mean)
        )

    def summarize_score(self, get_value: Getter) -> Score | None:
        if (metric := self._summarize_groups(get_value, self._list_scores(get_value))) is None:
            return None
        return {
            "all_members": _convert_to_score(metric["all_members"]),
            "evaluated": _convert_to_score(metric["evaluated"]) if metric["evaluated"] else None,
        }


def _sort_by_size(rows: Mapping[str, _Row]) -> dict[str, _Row]:
    return dict(sorted(rows.items(), key=lambda row: (-(row[1].sample_count or 0), row[0])))


def build_score_table(
    evaluations: Collection[StoredEvaluation], last_known: LastKnown, is_merged: bool = True
) -> ScoreTable:
    """Merge `evaluations` and `last_known`. The table is empty if no evaluation has scores.

    `is_merged` is False for reports before format version 4, which must not change.
    """
    current = {entry.member_id: entry for entry in evaluations if entry.state == "evaluated"}
    if not current:
        return ScoreTable({}, {})
    if not is_merged:
        last_known = {key: scores for key, scores in last_known.items() if key not in current}
        evaluations = current.values()
    rows = {member_id: scores for member_id, scores in last_known.items() if scores}
    for entry in evaluations:
        if entry.sample_count:
            rows[entry.member_id] = complete_evaluation(rows.get(entry.member_id), entry)
    return ScoreTable(_sort_by_size(rows), _sort_by_size(current))
