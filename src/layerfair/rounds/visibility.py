"""Reduce a report to what one member may read under `report_visibility = "anonymous"`.

The result is built from a list of permitted fields. A new field of `Report` therefore fails the
type check until it is handled here, and is never disclosed by default. Scores are rounded, because
the denominator of an exact fraction is a member's number of rows, or of positive rows.
"""

import re
from collections.abc import Collection, Iterable, Mapping
from typing import Any, cast

from layerfair.aggregation.fairness_score import summarize_accuracies
from layerfair.protocol.releases import ScoreSummary
from layerfair.protocol.report import SCORE_NAMES, DelayedStatistics, Report, ScoreName, Summary
from layerfair.rounds.score_table import LARGEST_MEMBER_COUNT

# The worst 10% of at most this many members are a single member.
_MAX_SMALL_GROUP_SIZE = 10
# One of this many members may be the reader.
_MAX_SMALL_NAMED_GROUP_SIZE = 2
# P5 publishes these.
PUBLIC_SCORE_NAMES = ("accuracy", "balanced_accuracy")
_STATISTIC_NAMES = ("mean", "worst_decile", "largest_members")
# Together with the accuracy, these give a member's share of positive rows.
_CLASS_SCORE_NAME = re.compile("recall|precision", re.IGNORECASE)
_REPEATED_SCORE_NAME = re.compile(r"(?:(?:eval|test|val\w*)[\W_])?(recall|precision)")
# Only the first report of some weights has statistics of recall, precision and named scores.
# Another one can cover other members, so the difference of the two could be one member's score.
NO_PRIVATE_STATISTICS: DelayedStatistics = {"scores": {}, "metrics": {}}


def round_fraction(value: float) -> float:
    """Round to the 0.1% that the command line and the dashboard show."""
    return round(round(100 * value, 1) / 100, 3)


def _round_statistic(name: str, value: float, is_fraction: bool) -> float:
    if name == "member_count":
        return value
    if name == "gap_points":
        return round(value, 1)
    return round_fraction(value) if is_fraction else float(f"{value:.4g}")


def _count_accuracies(summary: Summary) -> int:
    score = summary["scores"].get("accuracy")
    return score["evaluated"]["member_count"] if score and score["evaluated"] else 0


def _round_groups(
    groups: Mapping[str, Any], score_name: str | None, exact_count: int = 0
) -> dict[str, Any]:
    """Round the `Score` or `Headline` of `score_name`, or a `Metric` if that is None."""
    rounded = dict(groups)
    for group in ("all_members", "evaluated"):
        statistics = groups[group]
        if statistics and (score_name, statistics["member_count"]) != ("accuracy", exact_count):
            rounded[group] = {
                name: _round_statistic(name, value, score_name is not None)
                for name, value in statistics.items()
            }
    return rounded


def get_small_group_size(name: str) -> int:
    """Return the size of the largest group whose statistics of the score `name` are omitted."""
    return _MAX_SMALL_GROUP_SIZE if _CLASS_SCORE_NAME.search(name) else _MAX_SMALL_NAMED_GROUP_SIZE


def _omit_small_groups(
    scores: dict[str, Any], exclusive_names: Collection[str], public_names: Collection[str] = ()
) -> dict[str, Any]:
    """Omit the groups whose statistics, or their difference, would disclose a member's score.

    Absent members' scores cancel in the difference of two reports, so `all_members` needs a large
    `evaluated`. With both, a reader could subtract one from the other, and compare the remainders.
    """
    for name in scores.keys() - public_names:
        known, evaluated = scores[name]["all_members"], scores[name]["evaluated"]
        count = evaluated["member_count"] if evaluated else 0
        if count <= get_small_group_size(name) and name not in exclusive_names:
            del scores[name]
        elif count != known["member_count"]:
            scores[name]["evaluated"] = None
    return scores


def _omit_small_differences(metrics: dict[str, Any], scores: Mapping[str, Any]) -> None:
    """Omit the statistics of named scores whose group nearly equals that of another statistic."""
    for name, groups in list(metrics.items()):
        count, max_difference = groups["all_members"]["member_count"], get_small_group_size(name)
        if 0 < count - LARGEST_MEMBER_COUNT <= _MAX_SMALL_NAMED_GROUP_SIZE:
            for statistics in filter(None, groups.values()):
                statistics["largest_members"] = None
        match = _REPEATED_SCORE_NAME.fullmatch(name.lower())
        if match and (score := scores.get(match[1])):
            other_count = score["all_members"]["member_count"]
            if 0 < abs(count - other_count) <= max_difference < min(count, other_count):
                del metrics[name]


def _list_exclusive_names(scores: Mapping[Any, Any], own_names: Collection[str]) -> list[str]:
    """Return the scores that only the reader has. Delayed statistics may lack the reader."""
    return [n for n in own_names if n in scores and scores[n]["all_members"]["member_count"] == 1]


def _set_fairness(summary: Summary, score: float, angle: float) -> None:
    """Replace the fairness score of an anonymous `summary`, also where the headline repeats it."""
    if (headline := summary["headline"]) and headline["fairness_score"] == summary[
        "fairness_score"
    ]:
        headline["fairness_score"] = score
    summary["fairness_score"], summary["fairness_angle"] = score, angle


def _anonymize_groups(
    summary: Summary | ScoreSummary,
    own_scores: Mapping[ScoreName, float],
    own_metric_names: Collection[str],
    delayed: DelayedStatistics | None,
    exact_count: int = 0,
) -> dict[str, Any]:
    """Return rounded statistics, without losses and names unique to another member."""
    source = delayed or summary
    public = {
        name: score for name, score in summary["scores"].items() if name in PUBLIC_SCORE_NAMES
    }
    scores = {
        str(name): _round_groups(score, name, exact_count)
        for name, score in (public | source["scores"]).items()
    }
    metrics = {name: _round_groups(metric, None) for name, metric in source["metrics"].items()}
    fields: dict[str, Any] = {
        "loss_summary": None,
        "scores": _omit_small_groups(
            scores, _list_exclusive_names(summary["scores"], own_scores), PUBLIC_SCORE_NAMES
        ),
        "metrics": _omit_small_groups(
            metrics, _list_exclusive_names(summary["metrics"], own_metric_names)
        ),
    }
    _omit_small_differences(fields["metrics"], fields["scores"])
    if headline := summary["headline"]:
        fields["headline"] = _round_groups(headline, headline["metric"], exact_count)
        if headline["fairness_score"] != summary["fairness_score"]:
            fields["headline"]["fairness_score"] = round(headline["fairness_score"], 4)
    return fields


def anonymize_scores(
    summary: ScoreSummary,
    own_scores: Mapping[ScoreName, float],
    own_metric_names: Collection[str],
    is_first_report: bool,
) -> ScoreSummary:
    """Reduce the scores of a release or a candidate, as `anonymize_summary` does a version's."""
    delayed = None if is_first_report else NO_PRIVATE_STATISTICS
    anonymous = cast(
        ScoreSummary,
        {**summary, **_anonymize_groups(summary, own_scores, own_metric_names, delayed)},
    )
    if (score := summary["fairness_score"]) is not None:
        anonymous["fairness_score"] = round(score, 4)
    if headline := anonymous["headline"]:
        headline["fairness_score"] = round(headline["fairness_score"], 4)
    return anonymous


def anonymize_summary(
    summary: Summary,
    own_scores: Mapping[ScoreName, float],
    own_metric_names: Collection[str],
    exact_count: int = 0,
) -> Summary:
    """Return the `Summary` fields, rounded, without losses and names unique to another member.

    `exact_count` is the size of the evaluated group, if the others' accuracies need no rounding.
    """
    fields: dict[str, Any] = {
        name: value for name, value in summary.items() if name in Summary.__annotations__
    }
    delayed, fields["delayed_statistics"] = summary["delayed_statistics"], None
    if not summary["update_count"]:  # An earlier report has the same weights.
        delayed = NO_PRIVATE_STATISTICS
    fields |= _anonymize_groups(summary, own_scores, own_metric_names, delayed, exact_count)
    for name in SCORE_NAMES:
        evaluated = fields["scores"].get(name, {}).get("evaluated") or {}
        for statistic in _STATISTIC_NAMES:
            if f"{statistic}_{name}" in fields:
                fields[f"{statistic}_{name}"] = evaluated.get(statistic)
    anonymous = cast(Summary, fields)
    if (score := fields["fairness_score"]) is not None and not exact_count:
        deviation = fields["accuracy_standard_deviation"]
        anonymous["accuracy_standard_deviation"] = round_fraction(deviation)
        _set_fairness(anonymous, round(score, 4), round(fields["fairness_angle"], 3))
    return anonymous


def anonymize_report(report: Report, member_id: str) -> Report:
    """Keep the summary and the entries of `member_id`, and of the others only sorted accuracies."""

    def keep_own_id(member_ids: Iterable[str]) -> list[str]:
        return [member_id] if member_id in member_ids else []

    members, evaluations = report["members"], report["evaluations"]
    own = members.get(member_id) or {"accuracy": None}
    own_scores = {name: score for name in SCORE_NAMES if (score := own.get(name)) is not None}
    other_accuracies = [
        result["accuracy"]
        for key, result in members.items()
        if key != member_id and result["accuracy"] is not None
    ]
    rounded = sorted(map(round_fraction, other_accuracies))
    exact_count = _count_accuracies(report) if rounded == sorted(other_accuracies) else 0
    summary = anonymize_summary(report, own_scores, own.get("metrics", {}), exact_count)
    # The exact scores of two revisions would determine the exact accuracy of a late member.
    if _count_accuracies(report):
        own_accuracies = [] if own["accuracy"] is None else [own["accuracy"]]
        fairness = summarize_accuracies(rounded + own_accuracies)
        _set_fairness(summary, fairness.fairness_score, fairness.fairness_angle)
    return {
        **summary,
        "visibility": "anonymous",
        "members": {key: members[key] for key in keep_own_id(members)},
        "other_accuracies": rounded,
        "behind_member_ids": keep_own_id(report["behind_member_ids"]),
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
    }
