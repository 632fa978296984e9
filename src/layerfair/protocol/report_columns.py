"""The columns of a report's table of members. Commands import this without loading pydantic."""

from typing import TYPE_CHECKING

from layerfair._support.text import format_count
from layerfair.protocol.primary_metric import select_score

if TYPE_CHECKING:
    from layerfair.protocol.releases import CandidateReport, ReleaseReport
    from layerfair.protocol.report import Headline, MemberResult, Report


def get_member_score(metric: str, member: "MemberResult") -> float | None:
    """Return the score in `metric` that the member measured on the report's weights."""
    accuracies = member["accuracy"], member.get("balanced_accuracy")
    return select_score(metric, *accuracies, member.get("metrics"))


def get_last_known_score(metric: str, member: "MemberResult") -> float | None:
    accuracies = member.get("last_known_accuracy"), member.get("last_known_balanced_accuracy")
    return select_score(metric, *accuracies, member.get("last_known_metrics"))


def get_last_known_version(metric: str, member: "MemberResult") -> int:
    """Return the version on which the member measured `get_last_known_score`."""
    return member.get("last_known_versions", {}).get(metric, member["last_known_version"])


def get_member_state(member: "MemberResult") -> str:
    return member.get("state") or ("refused" if "refusal_code" in member else "absent")


def get_member_interval(metric: str, member: "MemberResult") -> tuple[float, float] | None:
    """Return the 95% interval of `get_member_score`."""
    intervals = {
        "accuracy": member.get("confidence_interval"),
        "balanced_accuracy": member.get("balanced_confidence_interval"),
    }
    return intervals.get(metric) or member.get("metric_confidence_intervals", {}).get(metric)


def list_metric_names(report: "Report | ReleaseReport | CandidateReport") -> list[str]:
    """Return the summarized named scores, and those of the reader of an anonymous report."""
    own = report["members"].values() if report["visibility"] == "anonymous" else ()
    return sorted(set(report["metrics"]).union(*(member.get("metrics", ()) for member in own)))


def describe_last_known_scores(headline: "Headline | None") -> str | None:
    """Return how many of the headline's scores are of earlier versions, or None if none is."""
    if not (known := headline.get("last_known") if headline else None):
        return None
    scores = format_count(known["member_count"], "last known score")
    return f"{scores} of earlier weights, the oldest of version {known['oldest_version']}"


def describe_omitted_members(headline: "Headline | None") -> str | None:
    """Return which members have yet to send the headline's score, or None if none has."""
    if not (omitted := headline.get("omitted") if headline else None):
        return None
    return (
        f"{format_count(omitted['member_count'], 'member')} that last evaluated without this "
        f"metric; their worst 10% have an AUC of {omitted['worst_decile_auc']:.1%}"
    )
