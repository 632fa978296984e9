"""Statistics of the members' scores, with and without the members that are absent."""

import math
import statistics
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cache, lru_cache, partial
from itertools import repeat
from operator import attrgetter, is_not
from typing import TypeVar

from layerfair.aggregation import summarize_accuracies
from layerfair.aggregation.fairness_score import compute_confidence_interval, count_effective_rows
from layerfair.aggregation.ranks import compute_outlier_limit
from layerfair.protocol.primary_metric import (
    count_required_members,
    is_ranking_metric,
    list_preferred_metrics,
    select_score,
)
from layerfair.protocol.report import (
    SCORE_NAMES,
    Headline,
    Metric,
    MetricStatistics,
    Score,
    ScoreName,
    ScoreStatistics,
    Statistics,
)
from layerfair.rounds.last_known import LastKnown, complete_evaluation, has_confusion_matrix
from layerfair.rounds.member_cache import MemberCache
from layerfair.rounds.records import LastKnownScores, StoredEvaluation

LARGEST_MEMBER_COUNT = 5
# Members choose the names, and a summary must not grow with the members.
MAX_SUMMARIZED_METRIC_COUNT = 32
# Unless it is the only one, a single member cannot select the headline's metric.
_METRIC_QUORUM = 2
_SCORE_STATES = _OMITTED, _SENT, _ONE_CLASS = 0, 1, 2

MemberScores = StoredEvaluation | LastKnownScores
_Row = TypeVar("_Row", bound=MemberScores)
Getter = Callable[[MemberScores], float | None]


def _get_named_score(name: str, scores: MemberScores) -> float | None:
    return scores.metrics.get(name) if scores.metrics else None


def get_score(metric: str, scores: MemberScores) -> float | None:
    """Return the member's score in `metric`, which is the name of a primary metric."""
    return select_score(metric, scores.accuracy, scores.balanced_accuracy, scores.metrics)


# A table caches its columns by their getter, so each getter is created once.
_create_field_getter: Callable[[str], Getter] = cache(attrgetter)


@lru_cache
def _create_named_getter(name: str) -> Getter:
    return partial(_get_named_score, name)


@lru_cache
def _create_score_getter(metric: str) -> Getter:
    return _create_field_getter(metric) if metric == "accuracy" else partial(get_score, metric)


@lru_cache
def _create_classifier(metric: str, includes_absent: bool) -> Getter:
    """Return a getter of one of `_SCORE_STATES`, or of None for a member that does not count."""

    def classify_member(scores: MemberScores) -> float | None:
        if scores.accuracy is None and not (includes_absent and scores.loss is not None):
            return None
        if get_score(metric, scores) is not None:
            return _SENT
        return _ONE_CLASS if scores.balanced_sample_count == 0 else _OMITTED

    return classify_member


def compute_score_interval(metric: str, scores: MemberScores) -> tuple[float, float] | None:
    """Return the 95% interval of `get_score`, a single point if the row count is unknown."""
    if (score := get_score(metric, scores)) is None:
        return None
    count = scores.balanced_sample_count
    if isinstance(scores, LastKnownScores):
        count = scores.get_metric_row_count(metric)
    row_count = count_effective_rows(metric, scores.sample_count or 0, count)
    return compute_confidence_interval(score, row_count) if row_count else (score, score)


def _list_upper_bounds(
    metrics: Sequence[str], compared: Sequence[MemberScores]
) -> list[tuple[str, float]]:
    """Return for each of `compared` the first of `metrics` that it has, and its interval's end."""
    bounds = []
    for scores in compared:
        for metric in metrics:
            if interval := compute_score_interval(metric, scores):
                bounds.append((metric, interval[1]))
                break
    return bounds


def _compute_metric_statistics(values: Sequence[float], has_sizes: bool) -> MetricStatistics:
    """If `has_sizes`, `values` is in order of descending member size."""
    ordered, decile_count = sorted(values), math.ceil(len(values) / 10)
    return {
        "member_count": len(values),
        "lowest_decile": statistics.fmean(ordered[:decile_count]),
        "mean": statistics.fmean(ordered),
        "highest_decile": statistics.fmean(ordered[-decile_count:]),
        "largest_members": statistics.fmean(values[:LARGEST_MEMBER_COUNT]) if has_sizes else None,
    }


def _convert_to_score(metric: MetricStatistics) -> ScoreStatistics:
    largest_mean = metric["largest_members"]
    reference = metric["mean"] if largest_mean is None else largest_mean
    return {
        "member_count": metric["member_count"],
        "worst_decile": metric["lowest_decile"],
        "mean": metric["mean"],
        "largest_members": largest_mean,
        "gap_points": 100 * (reference - metric["lowest_decile"]),
    }


@dataclass(frozen=True)
class ScoreTable:
    """Each member's scores of one version, completed by its last known ones."""

    rows: Mapping[str, LastKnownScores]
    evaluations: Mapping[str, MemberScores]
    """Those of that version that have scores."""
    metric: str
    """The metric of the headline."""
    has_sizes: bool = True
    """Whether both mappings are in order of descending row count."""
    is_unscored: bool = False
    """Whether that version has evaluations, and each one failed or has zero rows."""
    _columns: dict[tuple[Getter, bool], list[float | None]] = field(
        default_factory=dict, init=False, compare=False, repr=False
    )

    def _get_column(self, get_value: Getter, *, includes_absent: bool) -> list[float | None]:
        """Return the values of `rows`, or else of `evaluations`."""
        if (key := (get_value, includes_absent)) not in self._columns:
            entries = self.rows if includes_absent else self.evaluations
            self._columns[key] = list(map(get_value, entries.values()))
        return self._columns[key]

    def update_members(self, changes: "ScoreTable") -> "ScoreTable":
        """Return an unordered copy with the entries of `changes`, which reuses the columns."""
        table = replace(
            self,
            rows={**self.rows, **changes.rows},
            evaluations={**self.evaluations, **changes.evaluations},
            has_sizes=False,
        )
        for includes_absent, entries, changed in (
            (True, table.rows, changes.rows),
            (False, table.evaluations, changes.evaluations),
        ):
            indexed = [(i, changed[key]) for i, key in enumerate(entries) if key in changed]
            for (get_value, has_absent), old in self._columns.items():
                if has_absent == includes_absent:
                    column = old + [None] * (len(entries) - len(old))
                    for index, scores in indexed:
                        column[index] = get_value(scores)
                    table._columns[get_value, has_absent] = column
        return table

    def select_headline(self, primary_metric: str) -> "ScoreTable":
        """Return this table with the metric that `primary_metric` implies for its entries."""
        table = replace(self, metric=self.choose_metric(list_preferred_metrics(primary_metric)))
        table._columns.update(self._columns)
        return table

    def choose_metric(self, metrics: Iterable[str]) -> str:
        """Return the first of `metrics` that most members report, or else the accuracy."""
        return next(filter(self._is_reported, metrics), "accuracy")

    def _is_reported(self, metric: str) -> bool:
        """Last known scores count, so members that omit `metric` must outnumber the outliers."""
        get_value = _create_score_getter(metric)
        if not self._has_values(get_value, includes_absent=True):
            return False

        def count_members(*, includes_absent: bool) -> tuple[int, int, int]:
            """Count all members, those with the score, and those with rows of one class only."""
            classify = _create_classifier(metric, includes_absent)
            column = self._get_column(classify, includes_absent=includes_absent)
            omitting_count, sending_count, one_class_count = map(column.count, _SCORE_STATES)
            return omitting_count + sending_count + one_class_count, sending_count, one_class_count

        row_count, known_count, one_class_count = count_members(includes_absent=True)
        if known_count < count_required_members(row_count, one_class_count, _METRIC_QUORUM):
            return False
        measured_count, sending_count, one_class_count = count_members(includes_absent=False)
        omitting_count = measured_count - sending_count - one_class_count
        tolerated_count = max(sending_count, compute_outlier_limit(row_count))
        return omitting_count <= tolerated_count and not self._have_all_stopped(get_value)

    def _has_values(self, get_value: Getter, *, includes_absent: bool) -> bool:
        column = self._get_column(get_value, includes_absent=includes_absent)
        return any(map(is_not, column, repeat(None)))

    def list_values(self, get_value: Getter, *, includes_absent: bool) -> list[float]:
        values = self._get_column(get_value, includes_absent=includes_absent)
        return [value for value in values if value is not None]

    def list_measured_scores(self, metric: str) -> list[float]:
        """Return the scores of this version in `metric`, which is the name of a primary metric."""
        return self.list_values(_create_score_getter(metric), includes_absent=False)

    def _list_scores(self, get_value: Getter) -> list[float]:
        """Return the values of `all_members`, in which a failed evaluation scores 0."""
        if not self._has_values(get_value, includes_absent=True):
            return []
        get_column = partial(self._get_column, includes_absent=True)
        pairs = zip(
            get_column(get_value), get_column(_create_field_getter("failed_version")), strict=True
        )
        values = [value if failed_version is None else 0.0 for value, failed_version in pairs]
        return [value for value in values if value is not None]

    def _have_all_stopped(self, get_value: Getter) -> bool:
        """Return whether every member that had this score has stopped sending it."""
        if self._has_values(get_value, includes_absent=False):
            return False
        if not self._has_values(get_value, includes_absent=True):
            return True
        pairs = zip(self.rows, self._get_column(get_value, includes_absent=True), strict=True)
        return all(value is None or key in self.evaluations for key, value in pairs)

    def _summarize_groups(self, get_value: Getter, values: Sequence[float]) -> Metric | None:
        if self._have_all_stopped(get_value):
            return None
        evaluated = self.list_values(get_value, includes_absent=False)
        summarize = partial(_compute_metric_statistics, has_sizes=self.has_sizes)
        return {
            "all_members": summarize(values),
            "evaluated": summarize(evaluated) if evaluated else None,
        }

    def summarize_metric(self, get_value: Getter) -> Metric | None:
        return self._summarize_groups(get_value, self.list_values(get_value, includes_absent=True))

    def summarize_score(self, get_value: Getter) -> Score | None:
        if (metric := self._summarize_groups(get_value, self._list_scores(get_value))) is None:
            return None
        return {
            "all_members": _convert_to_score(metric["all_members"]),
            "evaluated": _convert_to_score(metric["evaluated"]) if metric["evaluated"] else None,
        }

    def summarize_named_metrics(self) -> dict[str, Metric]:
        """Summarize the names that the most members report."""
        counts = Counter(name for scores in self.rows.values() for name in scores.metrics or ())
        return {
            name: metric
            for name, _ in sorted(counts.most_common(MAX_SUMMARIZED_METRIC_COUNT))
            if (metric := self.summarize_metric(_create_named_getter(name)))
        }

    def summarize_scores(self) -> dict[ScoreName, Score]:
        scores = {name: self.summarize_score(_create_field_getter(name)) for name in SCORE_NAMES}
        return {name: score for name, score in scores.items() if score}

    def _create_headline_getter(self) -> Getter:
        return _create_score_getter(self.metric)

    def summarize_headline(self) -> Headline | None:
        if (score := self.summarize_score(get_value := self._create_headline_getter())) is None:
            return None
        fairness = summarize_accuracies(self._list_scores(get_value))
        headline: Headline = {
            "metric": self.metric,
            "all_members": score["all_members"],
            "evaluated": score["evaluated"],
            "fairness_score": fairness.fairness_score,
        }
        if versions := self._list_last_known_versions():
            headline["last_known"] = {
                "member_count": len(versions),
                "oldest_version": min(versions),
            }
        if aucs := self._list_omitted_aucs():
            headline["omitted"] = {
                "member_count": len(aucs),
                "worst_decile_auc": _compute_metric_statistics(aucs, False)["lowest_decile"],
            }
        return headline

    def _list_omitted_aucs(self) -> list[float]:
        """An AUC shows that rows of one class are not why a member lacks the headline's score."""
        if self.metric == "auc" or not is_ranking_metric(self.metric):
            return []
        column = self._get_column(self._create_headline_getter(), includes_absent=True)
        pairs = zip(self.rows.values(), column, strict=True)
        aucs = (get_score("auc", row) for row, v in pairs if v is None and not row.failed_version)
        return [auc for auc in aucs if auc is not None]

    def _list_last_known_versions(self) -> list[int]:
        """Return the version of each headline score that was not measured on this version."""
        get_column = partial(self._get_column, self._create_headline_getter())
        measured = dict(zip(self.evaluations, get_column(includes_absent=False), strict=True))
        pairs = zip(self.rows.items(), get_column(includes_absent=True), strict=True)
        return [
            row.get_score_version(self.metric)
            for (key, row), value in pairs
            if measured.get(key) is None and row.failed_version is None and value is not None
        ]

    def _list_fairness_metrics(self) -> list[str]:
        """P5 needs a fairness score of this version, even if the headline has only older scores."""
        return [*list_preferred_metrics(self.metric), "loss"]

    def compute_statistics(self) -> Statistics:
        def list_measured(metric: str) -> list[float]:
            create_getter = _create_field_getter if metric == "loss" else _create_score_getter
            return self.list_values(create_getter(metric), includes_absent=False)

        metric = next(filter(list_measured, self._list_fairness_metrics()), None)
        fairness = summarize_accuracies(list_measured(metric)) if metric else None
        # Jain's index is positive for scores from 0 to 1, so 0 identifies an unscored version.
        default_score = 0.0 if self.is_unscored else None
        accuracies = list_measured("accuracy")
        deviation = summarize_accuracies(accuracies).standard_deviation if accuracies else None
        return {
            "headline": self.summarize_headline(),
            "scores": self.summarize_scores(),
            "metrics": self.summarize_named_metrics(),
            "loss_summary": self.summarize_metric(_create_field_getter("loss")),
            "fairness_metric": metric,
            "fairness_score": fairness.fairness_score if fairness else default_score,
            "fairness_angle": fairness.fairness_angle if fairness else None,
            "accuracy_standard_deviation": deviation,
        }

    def compute_means(self) -> dict[str, float]:
        """Return the means of all members in the headline's metric, and then in its substitutes."""
        return {
            metric: statistics.fmean(values)
            for metric in list_preferred_metrics(self.metric)
            if (values := self._list_scores(_create_score_getter(metric)))
        }

    def list_behind_members(
        self,
        reference: "ScoreTable",
        members: MemberCache | None = None,
        member_ids: Iterable[str] | None = None,
    ) -> list[str]:
        """Return the members that fail, or whose whole interval is below the mean of `reference`.

        A member without the headline's metric is compared in the first substitute that it has.
        """
        if reference._have_all_stopped(reference._create_headline_getter()):
            return []
        means, get_result = reference.compute_means(), (members or MemberCache()).get_result
        metrics, behind_ids = tuple(means), []
        for member_id in self.rows if member_ids is None else self.rows.keys() & member_ids:
            row = self.rows[member_id]
            compared = reference._select_compared(row, self.evaluations.get(member_id))
            bounds = get_result((member_id, metrics), _list_upper_bounds, metrics, compared)
            if row.failed_version is not None or any(bound < means[m] for m, bound in bounds):
                behind_ids.append(member_id)
        return sorted(behind_ids)

    def _select_compared(
        self, row: LastKnownScores, evaluation: MemberScores | None
    ) -> list[MemberScores]:
        """A last known score must not hide a low one of this version in a substitute."""
        return [row, evaluation] if evaluation else [row]


def _get_earlier_score(scores: MemberScores) -> float | None:
    return scores.balanced_accuracy if has_confusion_matrix(scores) else scores.accuracy


class _EarlierFormatTable(ScoreTable):
    """Keeps the reports that were committed without a primary metric unchanged (P3).

    Their headline is the balanced accuracy, or the accuracy of a member without a confusion matrix.
    """

    def _create_headline_getter(self) -> Getter:
        return _create_field_getter("accuracy") if self.metric == "accuracy" else _get_earlier_score

    def _list_fairness_metrics(self) -> list[str]:
        return ["accuracy"]

    def compute_means(self) -> dict[str, float]:
        mean = statistics.fmean(self._list_scores(self._create_headline_getter()))
        return dict.fromkeys((self.metric, "accuracy"), mean)

    def _select_compared(
        self, row: LastKnownScores, evaluation: MemberScores | None
    ) -> list[MemberScores]:
        return [] if self._create_headline_getter()(row) is None else [row._replace(metrics=None)]


def _sort_by_size(rows: Mapping[str, _Row], ordered_member_ids: Sequence[str]) -> dict[str, _Row]:
    ordered = dict.fromkeys([*filter(rows.__contains__, ordered_member_ids), *sorted(rows)])
    member_ids = sorted(ordered, key=lambda key: -(rows[key].sample_count or 0))
    return {key: rows[key] for key in member_ids}


def _select_evaluated(evaluations: Iterable[StoredEvaluation]) -> dict[str, StoredEvaluation]:
    return {entry.member_id: entry for entry in evaluations if entry.state == "evaluated"}


def _merge_rows(
    evaluations: Iterable[StoredEvaluation], last_known: LastKnown, members: MemberCache | None
) -> dict[str, LastKnownScores]:
    rows = {member_id: scores for member_id, scores in last_known.items() if scores}
    get_result = (members or MemberCache()).get_result
    for entry in evaluations:
        if entry.sample_count:
            key = entry.member_id
            rows[key] = get_result(key, complete_evaluation, rows.get(key), entry)
    return rows


def build_member_changes(
    evaluations: Collection[StoredEvaluation], last_known: LastKnown
) -> ScoreTable:
    """Return only the entries of the members that sent `evaluations`, for `update_members`."""
    known = {entry.member_id: last_known.get(entry.member_id) for entry in evaluations}
    rows = _merge_rows(evaluations, known, None)
    return ScoreTable(rows, _select_evaluated(evaluations), "accuracy", has_sizes=False)


def build_score_table(
    evaluations: Collection[StoredEvaluation],
    last_known: LastKnown,
    is_merged: bool = True,
    *,
    primary_metric: str | None,
    members: MemberCache | None = None,
    ordered_member_ids: Sequence[str] = (),
) -> ScoreTable:
    """Merge `evaluations` and `last_known`. The table is empty if no evaluation has scores.

    `is_merged` is False for reports before format version 4, and `primary_metric` is None for those
    before format version 5. Neither may change.
    """
    if not (current := _select_evaluated(evaluations)):
        return ScoreTable({}, {}, "accuracy", is_unscored=bool(primary_metric and evaluations))
    if not is_merged:
        last_known = {key: scores for key, scores in last_known.items() if key not in current}
        evaluations = current.values()
    rows = _sort_by_size(_merge_rows(evaluations, last_known, members), ordered_member_ids)
    current = _sort_by_size(current, ordered_member_ids)
    if primary_metric is None:
        measured = {key: entry for key, entry in current.items() if entry.accuracy is not None}
        latest: dict[str, MemberScores] = {**rows, **measured}
        is_balanced = any(scores.balanced_accuracy is not None for scores in latest.values())
        metric = "balanced_accuracy" if is_balanced else "accuracy"
        return _EarlierFormatTable(rows, current, metric)
    return ScoreTable(rows, current, primary_metric).select_headline(primary_metric)
