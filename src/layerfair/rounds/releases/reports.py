"""Build the reports of releases and candidates, as one caller may read them (P5)."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace

from layerfair.protocol.releases import (
    CandidateReport,
    CandidateSummary,
    Harm,
    MemberResults,
    ReleaseReport,
    ReleaseSummary,
    ScoreSummary,
)
from layerfair.protocol.report import MemberResult, OtherScores
from layerfair.rounds.last_known import LastKnown
from layerfair.rounds.member_cache import MemberCache
from layerfair.rounds.records import StoredEvaluation
from layerfair.rounds.releases.records import (
    PROMOTION_SCORES_SEPARATOR,
    Candidate,
    CandidateResults,
    Release,
    ReleaseResults,
)
from layerfair.rounds.reports import describe_member
from layerfair.rounds.score_table import ScoreTable, build_score_table
from layerfair.rounds.visibility import (
    PublishedScores,
    anonymize_reason,
    choose_published_metric,
    publish_scores,
)


@dataclass(frozen=True)
class Reader:
    """`member_id` is None for the administrator."""

    member_id: str | None = None
    is_anonymous: bool = False

    def filter_ids(self, member_ids: Iterable[str]) -> list[str]:
        if not self.is_anonymous:
            return sorted(member_ids)
        return [self.member_id] if self.member_id and self.member_id in member_ids else []

    def describe_harm(self, member_ids: Iterable[str]) -> Harm:
        visible_ids = self.filter_ids(member_ids)
        return {"harmed_member_ids": visible_ids} if visible_ids else {}

    def get_reason(self, subject: Candidate | Release) -> str:
        """Return the reason for the decision on `subject`, as this reader may see it."""
        if self.is_anonymous and isinstance(subject, Candidate):
            return anonymize_reason(subject.outcome, subject.reason)
        if self.is_anonymous and isinstance(subject, Release) and subject.origin == "comparison":
            return anonymize_reason("won", subject.reason)
        if self.is_anonymous:
            return subject.reason.partition(PROMOTION_SCORES_SEPARATOR)[0]
        return subject.reason


class _Scores:
    """The members' evaluations of the weights with one digest."""

    def __init__(
        self,
        digest: str,
        evaluations: Iterable[StoredEvaluation | None],
        last_known: LastKnown | None,
        results: CandidateResults | ReleaseResults,
        candidate: "_Scores | None" = None,
        cache: MemberCache | None = None,
    ) -> None:
        """The headline has the metric of `candidate`, with which these weights are compared."""
        self._digest, self._primary_metric = digest, (primary_metric := results.primary_metric)
        self._last_known = {key: scores for key, scores in (last_known or {}).items() if scores}
        entries = [entry for entry in evaluations if entry]
        cache = cache or MemberCache()
        self._members = {
            e.member_id: cache.get_result(e.member_id, describe_member, e, None) for e in entries
        }
        self._published = PublishedScores(self._members)
        self._failed_count = sum(entry["state"] == "failed" for entry in self._members.values())
        table = build_score_table(
            entries,
            self._last_known,
            last_known is not None,
            primary_metric=primary_metric,
            members=cache,
            ordered_member_ids=results.ordered_member_ids,
        )
        published_metric = choose_published_metric(table, primary_metric)
        if primary_metric and candidate and candidate._metrics:
            metric, published_metric = candidate._metrics
            table = replace(table, metric=metric)
        self._metrics: tuple[str, str] | None = (
            (table.metric, published_metric) if table.rows else None
        )
        self.table, self._statistics = table, table.compute_statistics()
        published_table = publish_scores(table, published_metric, cache)
        self._anonymous_statistics = published_table.compute_statistics()

    def summarize(self, reader: Reader) -> ScoreSummary:
        return {
            "digest": self._digest,
            "evaluation_count": len(self._members),
            "failed_evaluation_count": self._failed_count,
            "primary_metric": self._primary_metric,
            **(self._anonymous_statistics if reader.is_anonymous else self._statistics),
            "own_result": self._members.get(reader.member_id or ""),
        }

    def describe_members(self, reader: Reader) -> dict[str, MemberResult]:
        return {key: self._members[key] for key in reader.filter_ids(self._members)}

    def list_results(self, reader: Reader, missing_ids: Sequence[str]) -> MemberResults:
        others: OtherScores = {"other_accuracies": [], "other_scores": []}
        if reader.is_anonymous:
            others = self._published.list_other_scores(reader.member_id, self._anonymous_statistics)
        return {
            "visibility": "anonymous" if reader.is_anonymous else "named",
            "members": self.describe_members(reader),
            "last_known_members": {
                key: describe_member(None, self._last_known[key])
                for key in reader.filter_ids(self._last_known)
            },
            **others,
            "missing_member_ids": reader.filter_ids(missing_ids),
        }


class ReleaseReporter:
    """Computes a release's statistics once for all readers."""

    def __init__(self, results: ReleaseResults, cache: MemberCache | None = None) -> None:
        release = results.release
        self._release, self._missing_ids = release, results.missing_member_ids
        self._harmed_ids = results.harmed_member_ids
        self._scores = _Scores(
            release.model.digest,
            results.evaluations,
            results.last_known,
            results,
            cache=cache,
        )

    @property
    def table(self) -> ScoreTable:
        return self._scores.table

    def summarize(self, reader: Reader) -> ReleaseSummary:
        release = self._release
        return {
            "number": release.number,
            "version": release.version,
            "candidate_number": release.candidate_number,
            "origin": release.origin,
            "reason": reader.get_reason(release),
            "released_at": release.released_at,
            **self._scores.summarize(reader),
            **reader.describe_harm(self._harmed_ids),
        }

    def build_report(self, reader: Reader) -> ReleaseReport:
        return {**self.summarize(reader), **self._scores.list_results(reader, self._missing_ids)}


class CandidateReporter:
    """Computes a candidate's statistics once for all readers."""

    def __init__(self, results: CandidateResults) -> None:
        candidate, pairs = results.candidate, results.pairs
        self._candidate, self._missing_ids = candidate, results.missing_member_ids
        self._harmed_ids = results.harmed_member_ids
        self._scores = _Scores(
            candidate.model.digest,
            (pair.candidate for pair in pairs),
            results.last_known,
            results,
        )
        release_digest = candidate.release.model.digest if candidate.release else ""
        self._release_scores = _Scores(
            release_digest,
            (pair.release for pair in pairs),
            None if results.last_known is None else results.last_known | results.release_last_known,
            results,
            self._scores,
        )

    def summarize(self, reader: Reader) -> CandidateSummary:
        candidate, release = self._candidate, self._candidate.release
        return {
            "number": candidate.number,
            "version": candidate.version,
            "outcome": candidate.outcome,
            "reason": reader.get_reason(candidate),
            "opened_at": candidate.opened_at,
            "decided_at": candidate.decided_at,
            "missing_count": len(self._missing_ids),
            **self._scores.summarize(reader),
            **reader.describe_harm(self._harmed_ids),
            "release_number": release.number if release else None,
            "release": self._release_scores.summarize(reader) if release else None,
        }

    def build_report(self, reader: Reader) -> CandidateReport:
        return {
            **self.summarize(reader),
            **self._scores.list_results(reader, self._missing_ids),
            "release_members": self._release_scores.describe_members(reader),
        }
