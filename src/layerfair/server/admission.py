"""Admit a durable update to whichever round is open, at most once per update ID (P1)."""

from dataclasses import dataclass, replace

from layerfair._support.serialization import encode_json
from layerfair._support.text import format_count
from layerfair.archive.lookup import RoundLookup, list_outcome_keys
from layerfair.compute.row_objects import get_row_encoding
from layerfair.errors import RequestError
from layerfair.metadata import Snapshot, Transaction
from layerfair.protocol.receipts import Receipt
from layerfair.protocol.update_direction import UpdateDirection
from layerfair.rounds import keys
from layerfair.rounds.evaluations import BoundEvaluation, check_digest, plan_evaluation
from layerfair.rounds.members import confirm_member
from layerfair.rounds.receipts import UpdateOutcome
from layerfair.rounds.records import (
    OpenRound,
    Published,
    RetainedVersion,
    Update,
    find_record,
    get_record,
    get_revisions,
    get_settings,
)
from layerfair.rounds.schemas import describe_replacement
from layerfair.storage.catalog import Intent
from layerfair.storage.layout import ObjectReference

# Every update leaves a receipt in metadata until its round is archived, also when superseded.
MAX_UPDATES_PER_ROUND = 100


@dataclass(frozen=True)
class Submission:
    update_id: str
    base: BoundEvaluation
    credential_key: str
    update_direction: UpdateDirection = "weights"
    local_buffer_indexes: tuple[int, ...] = ()

    def list_keys(self) -> list[str]:
        return [
            *list_outcome_keys(self.base.member_id, self.update_id),
            *self.base.list_keys(),
            keys.build_key(keys.VERSIONS, self.base.version),
            self.credential_key,
            keys.OPEN_ROUND,
            *keys.SETTINGS_KEYS,
        ]

    def get_admission_key(self, snapshot: Snapshot) -> str:
        number = get_record(snapshot, keys.OPEN_ROUND, OpenRound).number
        return keys.build_key(keys.ADMISSIONS, number, self.base.member_id)


def check_admissible(snapshot: Snapshot, submission: Submission) -> Transaction:
    """Raise if a new update would be refused. Return the writes of its evaluation."""
    confirm_member(snapshot, submission.credential_key, submission.base.member_id)
    version = submission.base.version
    open_round = get_record(snapshot, keys.OPEN_ROUND, OpenRound)
    if version < open_round.schema_version:
        raise RequestError("stale_update", describe_replacement(open_round.schema_version))
    staleness = open_round.number - 1 - version
    max_staleness = get_settings(snapshot).max_staleness
    if staleness > max_staleness:
        raise RequestError(
            "stale_update",
            f"base version {version} is {format_count(staleness, 'version')} old, and "
            f"max_staleness is {max_staleness}; fetch the latest model and train again",
        )
    if version <= get_record(snapshot, keys.PUBLISHED, Published).version and not snapshot.get(
        keys.build_key(keys.DIGESTS, version)
    ):
        _check_final_base(snapshot, submission.base)
        return Transaction()
    return plan_evaluation(snapshot, submission.base)


def _check_final_base(snapshot: Snapshot, base: BoundEvaluation) -> None:
    """Check a base whose report became final in a restore, or at a lower `max_staleness`."""
    retained = find_record(snapshot, keys.build_key(keys.VERSIONS, base.version), RetainedVersion)
    # The restores of 0.3 did not set `is_from_backup`.
    is_discarded = get_record(snapshot, keys.PUBLISHED, Published).lineage.is_discarded(
        base.version
    )
    if retained is None or retained.is_from_backup or is_discarded:
        raise RequestError(
            "stale_update",
            f"base version {base.version} has expired; fetch the latest model and train again",
        )
    check_digest(base, retained.model.digest)


def plan_admission(
    snapshot: Snapshot, submission: Submission, content_digest: str, reference: ObjectReference
) -> Transaction:
    """Return the transaction that records the update in the open round.

    Comparing the archive key fails the admission if a duplicate was archived meanwhile.
    """
    evaluation_writes, base = check_admissible(snapshot, submission), submission.base
    update = Update(
        member_id=base.member_id,
        update_id=submission.update_id,
        base_version=base.version,
        loss=base.evaluation.loss,
        sample_count=base.evaluation.sample_count,
        round_number=get_record(snapshot, keys.OPEN_ROUND, OpenRound).number,
        content_digest=content_digest,
        reference=reference,
        encoding=get_row_encoding(reference.object_id) or "float32",
        update_direction=submission.update_direction,
        local_buffer_indexes=submission.local_buffer_indexes,
    )
    update_key = keys.build_key(keys.UPDATES, base.member_id, submission.update_id)
    admission_key = submission.get_admission_key(snapshot)
    puts = dict.fromkeys((update_key, admission_key), encode_json(update))
    if previous := find_record(snapshot, admission_key, Update):
        if previous.update_count >= MAX_UPDATES_PER_ROUND:
            raise RequestError(
                "rate_limited",
                f"round {update.round_number} has admitted {MAX_UPDATES_PER_ROUND} updates of "
                "this member, which is the limit; the next round accepts more",
            )
        admission = replace(update, update_count=previous.update_count + 1)
        puts[admission_key] = encode_json(admission)
        previous_key = keys.build_key(keys.UPDATES, base.member_id, previous.update_id)
        puts[previous_key] = encode_json(replace(previous, superseded_by=update.update_id))
    compared_keys = (
        update_key,
        admission_key,
        keys.OPEN_ROUND,
        keys.ARCHIVE,
        submission.credential_key,
    )
    return Transaction(
        {**get_revisions(snapshot, *compared_keys), **evaluation_writes.expected_revisions},
        {**puts, **evaluation_writes.puts},
        deletes=[keys.build_key(keys.REFUSALS, base.member_id)],
    )


def match_duplicate(outcome: UpdateOutcome, content_digest: str) -> Receipt:
    if outcome.content_digest != content_digest:
        raise RequestError(
            "update_id_conflict",
            f"update_id {outcome.receipt.update_id!r} was admitted to round "
            f"{outcome.receipt.round_number} with other weights, base version or evaluation",
        )
    return outcome.receipt


async def admit_update(
    lookup: RoundLookup,
    submission: Submission,
    snapshot: Snapshot,
    content_digest: str,
    intent: Intent,
) -> Receipt | None:
    """Return the receipt, or None if the intent was aborted and the object must be written again.

    `snapshot` is an earlier read of `list_keys` in which the update ID was unused. It need not be
    current or hold the admission key, since the transaction compares everything that matters.
    """
    while True:
        transaction = plan_admission(snapshot, submission, content_digest, intent.references[0])
        if await intent.commit(lookup.metadata, transaction):
            number = get_record(snapshot, keys.OPEN_ROUND, OpenRound).number
            return Receipt(submission.update_id, "pending", number)
        snapshot = await lookup.metadata.read(
            *submission.list_keys(), *intent.keys, submission.get_admission_key(snapshot)
        )
        if outcome := await lookup.find_outcome(
            submission.base.member_id, submission.update_id, snapshot
        ):
            return match_duplicate(outcome, content_digest)
        if snapshot.get(intent.keys[0]) is None:
            return None
