"""Change the releases together with the publication of a rollback, or of a dropped restore."""

import time

from layerfair.aggregation import RoundPlan
from layerfair.coordinator.closed_round import ClosedRound
from layerfair.coordinator.fenced_term import Term
from layerfair.metadata import Transaction
from layerfair.rounds import keys
from layerfair.rounds.records import (
    RetainedVersion,
    get_record,
    get_revisions,
    get_settings,
)
from layerfair.rounds.releases.transitions import (
    CHANGE_RANGES,
    ReleaseChange,
    discard_later_versions,
)
from layerfair.rounds.schedule import RoundState


async def plan_restore_effects(
    term: Term, state: RoundState, closed: ClosedRound, plan: RoundPlan
) -> Transaction:
    """Return writes for the publication of `plan`. No candidate opens in a round that has any."""
    record = closed.record
    is_restore_dropped = (
        state.releases.restore_round == record.number and not record.restore_release
    )
    if record.restore_version is None and not is_restore_dropped:
        return Transaction()
    version_key = keys.build_key(keys.VERSIONS, plan.base_version)
    snapshot = await term.metadata.read(*CHANGE_RANGES, *keys.SETTINGS_KEYS, version_key)
    change = ReleaseChange(snapshot, time.time(), {})  # Its request has closed the candidate.
    if record.restore_version is None:
        change.cancel_restore()
    else:
        retained = get_record(snapshot, version_key, RetainedVersion)
        is_automatic = get_settings(snapshot).release_approval == "automatic"
        discard_later_versions(change, retained, (), is_automatic, closed.abort_reason)
    return change.build_transaction().merge(Transaction(get_revisions(snapshot, keys.SETTINGS)))
