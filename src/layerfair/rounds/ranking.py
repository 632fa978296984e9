"""Choose the best recent version, which is the fallback while there is no release."""

from collections.abc import Sequence
from typing import NamedTuple

from layerfair.aggregation.paired_comparison import list_compared_metrics
from layerfair.protocol.primary_metric import DEFAULT_PRIMARY_METRIC
from layerfair.protocol.releases import ScoreSummary
from layerfair.protocol.report import Summary

# Older scores may have been measured on other data.
_RECENT_VERSION_COUNT = 20
# Scores from few members say little. Both counts are relative to the highest of any version.
_MIN_EVALUATED_SHARE = 0.25
_MIN_KNOWN_SHARE = 0.5
_MAX_FAILED_SHARE = 0.1


class _Rating(NamedTuple):
    """Higher values are better. Only ratings with the same `metric` are comparable."""

    metric: str
    worst_decile: float
    mean: float
    evaluated_count: int
    known_count: int


def _rate_version(summary: Summary | ScoreSummary) -> _Rating | None:
    """Rate by the headline, or without accuracies by the loss. Return None without either."""
    if (headline := summary["headline"]) and headline["evaluated"]:
        scores, count = headline["all_members"], headline["evaluated"]["member_count"]
        return _Rating(
            headline["metric"],
            scores["worst_decile"],
            scores["mean"],
            count,
            scores["member_count"],
        )
    if (loss := summary["loss_summary"]) and loss["evaluated"]:
        losses, count = loss["all_members"], loss["evaluated"]["member_count"]
        return _Rating(
            "loss", -losses["highest_decile"], -losses["mean"], count, losses["member_count"]
        )
    return None


def has_better_scores(version: Summary, release: ScoreSummary) -> bool:
    """Return whether `version` serves the worst 10% better than `release`, in the same metric."""
    ours, theirs = _rate_version(version), _rate_version(release)
    if ours is None or theirs is None or ours.metric != theirs.metric:
        return False
    return (ours.worst_decile, ours.mean) > (theirs.worst_decile, theirs.mean)


def _drop_discarded(summaries: Sequence[Summary]) -> list[Summary]:
    """Return the versions from which the latest descends, newest first."""
    kept: list[Summary] = []
    for summary in reversed(summaries):
        restored_version = kept[-1]["restored_version"] if kept else None
        if restored_version is None or summary["version"] <= restored_version:
            kept.append(summary)
        if summary["is_replacement"]:
            break
    return kept


def list_recent_versions(versions: Sequence[int]) -> list[int]:
    """Return the last of the ascending `versions` that are consecutive.

    With a gap, the version that discarded a pinned one could be missing.
    """
    recent = versions[-_RECENT_VERSION_COUNT:]
    return [v for index, v in enumerate(recent, 1 - len(recent)) if v == recent[-1] + index]


def find_best_version(summaries: Sequence[Summary]) -> int | None:
    """Return the version that serves the worst 10% best, or None if no version has scores.

    `summaries` is in ascending order. Ties go to the higher mean, and then to the newer version.
    """
    rated = [
        (summary, rating)
        for summary in _drop_discarded(summaries)
        if (rating := _rate_version(summary))
    ]
    if not rated:
        return None
    # A rating by an earlier one of these outranks every rating by another metric.
    metrics = list_compared_metrics(rated[0][0]["primary_metric"] or DEFAULT_PRIMARY_METRIC)
    metrics += [rating.metric for _, rating in rated]
    min_evaluated_count = _MIN_EVALUATED_SHARE * max(rating.evaluated_count for _, rating in rated)
    min_known_count = _MIN_KNOWN_SHARE * max(rating.known_count for _, rating in rated)
    return max(
        (
            rating.evaluated_count > min_evaluated_count and rating.known_count > min_known_count,
            summary["failed_evaluation_count"] <= _MAX_FAILED_SHARE * summary["evaluation_count"],
            -metrics.index(rating.metric),
            rating.worst_decile,
            rating.mean,
            summary["version"],
        )
        for summary, rating in rated
    )[-1]
