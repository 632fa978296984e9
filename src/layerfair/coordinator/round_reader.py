"""Read the state of the rounds together with the inputs of the next close and publication.

Between sites, each further read would delay the version by several round trips.
"""

from collections.abc import Sequence

from layerfair.coordinator.closed_round import list_round_ranges
from layerfair.coordinator.incremental_reads import open_incremental_store
from layerfair.metadata import MetadataStore, Range, Snapshot
from layerfair.rounds import keys
from layerfair.rounds.schedule import RoundState
from layerfair.rounds.state import RoundStateReader


class RoundReader:
    def __init__(self, metadata: MetadataStore) -> None:
        self.metadata = open_incremental_store(metadata)
        self._input_ranges: set[Range | str] = set()
        self._state_reader = RoundStateReader(self.metadata)
        self._expected: tuple[int, int] | None = None

    def expect_transition(self, round_number: int, version: int) -> None:
        """Have the next read include the inputs of this open round and published version.

        Wrong numbers only cost further reads.
        """
        self._expected = round_number, version
        self._state_reader.expect_counts(round_number, version)

    def expect_no_transition(self) -> None:
        self._expected = None

    async def read_state(self) -> tuple[RoundState, Snapshot]:
        """Omit the inputs after a failure, since a close does not need all of them."""
        expected, self._expected = self._expected, None
        ranges: list[Range | str] = []
        if expected:
            round_number, version = expected
            ranges = [
                *list_round_ranges(version + 1),
                keys.build_range(keys.ADMISSIONS, round_number),
                Range(keys.MEMBER_SETTINGS),  # The only other input of a close.
            ]
        state, snapshot = await self._state_reader.read_state(keys.ERASURE_COUNT, *ranges)
        self._input_ranges = set(ranges)
        # Before the commit, no publication is due, and every evaluation can cause a read.
        if state.committed_version == state.published.version:
            self.expect_transition(state.open_round.number, state.published.version)
        return state, snapshot

    def has_inputs(self, ranges: Sequence[Range | str]) -> bool:
        """Return whether the latest result of `read_state` has `ranges`."""
        return self._input_ranges.issuperset(ranges)

    async def read_inputs(
        self, state_snapshot: Snapshot, ranges: Sequence[Range | str]
    ) -> Snapshot:
        """Return `state_snapshot`, the latest result of `read_state`, if it has `ranges`."""
        if self.has_inputs(ranges):
            return state_snapshot
        return await self.metadata.read(*ranges)
