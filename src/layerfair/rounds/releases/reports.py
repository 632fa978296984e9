"""Build the reports of releases and candidates, as one caller may read them (P5)."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import cached_property
from operator import attrgetter

from layerfair.aggregation import summarize_accuracies
from layerfair.protocol.releases import (
    CandidateReport,
    CandidateSummary,
    MemberResults,
    ReleaseReport,
    ReleaseSummary,
    ScoreSummary,
)
from layerfair.protocol.report import DelayedStatistics, MemberResult
from layerfair.rounds.delayed_statistics import compute_delayed_statistics
from layerfair.rounds.last_known import LastKnown
from layerfair.rounds.records import StoredEvaluation
from layerfair.rounds.releases.records import CandidateResults, ReleaseResults
from layerfair.rounds.reports import describe_member, describe_own_results
from layerfair.rounds.score_table import build_score_table
from layerfair.rounds.visibility import anonymize_scores, omit_private_scores, round_fraction


@dataclass(frozen=True)
class Reader:
    """`member_id` is None for the administrator."""

    member_id: str | None = None
    is_anonymous: bool = False

    def filter_ids(self, member_ids: Iterable[str]) -> list[str]:
        return sorted(key for key in member_ids if key == self.member_id or not self.is_anonymous)


class _Scores:
    """The members' evaluations of the weights with one digest."""

    def __init__(
        self,
        digest: str,
        evaluations: Iterable[StoredEvaluation | None],
        last_known: LastKnown | None,
        has_other_report: bool,
    ) -> None:
        """With `has_other_report`, the difference from that report could be one member's score."""
        self._has_other_report = has_other_report
        self._digest, self._is_merged = digest, last_known is not None
        self._last_known = {key: scores for key, scores in (last_known or {}).items() if scores}
        self._evaluations = {entry.member_id: entry for entry in evaluations if entry}
        self.delayed: DelayedStatistics | None = None
        self._accuracies = {
            member_id: entry.accuracy
            for member_id, entry in self._evaluations.items()
            if entry.state == "evaluated" and entry.accuracy is not None
        }

    @cached_property
    def _summary(self) -> ScoreSummary:
        evaluations, accuracies = self._evaluations.values(), list(self._accuracies.values())
        table = build_score_table(evaluations, self._last_known, self._is_merged)
        return {
            "digest": self._digest,
            "evaluation_count": len(evaluations),
            "failed_evaluation_count": sum(entry.state == "failed" for entry in evaluations),
            "headline": table.summarize_headline(),
            "scores": table.summarize_scores(),
            "metrics": table.summarize_named_metrics(),
            "loss_summary": table.summarize_metric(attrgetter("loss")),
            "fairness_score": summarize_accuracies(accuracies).fairness_score
            if accuracies
            else None,
            "own_result": None,
        }

    def delay_statistics(self, initial_count: int | None) -> None:
        """Give anonymous readers what the source round's report does: nothing before its commit."""
        evaluations = [] if initial_count is None else list(self._evaluations.values())
        self.delayed = compute_delayed_statistics(
            evaluations, initial_count or 0, self._last_known, self._summary["metrics"]
        )

    def summarize(self, reader: Reader) -> ScoreSummary:
        own, summary = self._evaluations.get(reader.member_id or ""), self._summary
        if reader.is_anonymous:
            results = describe_own_results(own)
            summary = anonymize_scores(
                summary, results["own_scores"], results["own_metrics"], self.delayed
            )
            if self._has_other_report:
                summary = omit_private_scores(summary)
        return {**summary, "own_result": describe_member(own, None) if own else None}

    def describe_members(self, reader: Reader) -> dict[str, MemberResult]:
        member_ids = reader.filter_ids(self._evaluations)
        return {key: describe_member(self._evaluations[key], None) for key in member_ids}

    def list_results(self, reader: Reader, missing_ids: Sequence[str]) -> MemberResults:
        members = self.describe_members(reader)
        others = (accuracy for key, accuracy in self._accuracies.items() if key not in members)
        return {
            "visibility": "anonymous" if reader.is_anonymous else "named",
            "members": members,
            "last_known_members": {
                key: describe_member(None, self._last_known[key])
                for key in reader.filter_ids(self._last_known)
            },
            "other_accuracies": sorted(map(round_fraction, others)),
            "missing_member_ids": reader.filter_ids(missing_ids),
        }


class ReleaseReporter:
    """Computes a release's statistics once for all readers."""

    def __init__(self, results: ReleaseResults, initial_count: int | None = None) -> None:
        """`initial_count` is the `evaluation_count` at the commit of `results.source_version`."""
        self._release, self._missing_ids = results.release, results.missing_member_ids
        self._scores = _Scores(
            results.release.model.digest,
            results.evaluations,
            results.last_known,
            has_other_report=results.release.is_single_version,
        )
        if results.source_version is not None:
            self._scores.delay_statistics(initial_count)

    def summarize(self, reader: Reader) -> ReleaseSummary:
        release = self._release
        return {
            "number": release.number,
            "version": release.version,
            "candidate_number": release.candidate_number,
            "origin": release.origin,
            "reason": release.reason,
            "released_at": release.released_at,
            **self._scores.summarize(reader),
        }

    def build_report(self, reader: Reader) -> ReleaseReport:
        return {**self.summarize(reader), **self._scores.list_results(reader, self._missing_ids)}


class CandidateReporter:
    """Computes a candidate's statistics once for all readers."""

    def __init__(self, results: CandidateResults) -> None:
        candidate, pairs = results.candidate, results.pairs
        self._candidate, self._missing_ids = candidate, results.missing_member_ids
        self._scores = _Scores(
            candidate.model.digest,
            (pair.candidate for pair in pairs),
            results.last_known,
            has_other_report=candidate.step is None,
        )
        release_digest = candidate.release.model.digest if candidate.release else ""
        self._release_scores = _Scores(
            release_digest,
            (pair.release for pair in pairs),
            results.last_known,
            has_other_report=True,
        )

    def summarize(self, reader: Reader) -> CandidateSummary:
        candidate, release = self._candidate, self._candidate.release
        return {
            "number": candidate.number,
            "version": candidate.version,
            "outcome": candidate.outcome,
            "reason": candidate.reason,
            "opened_at": candidate.opened_at,
            "decided_at": candidate.decided_at,
            "missing_count": len(self._missing_ids),
            **self._scores.summarize(reader),
            "release_number": release.number if release else None,
            "release": self._release_scores.summarize(reader) if release else None,
        }

    def build_report(self, reader: Reader) -> CandidateReport:
        return {
            **self.summarize(reader),
            **self._scores.list_results(reader, self._missing_ids),
            "release_members": self._release_scores.describe_members(reader),
        }
