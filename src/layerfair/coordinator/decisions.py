"""Decide the open candidate in the background."""

import asyncio
import logging
import time
from dataclasses import dataclass

from layerfair._support.task_failures import NextWork
from layerfair.aggregation.initial_version import needs_initial_comparison
from layerfair.archive.last_known_lookup import read_candidate_scores
from layerfair.archive.lookup import RoundLookup
from layerfair.coordinator.candidates import wait_for_release_change
from layerfair.coordinator.fenced_term import Term
from layerfair.metadata import Snapshot, Transaction
from layerfair.rounds import keys
from layerfair.rounds.members import MEMBER_COUNT_RANGES, count_members
from layerfair.rounds.records import RetainedVersion, get_revisions, list_records
from layerfair.rounds.releases.evaluations import stop_evaluations
from layerfair.rounds.releases.transitions import CHANGE_RANGES, ReleaseChange, plan_decision
from layerfair.rounds.schedule import RoundState
from layerfair.rounds.state import RoundStateReader

logger = logging.getLogger(__name__)

_PAIRS = keys.build_range(keys.CANDIDATE_EVALUATIONS, count_only=True)
_REPORTED_MEMBERS = keys.build_range(keys.LATEST_EVALUATIONS, count_only=True)


@dataclass
class CandidateDecider:
    term: Term
    reader: RoundStateReader
    lookup: RoundLookup
    _checked_version: int | None = None
    _conflicted_number: int | None = None
    """The `next_candidate_number` when a decision last failed to commit."""

    async def decide_candidate(self) -> NextWork:
        """Try after a publication, or once all members have evaluated. Then wait for a change."""
        state, snapshot = await self.reader.read_state(
            _PAIRS, _REPORTED_MEMBERS, *MEMBER_COUNT_RANGES
        )
        version = state.published.version
        member_count = min(count_members(snapshot), snapshot.count(_REPORTED_MEMBERS.key))
        is_complete = snapshot.count(_PAIRS.key) >= member_count
        is_due = is_complete or version != self._checked_version
        if is_due and state.releases.open_candidate and not state.is_sealed:
            if not await self._try_decision(state, snapshot):
                return None
            self._checked_version = version
        return wait_for_release_change(
            self.term, snapshot, keys.CANDIDATE_EVALUATED, keys.CREDENTIALS
        )

    async def _try_decision(self, state: RoundState, state_snapshot: Snapshot) -> bool:
        """Return False if a concurrent change prevented the decision."""
        last_known = await read_candidate_scores(self.lookup, self.term.network)
        details = await self.term.metadata.read(*CHANGE_RANGES)
        change = ReleaseChange(details, time.time(), last_known)
        if change.releases.list_compared_versions() - last_known.keys():
            return False
        earlier_losses = None
        if (candidate := change.releases.open_candidate) and candidate.release is None:
            losses = (await self.term.load_checkpoint(state.published)).state.losses
            snapshot = await self.term.metadata.read(keys.build_range(keys.VERSIONS))
            versions = [r.version for r in list_records(snapshot, keys.VERSIONS, RetainedVersion)]
            is_proposed = change.releases.is_proposed_by_guard(candidate.version)
            if needs_initial_comparison(losses, candidate.version, is_proposed, versions):
                earlier_losses = losses
        transaction = await asyncio.to_thread(plan_decision, state, change, earlier_losses)
        if transaction is None:
            return True
        revisions = get_revisions(state_snapshot, keys.RELEASES, *keys.SETTINGS_KEYS)
        if change.releases.restore_round == state.open_round.number:
            revisions |= get_revisions(state_snapshot, keys.OPEN_ROUND)
        if not await self.term.commit(transaction.merge(Transaction(revisions))):
            if self._conflicted_number == (number := change.releases.next_candidate_number):
                await stop_evaluations(self.term.metadata)
            self._conflicted_number = number
            return False
        if closed := change.releases.last_candidate:
            logger.info("candidate %d: %s, as %s", closed.number, closed.outcome, closed.reason)
        return True
