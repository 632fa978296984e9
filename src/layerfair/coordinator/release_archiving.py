"""Keep the metadata of releases and candidates bounded."""

import asyncio
import zlib

from layerfair._support.serialization import encode_json
from layerfair._support.task_failures import NextWork
from layerfair.archive.frames import join_frames
from layerfair.archive.release_lookup import (
    RECENT_REPORT_COUNT,
    ArchivedRelease,
    list_numbers,
)
from layerfair.coordinator.archiving import append_segment
from layerfair.coordinator.candidates import wait_for_release_change
from layerfair.coordinator.fenced_term import Term
from layerfair.metadata import Transaction
from layerfair.rounds import keys
from layerfair.rounds.records import get_record
from layerfair.rounds.releases.records import ReleaseResults, get_releases
from layerfair.storage.confirmation import confirm_snapshot

# Two more than are listed, so that a list does not lose a report while it is being built.
_KEPT_COUNT = RECENT_REPORT_COUNT + 2


async def archive_release_reports(term: Term) -> NextWork:
    """Delete the reports of old candidates, archive those of old releases, and wait for more."""
    prefixes = (keys.RELEASE_RESULTS, keys.CANDIDATE_RESULTS)
    ranges = (keys.build_range(prefix, keys_only=True) for prefix in prefixes)
    snapshot = await term.metadata.read(keys.RELEASES, *ranges)
    recommended = get_releases(snapshot).recommended_candidate
    if expired := [
        keys.build_key(keys.CANDIDATE_RESULTS, number)
        for number in list_numbers(snapshot, keys.CANDIDATE_RESULTS)[:-_KEPT_COUNT]
        if recommended is None or number != recommended.number
    ]:
        await confirm_snapshot(term.network, snapshot)
        await term.commit(Transaction(deletes=expired))
    for number in list_numbers(snapshot, keys.RELEASE_RESULTS)[:-_KEPT_COUNT]:
        key = keys.build_key(keys.RELEASE_RESULTS, number)
        details = await term.metadata.read(key, keys.RELEASE_ARCHIVE)
        await confirm_snapshot(term.network, details)
        content = encode_json(ArchivedRelease(get_record(details, key, ReleaseResults)))
        frame = join_frames({number: await asyncio.to_thread(zlib.compress, content)})
        deletion = Transaction(deletes=[key])
        if not await append_segment(term, details, keys.RELEASE_ARCHIVE, number, frame, deletion):
            return None
    return wait_for_release_change(term, snapshot)
