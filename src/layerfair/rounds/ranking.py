"""Choose the best recent version, which is the fallback while there is no release.

Options and measurements: journal/bugs/one-row-decides-best-version.md.
"""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence

import numpy as np

from layerfair.aggregation.paired_comparison import (
    SCORE_TOLERANCE,
    ScorePairs,
    estimate_gain,
    estimate_row_count,
    find_noisy_members,
    list_compared_metrics,
)
from layerfair.aggregation.ranks import compute_outlier_limit
from layerfair.aggregation.records import FloatArray
from layerfair.protocol.primary_metric import list_preferred_metrics
from layerfair.protocol.report import Summary
from layerfair.rounds.score_table import ScoreTable, get_score

# Older scores may have been measured on other data.
_RECENT_VERSION_COUNT = 20
# Scores from few members say little. Both counts are relative to the highest of any version.
_MIN_EVALUATED_SHARE = 0.25
_MIN_KNOWN_SHARE = 0.5
_MAX_FAILED_SHARE = 0.1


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


def _choose_metric(table: ScoreTable, primary_metric: str) -> str:
    metric = table.choose_metric(list_preferred_metrics(primary_metric))
    has_scores = any(get_score(metric, row) is not None for row in table.rows.values())
    return metric if has_scores else "loss"


def _collect_scores(tables: Sequence[ScoreTable], metric: str) -> tuple[FloatArray, FloatArray]:
    """Return the scores and effective row counts by table and member. A loss is negated.

    A missing score is NaN. A failed evaluation has no loss, and otherwise scores 0 on 0 rows.
    """
    member_ids = sorted({member_id for table in tables for member_id in table.rows})
    scores = np.full((len(tables), len(member_ids)), np.nan)
    row_counts = np.zeros_like(scores)
    # The entries of one member that have the same counts are presumed to be of the same rows.
    table_indexes = defaultdict(list)
    for table_index, (table, table_scores) in enumerate(zip(tables, scores, strict=True)):
        for index, row in enumerate(map(table.rows.get, member_ids)):
            if row is None:
                continue
            score = row.loss and -row.loss if metric == "loss" else get_score(metric, row)
            if row.failed_version is not None:
                table_scores[index] = np.nan if metric == "loss" else 0.0
            elif score is not None:
                table_scores[index] = score
                key = index, row.sample_count or 0, row.balanced_sample_count
                table_indexes[key].append(table_index)
    for (index, sample_count, balanced_count), indexes in table_indexes.items():
        member_scores = scores[indexes, index].tolist()
        row_count = estimate_row_count(metric, sample_count, balanced_count, member_scores)
        row_counts[indexes, index] = max(1, row_count)
    return scores, row_counts


def _remove_sampling_noise(scores: FloatArray, row_counts: FloatArray, metric: str) -> FloatArray:
    """Replace the scores of `find_noisy_members` by those that the others predict.

    That is the member's mean over all tables, plus the table's gain as a candidate's is measured.
    """
    is_measured = row_counts > 0
    means = np.sum(scores, axis=0, where=is_measured) / np.maximum(1, is_measured.sum(axis=0))
    adjusted = scores.copy()
    for table_scores, table_counts, mask in zip(adjusted, row_counts, is_measured, strict=True):
        indexes = np.flatnonzero(mask)
        columns = table_scores[mask], means[mask], table_counts[mask], table_counts[mask]
        pairs = ScorePairs(metric, list(map(str, indexes)), *columns)
        outlier_limit = compute_outlier_limit(len(indexes))
        if (is_noisy := find_noisy_members(pairs, outlier_limit)).any():
            gain = estimate_gain(pairs.gains[~is_noisy], outlier_limit).mean
            table_scores[indexes[is_noisy]] = pairs.release[is_noisy] + gain
    return adjusted


def _select_best_indexes(tables: Sequence[ScoreTable], metric: str) -> list[int]:
    """Return the indexes of the tables with the highest worst 10%, and then the highest mean.

    A tie goes to the next metric that all tables have.
    """
    indexes = list(range(len(tables)))
    for name in list_compared_metrics(metric):
        if len(indexes) == 1 or (
            name != "loss" and any(_choose_metric(table, name) != name for table in tables)
        ):
            continue
        adjusted = _remove_sampling_noise(*_collect_scores(tables, name), name)
        ordered = [np.sort(scores[~np.isnan(scores)]) for scores in adjusted]
        for divisor in (10, 1):
            means = {i: ordered[i][: math.ceil(len(ordered[i]) / divisor)].mean() for i in indexes}
            indexes = [i for i in indexes if means[i] >= max(means.values()) - SCORE_TOLERANCE]
    return indexes


def has_better_scores(version: ScoreTable, release: ScoreTable, primary_metric: str) -> bool:
    """Return whether `version` serves the worst 10% better than `release`, in the same metric."""
    metric = _choose_metric(version, primary_metric)
    if not (version.rows and release.rows) or metric != _choose_metric(release, primary_metric):
        return False
    return _select_best_indexes([version, release], metric) == [0]


def find_best_version(
    summaries: Sequence[Summary], tables: Mapping[int, ScoreTable], primary_metric: str
) -> int | None:
    """Return the version that serves the worst 10% best, or None if no version has scores.

    `summaries` is in ascending order, and `tables` has their versions. The newest wins a tie.
    """
    scored = [summary for summary in _drop_discarded(summaries) if tables[summary["version"]].rows]
    if not scored:
        return None
    tables = {summary["version"]: tables[summary["version"]] for summary in scored}
    min_evaluated_count = _MIN_EVALUATED_SHARE * max(len(t.evaluations) for t in tables.values())
    min_known_count = _MIN_KNOWN_SHARE * max(len(table.rows) for table in tables.values())
    metrics = list_compared_metrics(primary_metric)

    def rank_evidence(summary: Summary) -> tuple[bool, bool, int]:
        table = tables[summary["version"]]
        return (
            len(table.evaluations) > min_evaluated_count and len(table.rows) > min_known_count,
            summary["failed_evaluation_count"] <= _MAX_FAILED_SHARE * summary["evaluation_count"],
            -metrics.index(_choose_metric(table, primary_metric)),
        )

    ranks = {summary["version"]: rank_evidence(summary) for summary in scored}
    versions = sorted(version for version, rank in ranks.items() if rank == max(ranks.values()))
    metric = _choose_metric(tables[versions[0]], primary_metric)
    return versions[max(_select_best_indexes([tables[version] for version in versions], metric))]
