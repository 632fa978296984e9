"""Read unarchived rounds incrementally, since a round can have thousands of evaluations."""

from dataclasses import dataclass, field, replace

from layerfair.metadata import MetadataStore, Range
from layerfair.rounds import keys
from layerfair.rounds.records import CommittedRound, RoundRecord, get_record, list_evaluations

_CACHED_ROUND_COUNT = 2


@dataclass
class RecentRounds:
    metadata: MetadataStore
    _rounds: dict[int, tuple[int, CommittedRound]] = field(default_factory=dict)
    """By number, with the revision of the read. The least recently read round is first."""

    async def read_round(self, number: int) -> CommittedRound | None:
        """Return None if the metadata has no record of the round."""
        revision, previous = self._rounds.get(number, (0, None))
        key, evaluations = (
            keys.build_key(keys.ROUNDS, number),
            keys.build_range(keys.EVALUATIONS, number),
        )
        snapshot = await self.metadata.read(
            Range(key, keys_only=True),
            Range(key, after_revision=revision),
            replace(evaluations, count_only=True),
            replace(evaluations, after_revision=revision),
        )
        self._rounds.pop(number, None)
        if (entry := snapshot.get(key)) is None:
            return None
        committed = CommittedRound(
            previous.record
            if previous and entry.revision <= revision
            else get_record(snapshot, key, RoundRecord),
            (previous.evaluations if previous else ()) + list_evaluations(snapshot, number),
        )
        if previous and len(committed.evaluations) != snapshot.count(evaluations.key):
            return await self.read_round(number)  # An evaluation was rewritten or deleted.
        self._rounds[number] = snapshot.revision, committed
        if len(self._rounds) > _CACHED_ROUND_COUNT:
            del self._rounds[next(iter(self._rounds))]
        return committed
