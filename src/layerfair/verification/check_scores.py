"""P5: the headline and the fairness score follow from the members' entries in a report.

The checker shares no code with the servers' statistics, so that it finds their errors.
"""

import math
import statistics
from collections.abc import Collection, Iterable
from typing import Any

from layerfair.verification.history import Document


def is_close(actual: Any, expected: Any) -> bool:
    if isinstance(expected, dict) and isinstance(actual, dict):
        return actual.keys() == expected.keys() and all(
            is_close(actual[name], value) for name, value in expected.items()
        )
    if isinstance(expected, float) and isinstance(actual, float):
        return math.isclose(actual, expected, abs_tol=1e-9)
    return bool(actual == expected)


def compute_fairness_score(scores: list[float]) -> float:
    # Without scaling, the squares of scores near 1e-300 underflow.
    scale = max(map(abs, scores), default=0)
    scaled = [score / scale for score in scores] if scale else [1.0]
    return sum(scaled) ** 2 / (len(scaled) * sum(value**2 for value in scaled))


def compute_version_fairness(scores: list[float], entries: Iterable[Document]) -> float | None:
    """Return Jain's index of the measured `scores`, or 0 if no evaluation has a score."""
    if scores:
        return compute_fairness_score(scores)
    states = {entry.get("state") for entry in entries}
    return 0.0 if states & {"failed", "no_rows"} and "evaluated" not in states else None


def compute_worst_decile(scores: list[float]) -> float:
    return statistics.fmean(sorted(scores)[: math.ceil(len(scores) / 10)])


def get_score(entry: Document, metric: str, prefix: str = "") -> float | None:
    score: float | None = entry.get(prefix + metric)
    return entry.get(f"{prefix}metrics", {}).get(metric) if score is None else score


def get_score_version(entry: Document, metric: str) -> int:
    version: int = entry.get("last_known_versions", {}).get(metric, entry["last_known_version"])
    return version


def _has_failed(entry: Document) -> bool:
    state = entry.get("state")
    return state == "failed" or (state != "evaluated" and "has_last_evaluation_failed" in entry)


def list_entries(report: Document) -> list[Document]:
    """Return each member's entry. A release's report lists the last known scores separately."""
    members, known = report["members"], report.get("last_known_members", {})
    entries = [known.get(key, {}) | members.get(key, {}) for key in {*known, *members}]
    for entry in entries:
        # An accuracy without a confusion matrix replaces the last known balanced accuracy.
        if entry["accuracy"] is not None and "balanced_accuracy" not in entry:
            entry.pop("last_known_balanced_accuracy", None)
    return entries


def list_scores(
    entries: Iterable[Document], metric: str, is_known: bool = False, is_named: bool = False
) -> list[float]:
    """Return the scores of the group `all_members` if `is_known`, or of `evaluated`.

    A failed member scores 0, or its last known value if `is_named` (the report's `metrics`).
    """

    def get_known_score(entry: Document) -> float | None:
        if _has_failed(entry) and not is_named:
            return 0.0
        score = get_score(entry, metric)
        return get_score(entry, metric, "last_known_") if score is None else score

    scores = (get_known_score(entry) if is_known else get_score(entry, metric) for entry in entries)
    return [score for score in scores if score is not None]


def summarize_last_known(entries: Iterable[Document], metric: str) -> Document:
    """Return the headline's field `last_known`, if it must have one."""
    versions = [
        get_score_version(entry, metric)
        for entry in entries
        if not _has_failed(entry)
        and get_score(entry, metric) is None
        and get_score(entry, metric, "last_known_") is not None
    ]
    summary = {"member_count": len(versions), "oldest_version": min(versions, default=None)}
    return {"last_known": summary} if versions else {}


def _is_sent_by_all(entries: Collection[Document], metric: str) -> bool:
    """Return whether the latest evaluation with scores of every member has `metric`."""
    evaluated = [entry for entry in entries if entry.get("state") == "evaluated"]
    others = [entry for entry in entries if entry.get("state") != "evaluated"]
    scores = [get_score(entry, metric) for entry in evaluated]
    scores += [get_score(e, metric, "last_known_") for e in others if "last_known_version" in e]
    return bool(evaluated) and None not in scores


def list_wrong_scores(report: Document) -> list[str]:
    """Describe each wrong figure of the whole `report` of a round, a release or a candidate."""
    entries, headline = list_entries(report), report["headline"] or {}
    actual = {f"headline.{name}": value for name, value in headline.items()} | report
    expected: Document = {}
    primary_metric, metric = report["primary_metric"], headline.get("metric")
    if primary_metric and _is_sent_by_all(entries, primary_metric):
        expected["headline.metric"] = primary_metric
    elif not metric and list_scores(entries, "accuracy"):
        expected["headline.metric"] = "accuracy"
    if metric:
        known = list_scores(entries, metric, is_known=True)
        expected["headline.fairness_score"] = compute_fairness_score(known) if known else None
        expected["headline.last_known"] = summarize_last_known(entries, metric).get("last_known")
        for group, scores in (("all_members", known), ("evaluated", list_scores(entries, metric))):
            for name, compute in (
                ("worst_decile", compute_worst_decile),
                ("mean", statistics.fmean),
            ):
                actual[f"headline.{group}.{name}"] = (headline[group] or {}).get(name)
                expected[f"headline.{group}.{name}"] = compute(scores) if scores else None
    names = (metric or "accuracy", "auc", "balanced_accuracy", "accuracy", "loss")
    name, scores = next(((n, s) for n in names if (s := list_scores(entries, n))), ("", []))
    expected["fairness_metric"] = name or None
    expected["fairness_score"] = compute_version_fairness(scores, entries)
    return [
        f"{field}={actual.get(field)}; expected={value}"
        for field, value in expected.items()
        if not is_close(actual.get(field), value)
    ]
