"""Commit a published round together with its report (P5)."""

import logging
import time

from layerfair.archive.frames import decode_content, split_frames
from layerfair.archive.lookup import RoundLookup
from layerfair.coordinator.term import Term
from layerfair.metadata import Snapshot
from layerfair.rounds import keys, transitions
from layerfair.rounds.records import CommittedRound, RoundRecord, get_archive, get_record
from layerfair.rounds.schedule import RoundState
from layerfair.storage.reader import ObjectLostError, read_object

logger = logging.getLogger(__name__)


async def commit_published_round(
    term: Term, lookup: RoundLookup, state: RoundState, guard_snapshot: Snapshot
) -> None:
    details = await term.metadata.read(*transitions.list_commit_ranges(state))
    round_key = keys.build_key(keys.ROUNDS, state.published.version)
    publication, restored = get_record(details, round_key, RoundRecord).publication, None
    if publication and publication.restored_version:
        restored = await _read_round(term, lookup, publication.restored_version)
    now = time.time()
    await term.commit(transitions.commit_round(state, guard_snapshot, details, now, restored))


async def _read_round(term: Term, lookup: RoundLookup, number: int) -> CommittedRound | None:
    """Return None for a round that is lost, or was skipped when a backup was restored.

    An archived round is read from its segment, since the index can take minutes to rebuild.
    """
    archive = get_archive(await term.metadata.read(keys.ARCHIVE))
    if number > archive.watermark:
        return await lookup.get_round(number)
    segment = next(segment for segment in archive.segments if segment.last_round >= number)
    try:
        frames = split_frames(await read_object(term.network, segment.reference), number - 1)
    except ObjectLostError as error:
        if get_archive(await term.metadata.read(keys.ARCHIVE)) != archive:
            raise  # The segment may have been merged into another.
        logger.warning("absent members have no scores of version %d: %s", number, error)
        return None
    return decode_content(frames[number]).committed if number in frames else None
