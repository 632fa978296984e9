"""Recover from the round records which version applied each stored update of an older format."""

import logging
from collections.abc import AsyncIterator
from dataclasses import replace

from layerfair.archive.lookup import RoundLookup
from layerfair.errors import UnavailableError
from layerfair.rounds import keys
from layerfair.rounds.records import Checkpoint, CommittedRound, Published, get_archive
from layerfair.storage.network import ShardNetwork

logger = logging.getLogger(__name__)

_BATCH_ROUND_COUNT = 64


async def recover_applied_versions(
    lookup: RoundLookup, network: ShardNetwork, checkpoint: Checkpoint, published: Published
) -> Checkpoint:
    """Lower each migrated `applied_version` to the member's last round with an applied update.

    A missing round may have applied any update, so its number bounds all that are not found later.
    """
    state = checkpoint.state
    if not state.has_migrated_history:
        return checkpoint
    version = max(stored.applied_version for stored in state.history.updates.values())
    bounds: dict[str, int] = {}
    try:
        async for source in _iterate_rounds_backward(lookup, network, version):
            if source is None or source.record.publication is None:
                break
            # Earlier releases kept some updates of discarded rounds. Their bound stays.
            bound = state.version if published.lineage.is_discarded(version) else version
            bounds = dict.fromkeys(source.record.publication.participant_ids, bound) | bounds
            version -= 1
            if state.history.updates.keys() <= bounds.keys():
                break
    except UnavailableError as error:
        logger.warning(
            "cannot read round %d, so a restore of an earlier version drops all stored updates: %s",
            version,
            error,
        )
    history = {
        key: replace(stored, applied_version=min(stored.applied_version, bounds.get(key, version)))
        for key, stored in state.history.updates.items()
    }
    return replace(
        checkpoint, state=replace(state, history=replace(state.history, updates=history))
    )


async def _iterate_rounds_backward(
    lookup: RoundLookup, network: ShardNetwork, version: int
) -> AsyncIterator[CommittedRound | None]:
    """Yield the rounds from `version` down to 1, with None for a lost or skipped number."""
    # The restore of a backup may have renumbered the round of `version`, so no batch includes it.
    archived: dict[int, CommittedRound | None] = {}
    for number in range(version, 0, -1):
        if number < version and number not in archived:
            archive = get_archive(await lookup.metadata.read(keys.ARCHIVE))
            if number <= archive.watermark:
                numbers = range(max(1, number + 1 - _BATCH_ROUND_COUNT), number + 1)
                rounds = await lookup.read_archived_rounds(network, archive, numbers)
                archived = {key: rounds.get(key) for key in numbers}
        if number in archived:
            yield archived[number]
        else:
            yield await lookup.read_round_without_index(network, number)
