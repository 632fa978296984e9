"""Statistics of the members' scores, with and without the members that are absent."""

import math
import statistics
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property, partial
from operator import attrgetter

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
from layerfair.rounds.records import LastKnownScores, StoredEvaluation

_LARGEST_MEMBER_COUNT = 5
# Members choose the names, and a summary must not grow with the members.
MAX_SUMMARIZED_METRIC_COUNT = 32

MemberScores = StoredEvaluation | LastKnownScores
_Getter = Callable[[MemberScores], float | None]


def has_confusion_matrix(scores: MemberScores) -> bool:
    return scores.balanced_accuracy is not None or scores.balanced_sample_count is not None


def _get_headline_value(scores: MemberScores) -> float | None:
    return scores.balanced_accuracy if has_confusion_matrix(scores) else scores.accuracy


def _get_metric_value(name: str, scores: MemberScores) -> float | None:
    return scores.metrics.get(name) if scores.metrics else None


def compute_headline_interval(scores: MemberScores) -> tuple[float, float] | None:
    """Return the 95% interval of the headline value, a single point if the rows are unknown."""
    if (value := _get_headline_value(scores)) is None:
        return None
    sample_count = scores.balanced_sample_count or scores.sample_count
    return compute_confidence_interval(value, sample_count) if sample_count else (value, value)


def _compute_metric_statistics(values: Sequence[float]) -> MetricStatistics:
    """`values` is in order of descending member size."""
    ordered, decile_count = sorted(values), math.ceil(len(values) / 10)
    return {
        "member_count": len(values),
        "lowest_decile": statistics.fmean(ordered[:decile_count]),
        "mean": statistics.fmean(ordered),
        "highest_decile": statistics.fmean(ordered[-decile_count:]),
        "largest_members": statistics.fmean(values[:_LARGEST_MEMBER_COUNT]),
    }


def _convert_to_score(metric: MetricStatistics) -> ScoreStatistics:
    return {
        "member_count": metric["member_count"],
        "worst_decile": metric["lowest_decile"],
        "mean": metric["mean"],
        "largest_members": metric["largest_members"],
        "gap_points": 100 * (metric["largest_members"] - metric["lowest_decile"]),
    }


@dataclass(frozen=True)
class ScoreTable:
    """Each member's scores of one version, or else its last known ones, largest member first."""

    rows: dict[str, MemberScores]

    @cached_property
    def _evaluations(self) -> list[StoredEvaluation]:
        return [scores for scores in self.rows.values() if isinstance(scores, StoredEvaluation)]

    def list_values(self, get_value: _Getter, *, includes_absent: bool) -> list[float]:
        values = map(get_value, self.rows.values() if includes_absent else self._evaluations)
        return [value for value in values if value is not None]

    def summarize_metric(self, get_value: _Getter) -> Metric | None:
        if not (values := self.list_values(get_value, includes_absent=True)):
            return None
        evaluated = self.list_values(get_value, includes_absent=False)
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
            if (metric := self.summarize_metric(partial(_get_metric_value, name)))
        }

    def summarize_scores(self) -> dict[ScoreName, Score]:
        scores = {name: self._summarize_score(attrgetter(name)) for name in SCORE_NAMES}
        return {name: score for name, score in scores.items() if score}

    def summarize_headline(self) -> Headline | None:
        is_balanced = any(scores.balanced_accuracy is not None for scores in self.rows.values())
        get_value: _Getter = _get_headline_value if is_balanced else attrgetter("accuracy")
        if (score := self._summarize_score(get_value)) is None:
            return None
        values = self.list_values(get_value, includes_absent=True)
        return {
            "metric": "balanced_accuracy" if is_balanced else "accuracy",
            **score,
            "fairness_score": summarize_accuracies(values).fairness_score,
        }

    def list_behind_members(self, headline: Headline) -> list[str]:
        """Return the members whose whole confidence interval is below the mean."""
        return sorted(
            member_id
            for member_id, scores in self.rows.items()
            if (interval := compute_headline_interval(scores))
            and interval[1] < headline["all_members"]["mean"]
        )

    def _summarize_score(self, get_value: _Getter) -> Score | None:
        if (metric := self.summarize_metric(get_value)) is None:
            return None
        return {
            "all_members": _convert_to_score(metric["all_members"]),
            "evaluated": _convert_to_score(metric["evaluated"]) if metric["evaluated"] else None,
        }


def build_score_table(
    evaluations: Iterable[StoredEvaluation], last_known: Mapping[str, LastKnownScores | None]
) -> ScoreTable:
    """Merge `evaluations` and `last_known`. The table is empty if no evaluation has scores."""
    current = {entry.member_id: entry for entry in evaluations if entry.state == "evaluated"}
    if not current:
        return ScoreTable({})
    rows = {member_id: known for member_id, known in last_known.items() if known} | current
    return ScoreTable(
        dict(sorted(rows.items(), key=lambda row: (-(row[1].sample_count or 0), row[0])))
    )
