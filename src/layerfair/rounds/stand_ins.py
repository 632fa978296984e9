"""The stored references of members, and the targets and results of workers, with no I/O.

Only a publication or a revocation deletes a result, and both end the attempts that could read its
row. A worker therefore never causes the collection of a row that a round is reading.
"""

from dataclasses import dataclass
from typing import TypeVar

from layerfair._support.serialization import decode_json, encode_json
from layerfair.metadata import Snapshot, Transaction
from layerfair.protocol.stand_in import StandInSummary
from layerfair.protocol.stand_in_coverage import StandInCoverage
from layerfair.protocol.stand_in_tasks import StandInResult
from layerfair.rounds import keys
from layerfair.rounds.records import Published, find_record, get_record, list_records
from layerfair.rounds.releases.records import Release, get_releases
from layerfair.storage.layout import ObjectReference

T = TypeVar("T")

REFERENCE_RANGE = keys.build_range(keys.REFERENCES)
TARGETS_RANGE = keys.build_range(keys.STAND_IN_TARGETS)
RESULT_RANGE = keys.build_range(keys.STAND_IN_RESULTS)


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


def _get_member_records(snapshot: Snapshot, prefix: str, record_type: type[T]) -> dict[str, T]:
    return {
        keys.parse_last_part(entry.key): decode_json(record_type, entry.value)
        for entry in snapshot.list(prefix)
    }


def find_target_release(snapshot: Snapshot) -> Release | None:
    """Return the current release, unless it precedes a model replacement."""
    release, published = (
        get_releases(snapshot).current,
        get_record(snapshot, keys.PUBLISHED, Published),
    )
    return release if release and release.version >= published.lineage.schema_version else None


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
