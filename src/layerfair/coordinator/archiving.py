"""Move finished rounds from metadata to durable objects, so that metadata stays bounded."""

import asyncio
from collections import defaultdict

from layerfair._support.serialization import encode_json
from layerfair._support.task_failures import NextWork
from layerfair.archive.frames import ArchivedRound, encode_frame, is_round_lost
from layerfair.coordinator.fenced_term import Term
from layerfair.metadata import Snapshot, Transaction
from layerfair.rounds import keys
from layerfair.rounds.last_known import extend_archived_counts
from layerfair.rounds.receipts import derive_outcome
from layerfair.rounds.records import (
    Archive,
    ArchiveSegment,
    CommittedRound,
    LiveSettings,
    RoundRecord,
    Update,
    find_record,
    get_archive,
    get_record,
    get_revisions,
    get_settings,
    list_evaluations,
    list_records,
)
from layerfair.storage.catalog import declare_intent
from layerfair.storage.confirmation import confirm_snapshot
from layerfair.storage.layout import create_reference
from layerfair.storage.reader import read_object
from layerfair.storage.writer import create_memory_source, write_object

EVALUATION_WINDOW_ROUNDS = 32
_MAX_SEGMENT_BYTES = 32 << 20
BATCH_ROUNDS = 8
_MAX_DELETES = 2000  # Per transaction. An update's key has up to 2.3 kB.


def get_archive_window(settings: LiveSettings) -> int:
    """Return how many later rounds must be committed before a round is archived."""
    return max(EVALUATION_WINDOW_ROUNDS, settings.max_staleness + 1)


async def archive_rounds(term: Term) -> NextWork:
    """Archive the oldest batch of rounds that has left the evaluation and staleness windows.

    If there is none, wait for a change.
    """
    input_keys = (keys.ARCHIVE, keys.COMMITTED, *keys.SETTINGS_KEYS)
    state_snapshot = await term.metadata.read(*input_keys)
    archive, settings = get_archive(state_snapshot), get_settings(state_snapshot)
    numbers = range(archive.watermark + 1, archive.watermark + 1 + BATCH_ROUNDS)
    if numbers[-1] + get_archive_window(settings) > get_record(state_snapshot, keys.COMMITTED, int):
        return term.metadata.wait_for_change(input_keys, state_snapshot.revision)
    await confirm_snapshot(term.network, state_snapshot)
    # Closing the evaluation window first makes the reports final. Version 0 has no round.
    versions = range(archive.watermark, numbers.stop)
    if not await term.commit(
        Transaction(deletes=[keys.build_key(keys.DIGESTS, v) for v in versions])
    ):
        return None
    round_keys = [keys.build_key(p, n) for p in (keys.ROUNDS, keys.REJECTIONS) for n in numbers]
    # No segment holds the evaluations of version 0, so they stay.
    evaluations = [keys.build_range(keys.EVALUATIONS, version) for version in versions if version]
    snapshot = await term.metadata.read(
        *round_keys, *evaluations, keys.build_range(keys.UPDATES), keys.ARCHIVE
    )
    await confirm_snapshot(term.network, snapshot)
    content, update_keys = await asyncio.to_thread(encode_rounds, snapshot, numbers)
    deletion = Transaction(
        get_revisions(snapshot, *round_keys),  # An erasure rewrites those of a paused model.
        deletes=round_keys + update_keys[:_MAX_DELETES],
        delete_prefixes=[key_range.key for key_range in evaluations],
    )
    counts = extend_archived_counts(archive, snapshot, numbers)
    if await append_segment(
        term, state_snapshot, keys.ARCHIVE, numbers[-1], content, deletion, counts
    ):
        # Readers ignore update keys below the watermark, and the next batch retries these.
        for start in range(_MAX_DELETES, len(update_keys), _MAX_DELETES):
            await term.commit(Transaction(deletes=update_keys[start : start + _MAX_DELETES]))
    return None


async def append_segment(
    term: Term,
    snapshot: Snapshot,
    key: str,
    last_number: int,
    content: bytes,
    deletion: Transaction,
    evaluation_counts: dict[int, int] | None = None,
) -> bool:
    """Add the frames up to `last_number` to the archive at `key`, and commit `deletion` with it."""
    archive = find_record(snapshot, key, Archive) or Archive()
    segments = list(archive.segments)
    # Merging like a binary counter keeps the number of segments small.
    while segments and segments[-1].reference.size <= min(
        2 * len(content), _MAX_SEGMENT_BYTES // 2
    ):
        content = await read_object(term.network, segments.pop().reference) + content
    reference = create_reference("archive", len(content))
    async with declare_intent(term.metadata, reference) as intent:
        await write_object(term.network, reference, create_memory_source(content))
        segments.append(ArchiveSegment(last_number, reference))
        archive = Archive(tuple(segments), archive.lost_rounds, evaluation_counts or {})
        transaction = Transaction(get_revisions(snapshot, key), {key: encode_json(archive)})
        return await intent.commit(
            term.metadata, term.fence_transaction(transaction.merge(deletion))
        )


def encode_rounds(snapshot: Snapshot, numbers: range) -> tuple[bytes, list[str]]:
    """Return the rounds' frames, and the keys of all updates up to the last of these rounds."""
    updates_by_round = defaultdict(list)
    update_keys = []
    for update in list_records(snapshot, keys.UPDATES, Update):
        if update.round_number < numbers.stop:
            updates_by_round[update.round_number].append(update)
            update_keys.append(keys.build_key(keys.UPDATES, update.member_id, update.update_id))
    frames = []
    for number in numbers:
        if is_round_lost(get_archive(snapshot), number):
            # Its receipts are kept, in a frame whose record has no commitment.
            record = RoundRecord(number, 0, 0, "average", {}, None, ())
            rejection_key = keys.build_key(keys.REJECTIONS, number)
            rejections = find_record(snapshot, rejection_key, dict[str, str]) or {}
        else:
            record = get_record(snapshot, keys.build_key(keys.ROUNDS, number), RoundRecord)
            rejections = record.publication.rejections if record.publication else {}
        outcomes = tuple(derive_outcome(u, number, rejections) for u in updates_by_round[number])
        committed = CommittedRound(record, list_evaluations(snapshot, number))
        frames.append(encode_frame(ArchivedRound(committed, outcomes)))
    return b"".join(frames), update_keys
