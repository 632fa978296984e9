"""Commit a published round together with its report (P5)."""

import time

from layerfair.archive.lookup import RoundLookup
from layerfair.coordinator.fenced_term import Term
from layerfair.metadata import Snapshot
from layerfair.rounds import keys, transitions
from layerfair.rounds.records import RoundRecord, get_record
from layerfair.rounds.schedule import RoundState


async def commit_published_round(
    term: Term, lookup: RoundLookup, state: RoundState, state_snapshot: Snapshot
) -> None:
    details = await term.metadata.read(*transitions.list_commit_ranges(state))
    round_key = keys.build_key(keys.ROUNDS, state.published.version)
    publication, restored = get_record(details, round_key, RoundRecord).publication, None
    if publication and publication.restored_version:
        restored = await lookup.read_round_without_index(term.network, publication.restored_version)
    now = time.time()
    await term.commit(transitions.commit_round(state, state_snapshot, details, now, restored))
