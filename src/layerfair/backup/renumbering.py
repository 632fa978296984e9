"""Renumber a backup's rounds past every version that members may have received since, with no I/O.

Without this, a restored deployment would serve older versions than members hold, and then reuse
version numbers for other weights. Committed rounds keep their numbers and move to the archive,
whose watermark then covers the skipped numbers. The published version and all later rounds are
shifted together with the aggregator's state, so that every age and staleness stays the same.
"""

import json
from dataclasses import dataclass, replace

from layerfair._support.serialization import decode_json, encode_json
from layerfair.aggregation import AggregatorState
from layerfair.aggregation.settings import POLICY_VERSION
from layerfair.config import RoundSettings
from layerfair.coordinator.archiving import encode_rounds
from layerfair.metadata import Snapshot
from layerfair.protocol.lineage import Lineage, LineageEntry
from layerfair.protocol.primary_metric import resolve_metric_name
from layerfair.rounds import keys
from layerfair.rounds.last_known import LastKnownByVersion, collect_last_known, find_lineage_version
from layerfair.rounds.records import (
    ArchiveSegment,
    Checkpoint,
    OpenRound,
    Publication,
    Published,
    Replacement,
    RetainedVersion,
    RoundRecord,
    Update,
    apply_overrides,
    find_record,
    get_archive,
    get_record,
    list_records,
)
from layerfair.rounds.releases.records import ReleaseEvaluation, Releases, get_releases
from layerfair.rounds.releases.transitions import renumber_releases
from layerfair.rounds.transitions import list_version_records
from layerfair.storage.layout import ObjectReference, create_reference

_NUMBERED_PREFIXES = (keys.ROUNDS, keys.REJECTIONS, keys.EVALUATIONS, keys.ADMISSIONS)
_INITIAL_EVALUATIONS = keys.build_prefix(keys.EVALUATIONS, 0)


@dataclass(frozen=True)
class Renumbering:
    values: dict[str, bytes]
    """All metadata of the restored deployment."""
    new_objects: dict[ObjectReference, bytes]


def compute_min_first_version(snapshot: Snapshot) -> int:
    """Return the lowest `first_version` that shifts no pending update's base onto an old number.

    The aggregator could not tell there whether that base was discarded.
    """
    version = get_record(snapshot, keys.PUBLISHED, Published).version
    updates = list_records(snapshot, keys.ADMISSIONS, Update)
    return version + 1 + max((version - update.base_version for update in updates), default=0)


def renumber_rounds(
    snapshot: Snapshot,
    checkpoint: Checkpoint,
    configured: RoundSettings,
    first_version: int,
    now: float,
    last_known: LastKnownByVersion,
) -> Renumbering:
    """Make the published weights `first_version`, whose round is published but not committed."""
    published = get_record(snapshot, keys.PUBLISHED, Published)
    committed_version = get_record(snapshot, keys.COMMITTED, int)
    offset, archive = first_version - published.version, get_archive(snapshot)
    frames, archived_keys = encode_rounds(
        snapshot, range(archive.watermark + 1, committed_version + 1)
    )
    segment = ArchiveSegment(first_version - 1, create_reference("archive", len(frames)))
    encoded = encode_json(replace(checkpoint, state=shift_state(checkpoint.state, offset)))
    checkpoint_reference = create_reference("checkpoint", len(encoded))
    restored = replace(
        published,
        version=first_version,
        published_at=now,
        checkpoint=checkpoint_reference,
        lineage=published.lineage.add_entries(
            LineageEntry(first_version, published.version, "backup")
        ),
    )
    values = _shift_records(snapshot, set(archived_keys), published.version, offset)
    if committed_version == published.version:
        # That round keeps its number and its updates. Its evaluations are of the same digest.
        restored = replace(restored, participant_count=0)
        values.pop(keys.build_key(keys.REJECTIONS, first_version), None)
        values[keys.build_key(keys.ROUNDS, first_version)] = encode_json(
            _create_restore_round(snapshot, configured, checkpoint.state, restored)
        )
    elif find_lineage_version(snapshot, published.version) < published.version:
        # The commit needs the scores of the previous round, which keeps its number.
        key = keys.build_key(keys.ROUNDS, first_version)
        scores = collect_last_known(snapshot, published)
        values[key] = encode_json(
            replace(decode_json(RoundRecord, values[key]), inherited_scores=scores)
        )
    open_round = get_record(snapshot, keys.OPEN_ROUND, OpenRound)
    if replacement := find_record(snapshot, keys.REPLACEMENT, Replacement):
        shifted = replace(replacement, version=replacement.version + offset, requested_at=now)
        values[keys.REPLACEMENT] = encode_json(shifted)
        schema = values.pop(keys.build_key(keys.SCHEMAS, replacement.version))
        values[keys.build_key(keys.SCHEMAS, shifted.version)] = schema
        if open_round.schema_version == replacement.version:
            open_round = replace(open_round, schema_version=shifted.version)
    values |= {
        keys.PUBLISHED: encode_json(restored),
        keys.OPEN_ROUND: encode_json(
            replace(open_round, number=open_round.number + offset, opened_at=now)
        ),
        keys.ARCHIVE: encode_json(replace(archive, segments=(*archive.segments, segment))),
        **list_version_records(restored),
    }
    releases = renumber_releases(snapshot, offset, now, last_known)
    deleted_prefixes = tuple(releases.delete_prefixes)
    values = {key: value for key, value in values.items() if not key.startswith(deleted_prefixes)}
    values |= releases.puts
    values |= _renumber_release_evaluations(snapshot, decode_json(Releases, values[keys.RELEASES]))
    return Renumbering(values, {segment.reference: frames, checkpoint_reference: encoded})


def _renumber_release_evaluations(snapshot: Snapshot, restored: Releases) -> dict[str, bytes]:
    """Give the members' latest evaluations of the backup's release its new number."""
    if not (previous := get_releases(snapshot).current) or not restored.current:
        return {}
    return {
        entry.key: encode_json(replace(record, number=restored.current.number))
        for entry in snapshot.list(keys.RELEASE_EVALUATIONS)
        if (record := decode_json(ReleaseEvaluation, entry.value)).number == previous.number
    }


def _shift_records(
    snapshot: Snapshot, archived_keys: set[str], version: int, offset: int
) -> dict[str, bytes]:
    """Drop the records of rounds before `version`, and shift the others."""
    values = {}
    for entry in snapshot.list(""):
        key, prefix = entry.key, "".join(entry.key.partition("/")[:2])
        if key.startswith(_INITIAL_EVALUATIONS):  # Version 0 has no round that archives them.
            values[key] = entry.value
        if key in archived_keys or prefix == keys.DIGESTS:
            continue
        if prefix in _NUMBERED_PREFIXES:
            number, separator, rest = key.removeprefix(prefix).partition("/")
            if int(number) < version:
                continue
            key = keys.build_key(prefix, int(number) + offset) + separator + rest
        values[key] = _shift_fields(prefix, entry.value, version, offset)
    return values


def _shift_fields(prefix: str, value: bytes, version: int, offset: int) -> bytes:
    if prefix == keys.VERSIONS:
        return encode_json(replace(decode_json(RetainedVersion, value), is_from_backup=True))
    if prefix not in (keys.ROUNDS, keys.EVALUATIONS, keys.UPDATES, keys.ADMISSIONS):
        return value
    record = json.loads(value)
    if prefix == keys.ROUNDS:
        record["number"] += offset
    elif prefix == keys.EVALUATIONS:
        record["version"] += offset
    else:
        if record["round_number"] > version:  # It has not been aggregated yet.
            record["base_version"] += offset
        record["round_number"] += offset
    return json.dumps(record).encode()


def shift_state(state: AggregatorState, offset: int) -> AggregatorState:
    """Add `offset` to every version number in `state`.

    An earlier last good version stays retained under its own number. Discarded ranges are
    clipped to the skipped numbers, since an old one would land on versions that were published.
    """
    entries = tuple(
        LineageEntry(version + offset, max(restored_version + offset, state.version), "restore")
        for version, restored_version in state.lineage.restores
        if version - 1 + offset > state.version
    )
    is_good = state.guard.last_good_version == state.version
    guard = replace(
        state.guard,
        last_good_version=state.guard.last_good_version + (offset if is_good else 0),
        failures={
            member_id: replace(
                failure,
                first_version=failure.first_version + offset,
                version=failure.version + offset,
            )
            for member_id, failure in state.guard.failures.items()
        },
    )
    updates = {
        member_id: replace(stored, base_version=stored.base_version + offset)
        for member_id, stored in state.history.updates.items()
    }
    return replace(
        state,
        version=state.version + offset,
        guard=guard,
        losses={
            member_id: replace(loss, version=loss.version + offset)
            for member_id, loss in state.losses.items()
        },
        history=replace(state.history, updates=updates),
        lineage=Lineage(entries),
    )


def _create_restore_round(
    snapshot: Snapshot, configured: RoundSettings, state: AggregatorState, restored: Published
) -> RoundRecord:
    now = restored.published_at
    publication = Publication(
        digest=restored.model.digest,
        published_at=now,
        updates=(),
        rejections={},
        layers=(),
        step_size=state.step.applied_size if state.step else 0.0,
        outlier_member_ids=(),
        restored_version=state.version,
        restore_reason=f"an administrator restored a backup of version {state.version}",
        timings={},
        policy_version=POLICY_VERSION,
    )
    settings = apply_overrides(snapshot, configured)
    record = RoundRecord(restored.version, now, now, settings.strategy, {}, None, (), publication)
    metric = resolve_metric_name(settings.primary_metric, settings.alert_rate)
    return replace(record, policy_settings=settings.get_policy_settings(), primary_metric=metric)
