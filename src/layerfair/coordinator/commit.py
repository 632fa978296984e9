"""Commit a published round together with its report (P5)."""

import time

from layerfair.archive.last_known_lookup import read_earlier_scores
from layerfair.archive.lookup import RoundLookup
from layerfair.coordinator.fenced_term import Term
from layerfair.metadata import Snapshot
from layerfair.rounds import transitions
from layerfair.rounds.schedule import RoundState


async def commit_published_round(
    term: Term, lookup: RoundLookup, state: RoundState, state_snapshot: Snapshot
) -> None:
    details = await term.metadata.read(*transitions.list_commit_ranges(state))
    earlier = await read_earlier_scores(lookup, term.network, details, state.published)
    now = time.time()
    await term.commit(transitions.commit_round(state, state_snapshot, details, now, earlier))
