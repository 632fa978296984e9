"""Read the state of the rounds together with the inputs of the next close and publication.

Between sites, each further read would delay the version by several round trips.
"""

from collections.abc import Sequence

from layerfair.coordinator.closed_round import list_round_ranges
from layerfair.coordinator.incremental_reads import open_incremental_store
from layerfair.metadata import MetadataStore, Range, Snapshot
from layerfair.rounds.schedule import RoundState
from layerfair.rounds.state import RoundStateReader
from layerfair.rounds.transitions import list_close_ranges


class RoundReader:
    def __init__(self, metadata: MetadataStore) -> None:
        self.metadata = open_incremental_store(metadata)
        self._input_ranges: set[Range | str] = set()
        self._state_reader = RoundStateReader(self.metadata)
        self._previous_state: RoundState | None = None

    async def read_state(self) -> tuple[RoundState, Snapshot]:
        """Omit the inputs after a failure, since a close does not need all of them."""
        previous, self._previous_state = self._previous_state, None
        ranges: list[Range | str] = []
        # Before the commit, no publication is due, and every evaluation can cause a read.
        if previous and previous.committed_version == previous.published.version:
            version = previous.published.version
            ranges = [*list_close_ranges(previous), *list_round_ranges(version + 1)]
        state, snapshot = await self._state_reader.read_state(*ranges)
        self._previous_state, self._input_ranges = state, set(ranges)
        return state, snapshot

    async def read_inputs(
        self, state_snapshot: Snapshot, ranges: Sequence[Range | str]
    ) -> Snapshot:
        """Return `state_snapshot`, the latest result of `read_state`, if it has `ranges`."""
        if self._input_ranges.issuperset(ranges):
            return state_snapshot
        return await self.metadata.read(*ranges)
