"""Reduce a report to what one member may read under `report_visibility = "anonymous"`.

Of another member's evaluation, only the accuracy and the headline's score are published, without
its name. `publish_scores` discards the rest before any statistic is computed, so no combination of
reports can disclose it. See journal/anonymous-reports.md.

A report is built from a list of permitted fields. A new field of `Report` therefore fails the type
check until it is handled here, and is never disclosed by default.
"""

from bisect import bisect_left
from collections.abc import Iterable, Mapping
from typing import Any, cast

from layerfair.aggregation import summarize_accuracies
from layerfair.protocol.primary_metric import list_preferred_metrics
from layerfair.protocol.report import (
    MemberResult,
    OtherScores,
    Report,
    Statistics,
    Summary,
    flatten_statistics,
)
from layerfair.protocol.report_columns import get_member_score
from layerfair.rounds.member_cache import MemberCache
from layerfair.rounds.records import LastKnownScores
from layerfair.rounds.score_table import MemberScores, ScoreTable, get_score

# The whole reason depends on the members' losses, row counts and unpublished scores.
_DECISION_REASONS = {
    "won": "the members' evaluations favour it",
    "lost": "the members' evaluations do not justify its release",
}


def round_fraction(value: float) -> float:
    """Round to the 0.1% that the command line and the dashboard show.

    The denominator of an exact fraction is a member's number of rows, or of positive rows.
    """
    return round(round(100 * value, 1) / 100, 3)


def choose_published_metric(table: ScoreTable, primary_metric: str | None) -> str:
    """Return the metric of the anonymous headline.

    The accuracy and the balanced accuracy together give the recall, so the second is published only
    if the operator has chosen it.
    """
    metrics = list_preferred_metrics(primary_metric) if primary_metric else []
    return table.choose_metric(
        m for m in metrics if m == primary_metric or m != "balanced_accuracy"
    )


def _publish_row(metric: str, scores: MemberScores) -> LastKnownScores:
    values = {name: get_score(name, scores) for name in ("accuracy", metric)}
    rounded = {name: round_fraction(v) for name, v in values.items() if v is not None}
    return LastKnownScores(
        version=scores.version,
        accuracy=rounded.pop("accuracy", None),
        balanced_accuracy=rounded.pop("balanced_accuracy", None),
        metrics=rounded,
        failed_version=scores.failed_version,
        score_versions=scores.score_versions if isinstance(scores, LastKnownScores) else None,
    )


def publish_scores(table: ScoreTable, metric: str, members: MemberCache) -> ScoreTable:
    """Return a table with only the rounded accuracies and scores in `metric`, and the failures."""
    rows, evaluations = (
        {
            key: members.get_result((key, index), _publish_row, metric, scores)
            for key, scores in group.items()
        }
        for index, group in enumerate((table.rows, table.evaluations))
    )
    return ScoreTable(rows, evaluations, metric, has_sizes=False, is_unscored=table.is_unscored)


class PublishedScores:
    """The published scores of all members, which are rounded and sorted once for all readers."""

    def __init__(
        self,
        members: Mapping[str, MemberResult],
        scores_by_metric: dict[str, list[float]] | None = None,
    ) -> None:
        """With the sorted `scores_by_metric` of all members, `members` needs only the reader."""
        self._members = members
        self._scores_by_metric = scores_by_metric or {}

    def list_other_scores(self, member_id: str | None, statistics: Statistics) -> OtherScores:
        """Return those of all but `member_id`. Sorting unlinks a member's two scores."""
        headline = statistics["headline"]
        return {
            "other_accuracies": self._list_scores("accuracy", member_id),
            "other_scores": self._list_scores(headline["metric"], member_id) if headline else [],
        }

    def _list_scores(self, metric: str, omitted_id: str | None) -> list[float]:
        if metric not in self._scores_by_metric:
            scores = (get_member_score(metric, member) for member in self._members.values())
            rounded = (round_fraction(score) for score in scores if score is not None)
            self._scores_by_metric[metric] = sorted(rounded)
        others, omitted = self._scores_by_metric[metric].copy(), self._members.get(omitted_id or "")
        if omitted and (score := get_member_score(metric, omitted)) is not None:
            del others[bisect_left(others, round_fraction(score))]
        return others


def anonymize_reason(outcome: str, reason: str) -> str:
    """Return a reason that says no more about the members' evaluations than `outcome` does."""
    return _DECISION_REASONS.get(outcome, reason)


def anonymize_summary(summary: Summary) -> Summary:
    """Return the `Summary` fields, with `anonymous_statistics` in place of the statistics."""
    if (statistics := summary["anonymous_statistics"]) is None:
        raise ValueError(f"the summary of round {summary['round_number']} is already anonymous")
    fields: dict[str, Any] = {
        name: value for name, value in summary.items() if name in Summary.__annotations__
    }
    return {
        **cast(Summary, fields),
        **statistics,
        **flatten_statistics(statistics),
        "anonymous_statistics": None,
    }


def anonymize_report(
    report: Report, member_id: str, published: PublishedScores | None = None
) -> Report:
    """Keep the summary and the entries of `member_id`, and the others' published scores.

    `published` is that of the report's members, which its readers can share.
    """

    def keep_own_id(member_ids: Iterable[str]) -> list[str]:
        return [member_id] if member_id in member_ids else []

    members, evaluations = report["members"], report["evaluations"]
    summary = anonymize_summary(report)
    others = (published or PublishedScores(members)).list_other_scores(member_id, summary)
    if (metric := summary["fairness_metric"]) and member_id in members:
        # The reader can check the fairness score with its own exact score.
        own_score = get_member_score(metric, members[member_id])
        scores = others["other_accuracies"] if metric == "accuracy" else others["other_scores"]
        fairness = summarize_accuracies(scores if own_score is None else [own_score, *scores])
        summary["fairness_score"] = fairness.fairness_score
        summary["fairness_angle"] = fairness.fairness_angle
    return {
        **summary,
        **others,
        "visibility": "anonymous",
        "members": {key: members[key] for key in keep_own_id(members)},
        "behind_member_ids": keep_own_id(report["anonymous_behind_member_ids"]),
        "anonymous_behind_member_ids": [],
        "outlier_member_ids": keep_own_id(report["outlier_member_ids"]),
        "layers": [
            {**layer, "relaxed_member_ids": keep_own_id(layer["relaxed_member_ids"])}
            for layer in report["layers"]
        ],
        "updates": [update for update in report["updates"] if update["member_id"] == member_id],
        "rejected_updates": [
            update for update in report["rejected_updates"] if update["member_id"] == member_id
        ],
        "evaluations": {key: evaluations[key] for key in keep_own_id(evaluations)},
        "restore_version": report["restore_version"],
        "restore_release": report["restore_release"],
        "has_paired_evaluations": report["has_paired_evaluations"],
        "removed_member_ids": keep_own_id(report["removed_member_ids"]),
        "dropped_member_ids": keep_own_id(report["dropped_member_ids"]),
        "local_buffers": [
            {"tensor_names": group["tensor_names"], "member_ids": [member_id]}
            for group in report["local_buffers"]
            if member_id in group["member_ids"]
        ],
        "is_direction_dropped": report["is_direction_dropped"],
        "stand_in": {**stand_in, "member_ids": keep_own_id(stand_in["member_ids"])}
        if (stand_in := report["stand_in"])
        else None,
        "similar_member_ids": keep_own_id(report["similar_member_ids"]),
        "stand_in_coverage": report["stand_in_coverage"],
    }
