"""The columns of a report's table of members. Commands import this without loading pydantic."""

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from layerfair.protocol.releases import CandidateReport, ReleaseReport
    from layerfair.protocol.report import Report


def list_metric_names(report: "Report | ReleaseReport | CandidateReport") -> list[str]:
    """Return the summarized named scores, and those of the reader of an anonymous report."""
    own = report["members"].values() if report["visibility"] == "anonymous" else ()
    return sorted(set(report["metrics"]).union(*(member.get("metrics", ()) for member in own)))
