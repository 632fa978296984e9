"""The stored references of members, and the targets and results of workers.

Only a publication or a revocation deletes a result, and both end the attempts that could read its
row. A worker therefore never causes the collection of a row that a round is reading.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from operator import not_
from typing import Annotated, TypeVar

from pydantic import Field

from layerfair._support.serialization import decode_json, encode_json
from layerfair.aggregation import AggregatorState
from layerfair.aggregation.policies.stand_in import are_targets_valid
from layerfair.metadata import MetadataStore, Snapshot, Transaction
from layerfair.protocol.stand_in import StandInSummary
from layerfair.protocol.stand_in_coverage import StandInCoverage
from layerfair.protocol.stand_in_tasks import (
    PROGRAM_METADATA_KEY,
    StandInResult,
    decode_program_fields,
)
from layerfair.rounds import keys
from layerfair.rounds.last_known import LATEST_RANGES, list_latest_evaluations
from layerfair.rounds.records import Member, Published, find_record, get_record, list_records
from layerfair.rounds.releases.records import Release, get_releases
from layerfair.storage.layout import ObjectReference
from layerfair.tensors import ModelSchema

T = TypeVar("T")

REFERENCE_RANGE = keys.build_range(keys.REFERENCES)
TARGETS_RANGE = keys.build_range(keys.STAND_IN_TARGETS)
RESULT_RANGE = keys.build_range(keys.STAND_IN_RESULTS)
# These decide which targets are valid.
RELEASE_KEYS = (keys.PUBLISHED, keys.RELEASES)
# A replacement was untrained if most members' losses fall below this share of their first ones.
_UNTRAINED_LOSS_RATIO = 0.5


@dataclass(frozen=True)
class StoredReference:
    file: ObjectReference
    received_version: int
    """The published version when the file arrived."""


@dataclass(frozen=True)
class StoredTargets:
    """They exist only while the member is overdue, and too few similar members attend."""

    file: ObjectReference
    release_version: int
    matches_old_targets: Annotated[bool, Field(exclude_if=not_)] = False
    """Whether they are a replacement's first outputs, and resemble the replaced model's targets."""


@dataclass(frozen=True)
class StoredResult:
    result: StandInResult
    row: ObjectReference | None


@dataclass(frozen=True)
class StandInRow:
    summary: StandInSummary
    reference: ObjectReference


@dataclass(frozen=True)
class StandInState:
    """Written by each publication, while any member is overdue."""

    is_due: bool = False
    """Whether an overdue member has a reference, so that the published version needs a result."""
    coverage: StandInCoverage | None = None


def get_stand_in_state(snapshot: Snapshot) -> StandInState:
    return find_record(snapshot, keys.STAND_IN_STATE, StandInState) or StandInState()


def find_newest_result(snapshot: Snapshot) -> StoredResult | None:
    entries = snapshot.list(keys.STAND_IN_RESULTS)
    return decode_json(StoredResult, entries[-1].value) if entries else None


def get_references(snapshot: Snapshot) -> dict[str, StoredReference]:
    return _get_member_records(snapshot, keys.REFERENCES, StoredReference)


def get_targets(snapshot: Snapshot) -> dict[str, StoredTargets]:
    return _get_member_records(snapshot, keys.STAND_IN_TARGETS, StoredTargets)


def get_valid_targets(snapshot: Snapshot) -> dict[str, StoredTargets]:
    """`snapshot` has `RELEASE_KEYS`. The next publication deletes the others, unless replaced."""
    targets = get_targets(snapshot)
    versions = select_valid_versions(snapshot, {item.release_version for item in targets.values()})
    return {key: stored for key, stored in targets.items() if stored.release_version in versions}


def list_replaced_ids(snapshot: Snapshot) -> set[str]:
    """Return the members whose targets are outputs of a model that has been replaced.

    No stand-in uses those. They only show whether the replacement was trained for the member, in
    which case the outputs of its first version become the targets.
    """
    version = get_record(snapshot, keys.PUBLISHED, Published).lineage.schema_version
    return {key for key, item in get_targets(snapshot).items() if item.release_version < version}


def select_valid_versions(snapshot: Snapshot, versions: Iterable[int]) -> set[int]:
    """Return those of the releases' `versions` whose outputs a stand-in may preserve."""
    release = get_releases(snapshot).current
    published = get_record(snapshot, keys.PUBLISHED, Published)
    return {
        version
        for version in versions
        if release
        and are_targets_valid(version, release.version, published.lineage, published.version)
    }


def _get_member_records(snapshot: Snapshot, prefix: str, record_type: type[T]) -> dict[str, T]:
    return {
        keys.parse_last_part(entry.key): decode_json(record_type, entry.value)
        for entry in snapshot.list(prefix)
    }


def find_target_release(snapshot: Snapshot) -> Release | None:
    """Return the current release, unless a restore or a model replacement has discarded it."""
    release = get_releases(snapshot).current
    return release if release and select_valid_versions(snapshot, [release.version]) else None


async def read_earlier_versions(metadata: MetadataStore, schema_version: int) -> dict[str, int]:
    """Return the version of each enrolled member's last evaluation or reference.

    These outlast a model replacement, which empties the aggregator's state.
    """
    if not schema_version:
        return {}
    snapshot = await metadata.read(
        keys.PUBLISHED, keys.build_range(keys.MEMBERS), REFERENCE_RANGE, *LATEST_RANGES
    )
    lineage = get_record(snapshot, keys.PUBLISHED, Published).lineage
    pairs = [(entry.version, entry.member_id) for entry in list_latest_evaluations(snapshot)]
    pairs += [(item.received_version, key) for key, item in get_references(snapshot).items()]
    members = list_records(snapshot, keys.MEMBERS, Member)
    enrolled_ids = {member.member_id for member in members if member.revoked_at is None}
    # The restore of a backup skips version numbers, which are no missed rounds.
    offsets = [
        (restored_version, version - restored_version)
        for version, restored_version, cause in lineage.entries
        if cause == "backup" and restored_version is not None
    ]
    return {
        member_id: version + sum(offset for last, offset in offsets if version <= last)
        for version, member_id in sorted(pairs)
        if member_id in enrolled_ids
    }


def select_preserved_versions(
    snapshot: Snapshot, earlier_versions: dict[str, int], state: AggregatorState
) -> dict[str, int]:
    """Return `earlier_versions`, without the members for which a replacement seems untrained.

    Its first release then has nothing to preserve for the members that have not attended since,
    and a stand-in would only keep them from gaining from the others. A recovery from drift halves
    the losses too, so they do not decide for a member whose old targets match, or may still do so.
    """
    has_fallen = [
        loss.latest < _UNTRAINED_LOSS_RATIO * loss.first for loss in state.losses.values()
    ]
    if 2 * sum(has_fallen) <= len(has_fallen):
        return earlier_versions
    replaced_ids = list_replaced_ids(snapshot)
    return {
        key: earlier_versions[key]
        for key, stored in get_targets(snapshot).items()
        if key in earlier_versions and (stored.matches_old_targets or key in replaced_ids)
    }


def list_member_keys(member_id: str) -> list[str]:
    """Return the keys of the member's reference and targets."""
    return [keys.build_key(p, member_id) for p in (keys.REFERENCES, keys.STAND_IN_TARGETS)]


def find_newest_row(snapshot: Snapshot) -> StandInRow | None:
    stored = find_newest_result(snapshot)
    return StandInRow(stored.result.summary, stored.row) if stored and stored.row else None


def list_stand_in_objects(snapshot: Snapshot) -> list[ObjectReference | None]:
    return [
        *(stored.file for stored in get_references(snapshot).values()),
        *(stored.file for stored in get_targets(snapshot).values()),
        *(stored.row for stored in list_records(snapshot, keys.STAND_IN_RESULTS, StoredResult)),
    ]


def withdraw_reference(member_id: str) -> Transaction:
    """Delete the member's reference. Running tasks stay valid, or a member could fail them all."""
    deletes = list_member_keys(member_id)
    return Transaction(puts={keys.REFERENCE_DELETION: encode_json(True)}, deletes=deletes)


def revoke_reference(member_id: str) -> Transaction:
    """Like `withdraw_reference`, but also fail the tasks that may have read it."""
    fence = Transaction(puts={keys.STAND_IN_REVOCATION: encode_json(True)})
    return withdraw_reference(member_id).merge(fence)


def plan_model_replacement(old_schema: ModelSchema, new_schema: ModelSchema) -> Transaction:
    """Drop the old model's results, and fail the running tasks.

    An absent member cannot send another reference, so those stay unless the inputs have changed.
    Their targets stay too, for `list_replaced_ids`.
    """
    old_inputs, new_inputs = map(_find_inputs, (old_schema, new_schema))
    has_other_inputs = None not in (old_inputs, new_inputs) and old_inputs != new_inputs
    prefixes = [keys.STAND_IN_TARGETS, keys.REFERENCES] if has_other_inputs else []
    return Transaction(
        puts=dict.fromkeys((keys.STAND_IN_REVOCATION, keys.REFERENCE_DELETION), encode_json(True)),
        deletes=[keys.STAND_IN_STATE],
        delete_prefixes=[keys.STAND_IN_RESULTS, *prefixes],
    )


def _find_inputs(schema: ModelSchema) -> dict[str, object] | None:
    """Return the row shape of each input, or None if the model has no readable program."""
    try:
        fields = decode_program_fields(schema.header_metadata[PROGRAM_METADATA_KEY])
        return {name: shape for name, _, shape in dict(fields["inputs"]).values()}
    except (KeyError, TypeError, ValueError):
        return None
