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
from layerfair.protocol.report import MemberResult
from layerfair.rounds.last_known import LastKnown
from layerfair.rounds.records import StoredEvaluation
from layerfair.rounds.releases.records import CandidateResults, ReleaseResults
from layerfair.rounds.reports import describe_member, describe_own_results
from layerfair.rounds.score_table import build_score_table
from layerfair.rounds.visibility import anonymize_scores, round_fraction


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
        is_first_report: bool,
    ) -> None:
        """`is_first_report` is false if an earlier report can have other members' evaluations."""
        self._is_first_report = is_first_report
        self._digest, self._is_merged = digest, last_known is not None
        self._last_known = {key: scores for key, scores in (last_known or {}).items() if scores}
        self._evaluations = {entry.member_id: entry for entry in evaluations if entry}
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

    def summarize(self, reader: Reader) -> ScoreSummary:
        own, summary = self._evaluations.get(reader.member_id or ""), self._summary
        if reader.is_anonymous:
            results = describe_own_results(own)
            summary = anonymize_scores(
                summary, results["own_scores"], results["own_metrics"], self._is_first_report
            )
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

    def __init__(self, results: ReleaseResults) -> None:
        release = results.release
        self._release, self._missing_ids = release, results.missing_member_ids
        self._scores = _Scores(
            release.model.digest,
            results.evaluations,
            results.last_known,
            # Only this origin has its candidate's members: one transaction records both reports.
            is_first_report=release.origin == "comparison" and not release.is_single_version,
        )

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
            is_first_report=candidate.step is not None and not candidate.is_single_version,
        )
        release_digest = candidate.release.model.digest if candidate.release else ""
        self._release_scores = _Scores(
            release_digest,
            (pair.release for pair in pairs),
            None if results.last_known is None else results.last_known | results.release_last_known,
            is_first_report=False,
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
