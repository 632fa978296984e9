"""The releases' part of the status and of the metrics."""

import time
from collections.abc import Collection, Iterator

from prometheus_client.core import GaugeMetricFamily

from layerfair.metadata import Range, Snapshot
from layerfair.protocol.status import CandidateStatus, CurrentRelease, ReleaseStatus
from layerfair.rounds import keys
from layerfair.rounds.records import find_record
from layerfair.rounds.releases.evaluations import find_notice, list_notice_keys
from layerfair.rounds.releases.records import Candidate, Release, ReleaseEvaluation, get_releases
from layerfair.rounds.releases.reports import CandidateReporter, Reader, ReleaseReporter
from layerfair.rounds.releases.transitions import can_open_candidate, get_schedule
from layerfair.rounds.reports import describe_member
from layerfair.rounds.schedule import RoundState
from layerfair.server.api.score_metrics import create_name_gauge
from layerfair.server.model_context import ModelContext

RELEASE_STATUS_KEYS = (keys.RELEASES, keys.PUBLISHED, *keys.SETTINGS_KEYS)
"""Every transaction that changes a member's `ReleaseStatus` writes one of these, or adds a key to
`list_source_ranges`."""
_PAIRS = keys.build_range(keys.CANDIDATE_EVALUATIONS, count_only=True)


def list_source_ranges(state: RoundState) -> tuple[Range, ...]:
    """Return the candidate's evaluations, and those that the report of a released version gains."""
    if (release := state.releases.current) is None or release.candidate_number is not None:
        return (_PAIRS,)
    return _PAIRS, keys.build_range(keys.EVALUATIONS, release.version, count_only=True)


def _get_own_key(member_id: str | None) -> str:
    return keys.build_key(keys.RELEASE_EVALUATIONS, member_id or "")


def list_release_ranges(member_id: str | None) -> list[Range | str]:
    return [*list_notice_keys(member_id), _get_own_key(member_id), _PAIRS]


def _describe_candidate(candidate: Candidate, reader: Reader) -> CandidateStatus:
    return CandidateStatus(
        number=candidate.number,
        version=candidate.version,
        digest=candidate.model.digest,
        outcome=candidate.outcome,
        reason=reader.get_reason(candidate),
        opened_at=candidate.opened_at,
        decided_at=candidate.decided_at,
    )


def _describe_release(
    reporter: ReleaseReporter, snapshot: Snapshot, release: Release, reader: Reader
) -> CurrentRelease:
    summary = reporter.summarize(reader)
    own = find_record(snapshot, _get_own_key(reader.member_id), ReleaseEvaluation)
    return CurrentRelease(
        number=release.number,
        version=release.version,
        digest=release.model.digest,
        size_bytes=release.model.reference.size,
        released_at=release.released_at,
        age_seconds=max(0.0, time.time() - release.released_at),
        origin=release.origin,
        reason=reader.get_reason(release),
        headline=summary["headline"],
        harmed_member_ids=summary.get("harmed_member_ids", []),
        own_result=describe_member(own.evaluation, None)
        if own and own.number == release.number
        else summary["own_result"],
    )


async def read_release_statuses(
    context: ModelContext, state: RoundState, snapshot: Snapshot, member_ids: Collection[str | None]
) -> dict[str | None, ReleaseStatus]:
    """Describe the releases in a snapshot of `list_release_ranges`, for each of `member_ids`."""
    reporter = None
    if member_ids and (current := get_releases(snapshot).current):
        reporter = await context.releases.get_reporter("releases", current.number)
    assert not isinstance(reporter, CandidateReporter)  # For the type checker.
    return {key: _build_release_status(reporter, state, snapshot, key) for key in member_ids}


def _build_release_status(
    reporter: ReleaseReporter | None, state: RoundState, snapshot: Snapshot, member_id: str | None
) -> ReleaseStatus:
    releases, settings = get_releases(snapshot), state.settings
    reader = Reader(member_id, member_id is not None and settings.report_visibility != "named")
    current, recommended = releases.current, releases.find_recommended_candidate(state.published)
    opened, last = releases.open_candidate, releases.last_candidate
    version, interval = state.published.version, settings.release_interval
    is_due = state.base_release is not None and get_schedule(state).is_due(version, interval)
    return ReleaseStatus(
        current=_describe_release(reporter, snapshot, current, reader)
        if current and reporter
        else None,
        open_candidate=_describe_candidate(opened, reader) if opened else None,
        open_evaluation_count=snapshot.count(keys.CANDIDATE_EVALUATIONS),
        last_candidate=_describe_candidate(last, reader) if last else None,
        recommended_candidate=recommended.number if recommended else None,
        pending_candidate=find_notice(snapshot, member_id),
        is_candidate_due=is_due and can_open_candidate(state, version),
        is_stalled=releases.is_stalled(version, interval),
    )


def update_release_age(status: ReleaseStatus) -> ReleaseStatus:
    if status.current is None:
        return status
    age = {"age_seconds": max(0.0, time.time() - status.current.released_at)}
    return status.model_copy(update={"current": status.current.model_copy(update=age)})


def list_release_metrics(status: ReleaseStatus) -> Iterator[GaugeMetricFamily]:
    current, last = status.current, status.last_candidate
    gauges: list[tuple[str, str, float]] = [
        (
            "release_number",
            "The current release, or 0 before the first.",
            current.number if current else 0,
        ),
        ("releases_stalled", "1 while no candidate can be decided.", status.is_stalled),
        (
            "candidate_awaiting_approval",
            "1 while a winner awaits an administrator.",
            status.recommended_candidate is not None,
        ),
    ]
    if current:
        gauges += [
            ("release_version", "The newest version in the current release.", current.version),
            ("release_age_seconds", "Time since the current release.", current.age_seconds),
        ]
    if current and current.headline:
        figures = current.headline["all_members"]
        gauges += [
            (
                "release_headline_worst_decile",
                "Its score for the worst 10%.",
                figures["worst_decile"],
            ),
            ("release_headline_mean", "Its mean score.", figures["mean"]),
        ]
    for name, description, value in gauges:
        yield GaugeMetricFamily(f"layerfair_{name}", description, value=value)
    if current and current.headline:
        yield create_name_gauge("layerfair_release_headline_metric", current.headline["metric"])
    if last:
        gauge = GaugeMetricFamily(
            "layerfair_last_candidate",
            "The number of the last closed candidate, labelled with its outcome and the reason.",
            labels=["outcome", "reason"],
        )
        gauge.add_metric([last.outcome, last.reason], last.number)
        yield gauge
