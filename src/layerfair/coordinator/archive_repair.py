"""Replace an archive segment that too few servers can read, so that archiving and backups go on.

The new segment has the rounds that the old one's intact stripes or the local index still hold. Any
others are recorded as lost.
"""

import asyncio
import logging
from dataclasses import dataclass, replace
from itertools import pairwise

from layerfair._support.ranges import join_ranges
from layerfair._support.serialization import encode_json
from layerfair._support.text import format_ranges
from layerfair.archive.frames import find_intact_frames, join_frames
from layerfair.archive.index import ArchiveIndex
from layerfair.coordinator.fenced_term import Term
from layerfair.coordinator.lost_records import drop_lost_records
from layerfair.metadata import Transaction
from layerfair.rounds import keys
from layerfair.rounds.records import Archive, find_record, get_record, get_revisions
from layerfair.storage.catalog import declare_intent
from layerfair.storage.confirmation import confirm_snapshot
from layerfair.storage.layout import ObjectReference, create_reference
from layerfair.storage.network import ShardNetwork
from layerfair.storage.reader import ObjectLostError, open_reader
from layerfair.storage.writer import create_memory_source, write_object

logger = logging.getLogger(__name__)

_NOUN_BY_KEY = {keys.ARCHIVE: "rounds", keys.RELEASE_ARCHIVE: "releases"}


@dataclass
class ArchiveRepair:
    term: Term
    index: ArchiveIndex
    _has_checked: bool = False

    async def repair_if_due(self) -> None:
        """Check once a term, since no server reports a segment that a backup omitted as missing."""
        table = self.term.network.table
        missing_counts = (table.get_health(index).missing_shard_count for index in table.list_up())
        if not self._has_checked or any(missing_counts):
            self._has_checked = await _repair_archive(self.term, self.index)


async def _repair_archive(term: Term, index: ArchiveIndex) -> bool:
    """Replace every segment with an unreadable stripe, or return False if a server is down."""
    if len(term.network.list_reachable()) < term.network.table.server_count:
        return False
    await drop_lost_records(term)
    snapshot = await term.metadata.read(*_NOUN_BY_KEY)
    references = {
        segment.reference: key
        for key in _NOUN_BY_KEY
        for segment in (find_record(snapshot, key, Archive) or Archive()).segments
    }
    if not references:
        return True
    object_ids = [reference.object_id for reference in references]
    reader = await open_reader(term.network, object_ids, is_intact_required=True)
    for reference in () if reader.unresponsive_servers else references:
        shard_indexes = {shard for _, shard in reader.holders.get(reference.object_id, ())}
        if reference.size and len(shard_indexes) < term.network.table.majority_count:
            content, is_complete = await _read_remaining_stripes(term.network, reference)
            if not is_complete:
                key = references[reference]
                own_index = index if key == keys.ARCHIVE else None
                await _replace_segment(term, key, own_index, reference, content)
    return not reader.unresponsive_servers


async def _read_remaining_stripes(
    network: ShardNetwork, reference: ObjectReference
) -> tuple[bytes, bool]:
    """Return the object with zeros for its lost stripes, and whether there were none."""
    reader = await open_reader(network, [reference.object_id])
    layout, content, is_complete = network.get_layout(reference), bytearray(reference.size), True
    for stripe_index in range(layout.stripe_count):
        start, stop = layout.get_byte_range(stripes := range(stripe_index, stripe_index + 1))
        try:
            content[start:stop] = await reader.read_stripes(reference, stripes)
        except ObjectLostError:
            is_complete = False
    return bytes(content), is_complete


def _recover_frames(
    index: ArchiveIndex | None, damaged_content: bytes, numbers: range
) -> tuple[bytes, list[tuple[int, int]]]:
    """Return a new segment for `numbers`, and the inclusive ranges that it lacks."""
    is_indexed, indexed = index.read_contents(numbers) if index else (False, {})
    contents = find_intact_frames(damaged_content + join_frames(indexed), numbers)
    if is_indexed:  # Only the index knows which numbers a restore has skipped.
        return join_frames(contents), [(n, n) for n in indexed.keys() - contents.keys()]
    bounds = pairwise([numbers.start - 1, *sorted(contents), numbers.stop])
    return join_frames(contents), [(low + 1, high - 1) for low, high in bounds if high > low + 1]


async def _replace_segment(
    term: Term,
    key: str,
    index: ArchiveIndex | None,
    damaged: ObjectReference,
    damaged_content: bytes,
) -> None:
    snapshot = await term.metadata.read(key)
    archive = get_record(snapshot, key, Archive)
    segments = list(archive.segments)
    position = next((i for i, item in enumerate(segments) if item.reference == damaged), None)
    if position is None:  # It was merged into another segment, and then deleted.
        return
    await confirm_snapshot(term.network, snapshot)
    first_round = segments[position - 1].last_round + 1 if position else 1
    numbers = range(first_round, segments[position].last_round + 1)
    content, lost = await asyncio.to_thread(_recover_frames, index, damaged_content, numbers)
    reference = create_reference("archive", len(content))
    segments[position] = replace(segments[position], reference=reference)
    lost_rounds = join_ranges([*archive.lost_rounds, *lost])
    repaired = replace(archive, segments=tuple(segments), lost_rounds=lost_rounds)
    puts = {key: encode_json(repaired)}
    async with declare_intent(term.metadata, reference) as intent:
        await write_object(term.network, reference, create_memory_source(content))
        transaction = term.fence_transaction(Transaction(get_revisions(snapshot, key), puts))
        if await intent.commit(term.metadata, transaction):
            logger.error(
                "the archive of %s %s was damaged on more than a minority of servers, and has been "
                "rebuilt; lost: %s",
                _NOUN_BY_KEY[key],
                format_ranges([(numbers[0], numbers[-1])]),
                format_ranges(join_ranges(lost)) or "none",
            )
