"""Build members' anonymous reports without the other members' entries or the exact statistics."""

from collections.abc import Mapping, Sequence

from layerfair.protocol.report import Report
from layerfair.rounds.reports import Revision, build_summary, describe_revision
from layerfair.rounds.visibility import PublishedScores, anonymize_report


class AnonymousReports:
    """Holds what the anonymous reports of one revision share."""

    def __init__(self, revision: Revision, tensor_names: Mapping[str, Sequence[str]]) -> None:
        self.revision = revision
        self._tensor_names = tensor_names
        self._summary = build_summary(revision, None)
        table = revision.published_table
        self._scores_by_metric = {
            metric: sorted(table.list_measured_scores(metric))
            for metric in {"accuracy", table.metric}
        }

    def build_report(self, member_id: str) -> Report:
        """Return the same as `anonymize_report` of the whole report."""
        revision = self.revision
        is_listed = member_id in revision.evaluations or member_id in revision.last_known
        member_ids = [member_id] if is_listed else []
        report = describe_revision(revision, self._summary, self._tensor_names, member_ids)
        published = PublishedScores(report["members"], self._scores_by_metric)
        return anonymize_report(report, member_id, published)
