"""The transaction of each round transition, built from a snapshot with no I/O and no clock.

Each transaction compares the keys that make it valid. A repeated, delayed or competing one
therefore fails its comparison and changes nothing.
"""

import hashlib
from collections.abc import Iterable
from dataclasses import replace

from layerfair._support.serialization import encode_json
from layerfair.aggregation.records import EvaluationSummary, ReleaseReference
from layerfair.metadata import Range, Snapshot, Transaction
from layerfair.protocol.primary_metric import resolve_metric_name
from layerfair.rounds import keys
from layerfair.rounds.aborts import reject_applied_updates, should_abort_round
from layerfair.rounds.keys import build_key, build_range
from layerfair.rounds.last_known import (
    EarlierScores,
    find_lineage_version,
    list_latest_evaluations,
    list_score_ranges,
    select_needed_scores,
)
from layerfair.rounds.member_settings import get_encoded_settings
from layerfair.rounds.records import (
    Commitment,
    Member,
    OpenRound,
    Publication,
    Published,
    RetainedVersion,
    RoundRecord,
    StoredEvaluation,
    find_record,
    get_record,
    get_revisions,
    list_evaluations,
    list_records,
)
from layerfair.rounds.refusals import list_refusals
from layerfair.rounds.schedule import RoundState

STATE_KEYS = (
    keys.OPEN_ROUND,
    keys.PUBLISHED,
    keys.COMMITTED,
    *keys.SETTINGS_KEYS,
    keys.ROLLBACK,
    keys.REPLACEMENT,
    keys.RELEASES,
)
# Besides the strategy and the policy's settings, these affect a round's step, report or duration.
_REPORTED_SETTINGS = (
    "round_seconds",
    "evaluation_timeout",
    "min_updates",
    "max_staleness",
    "step_encoding",
    "release_interval",
    "release_approval",
    "report_visibility",
)


def list_close_ranges(state: RoundState) -> list[Range]:
    evaluations = build_range(keys.EVALUATIONS, state.published.version)
    return [build_range(keys.MEMBERS), evaluations, Range(keys.MEMBER_SETTINGS)]


def summarize_evaluations(snapshot: Snapshot, version: int) -> dict[str, EvaluationSummary]:
    """Return the regression guard's inputs: the evaluations of `version` that measured rows."""
    entries = list_evaluations(snapshot, version)
    return {entry.member_id: entry.summarize() for entry in entries if entry.sample_count}


def freeze_inputs(state: RoundState, details: Snapshot, now: float) -> RoundRecord:
    """Return the open round's record as of `details`, a snapshot of `list_close_ranges`."""
    releases, settings, current = state.releases, state.settings, state.releases.current
    release = ReleaseReference(current.number, current.version) if current else None
    # The model may have been replaced since the decision, and the release has the old schema.
    is_automatic = settings.release_approval == "automatic" and state.base_release is not None
    should_restore = is_automatic and releases.restore_round == state.open_round.number
    member_settings = get_encoded_settings(details).encode()
    return RoundRecord(
        number=state.open_round.number,
        opened_at=state.open_round.opened_at,
        closed_at=now,
        strategy=state.settings.strategy,
        policy_settings=state.settings.get_policy_settings(),
        round_settings={name: getattr(settings, name) for name in _REPORTED_SETTINGS},
        member_settings_digest=hashlib.sha256(member_settings).hexdigest()[:16],
        current_release=release,
        primary_metric=resolve_metric_name(settings.primary_metric, settings.alert_rate),
        evaluations=summarize_evaluations(details, state.published.version),
        restore_version=state.rollback_version,
        restore_release=release if should_restore else None,
        has_paired_evaluations=is_automatic
        and releases.has_paired_evaluations(
            state.published.version,
            settings.release_interval,
            releases.is_last_candidate_discarded(state.published),
        ),
        removed_member_ids=tuple(
            member.member_id
            for member in list_records(details, keys.MEMBERS, Member)
            if member.revoked_at is not None
        ),
    )


def close_round(
    state: RoundState,
    state_snapshot: Snapshot,
    details: Snapshot,
    now: float,
    is_closed_by_guard: bool = False,
) -> Transaction:
    """Freeze the open round and open the next. `state_snapshot` gave `state`.

    Admissions compare the open round's key, so none joins this round afterwards.
    """
    number = state.open_round.number
    record = replace(freeze_inputs(state, details, now), is_closed_by_guard=is_closed_by_guard)
    if not is_closed_by_guard and state.replacement_version is None:
        # `read_closed_round` adds them. A large record would need an object, and two more writes.
        record = replace(record, evaluations={})
    schema_version = state.replacement_version or state.open_round.schema_version
    next_round = OpenRound(number + 1, now, state.rollback_version, schema_version)
    puts = {
        build_key(keys.ROUNDS, number): encode_json(record),
        keys.OPEN_ROUND: encode_json(next_round),
    }
    releases = state.releases.adopt_interval(
        state.published.version, state.settings.release_interval
    )
    if releases != state.releases:
        puts[keys.RELEASES] = encode_json(releases)
    return Transaction(get_revisions(state_snapshot, *STATE_KEYS), puts, deletes=[keys.ROLLBACK])


def publish_round(
    state_snapshot: Snapshot,
    record: RoundRecord,
    publication: Publication,
    published: Published,
    rejections_revision: int = 0,
) -> Transaction:
    """Record the version, its digest and each update's outcome. The objects must be durable.

    `rejections_revision` is that of an administrator's rejection of the round, or 0 without one.
    """
    version = published.version
    puts = {
        keys.PUBLISHED: encode_json(published),
        build_key(keys.ROUNDS, version): encode_json(replace(record, publication=publication)),
        **list_version_records(published),
    }
    if publication.rejections:
        puts[build_key(keys.REJECTIONS, version)] = encode_json(publication.rejections)
    return Transaction(
        get_revisions(state_snapshot, keys.PUBLISHED, keys.COMMITTED)
        | {build_key(keys.REJECTIONS, version): rejections_revision},
        puts,
        delete_prefixes=[keys.build_prefix(keys.ADMISSIONS, version)],
    )


def list_version_records(published: Published) -> dict[str, bytes]:
    retained = RetainedVersion(
        published.version, published.model, published.published_at, is_aborted=published.is_aborted
    )
    return {
        build_key(keys.VERSIONS, published.version): encode_json(retained),
        build_key(keys.DIGESTS, published.version): published.model.digest.encode(),
    }


def list_commit_ranges(state: RoundState) -> list[Range]:
    versions = [build_range(keys.VERSIONS)] if state.has_pending_request else []
    member_ranges = map(build_range, (keys.MEMBERS, keys.REFUSALS))
    score_ranges = list_score_ranges(state.published.version)
    return [*score_ranges, *member_ranges, *versions, Range(keys.ERASURE_COUNT)]


def _find_last_evaluated_versions(
    record: RoundRecord, previous: RoundRecord | None, evaluations: Iterable[StoredEvaluation]
) -> dict[str, int]:
    """Return the latest version that each member evaluated, even if it failed or was discarded."""
    commitment = previous.commitment if previous else None
    versions = {}
    if commitment:
        known = commitment.last_known
        versions = {key: scores.version for key, scores in known.items() if scores}
        versions |= commitment.last_evaluated_versions
    versions |= dict.fromkeys(record.evaluations, record.number - 1)
    for entry in evaluations:
        versions[entry.member_id] = max(entry.version, versions.get(entry.member_id, 0))
    return versions


def _count_new_revocations(revoked_ids: set[str], previous: RoundRecord | None) -> int | None:
    earlier = previous.commitment if previous else None
    if earlier is None or earlier.revoked_member_count != len(earlier.revoked_member_ids):
        return None
    return len(revoked_ids.difference(earlier.revoked_member_ids))


def commit_round(
    state: RoundState,
    state_snapshot: Snapshot,
    details: Snapshot,
    now: float,
    earlier: EarlierScores,
) -> Transaction:
    """Commit or abort the published round, with the inputs of its report's first revision (P5).

    `details` is a snapshot of `list_commit_ranges`.
    """
    version = state.published.version
    round_key = build_key(keys.ROUNDS, version)
    record = get_record(details, round_key, RoundRecord)
    previous = find_record(details, build_key(keys.ROUNDS, version - 1), RoundRecord)
    members = list_records(details, keys.MEMBERS, Member)
    evaluations = list_evaluations(details, version)
    enrolled_ids = [member.member_id for member in members if member.revoked_at is None]
    last_known = select_needed_scores(earlier.last_known, enrolled_ids, evaluations)
    recent_evaluations = (*list_latest_evaluations(details), *evaluations)
    versions = _find_last_evaluated_versions(record, previous, recent_evaluations)
    # An erased member has no record, so its scores are not carried forward.
    all_revoked_ids = {member.member_id for member in members}.difference(enrolled_ids)
    revoked_ids = all_revoked_ids.difference(entry.member_id for entry in evaluations)
    present_ids = {entry.member_id for entry in evaluations}
    present_ids |= record.publication.participant_ids if record.publication else set()
    commitment = Commitment(
        now,
        len(evaluations),
        last_known,
        find_lineage_version(details, version),
        last_evaluated_versions={
            member_id: versions[member_id]
            for member_id, scores in last_known.items()
            if member_id in versions
            and not (scores and scores.has_scores and versions[member_id] <= scores.version)
        },
        revoked_member_count=len(revoked_ids),
        revoked_member_ids=tuple(sorted(revoked_ids)),
        newly_revoked_member_count=_count_new_revocations(revoked_ids, previous),
        has_merged_scores=True,
        is_rollback_pending=state.has_pending_rollback,
        evaluation_counts=earlier.evaluation_counts,
        revoked_scores={
            key: earlier.last_known[key]
            for key in sorted(earlier.last_known.keys() & all_revoked_ids)
        },
        is_aborted=should_abort_round(state, evaluations),
        refusal_codes={
            member_id: refusals[0].code
            for member_id in enrolled_ids
            if member_id not in present_ids and (refusals := list_refusals(details, member_id))
        },
    )
    record = replace(record, commitment=commitment)
    transaction = Transaction(get_revisions(state_snapshot, keys.PUBLISHED, keys.COMMITTED))
    if commitment.is_aborted:
        record, transaction = reject_applied_updates(details, state, record)
        # An evaluation since `details` may have allowed a release of this version, or a rollback.
        transaction = transaction.merge(Transaction(get_revisions(state_snapshot, *STATE_KEYS)))
    puts = {keys.COMMITTED: encode_json(version), round_key: encode_json(record)}
    # An erasure deletes a member, and rewrites the rounds of a paused model.
    revisions = get_revisions(details, round_key, keys.ERASURE_COUNT)
    return transaction.merge(Transaction(revisions, puts))
