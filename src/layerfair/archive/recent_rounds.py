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

    def has_round(self, number: int) -> bool:
        return number in self._rounds

    async def read_round(
        self, number: int, *, may_omit_rewrites: bool = False
    ) -> CommittedRound | None:
        """Return None if the metadata has no record of the round, and the same object if unchanged.

        With `may_omit_rewrites`, the result can lack an erasure's rewrite of an evaluation, unless
        the record was rewritten too.
        """
        revision, previous = self._rounds.get(number, (0, None))
        known = previous.evaluations if previous else ()
        key, evaluations = (
            keys.build_key(keys.ROUNDS, number),
            keys.build_range(keys.EVALUATIONS, number),
        )
        snapshot = await self.metadata.read(
            Range(key, keys_only=True),
            Range(key, after_revision=revision),
            replace(evaluations, count_only=True),
            replace(
                evaluations,
                after_revision=revision,
                known_count=len(known) if may_omit_rewrites else None,
            ),
        )
        self._rounds.pop(number, None)
        if (entry := snapshot.get(key)) is None:
            return None
        added = list_evaluations(snapshot, number)
        if previous and (
            len(known) + len(added) != snapshot.count(evaluations.key)
            or (may_omit_rewrites and entry.revision > revision)
        ):
            return await self.read_round(number)  # An evaluation may be rewritten or deleted.
        if previous is None or entry.revision > revision:
            committed = CommittedRound(get_record(snapshot, key, RoundRecord), known + added)
        else:
            committed = CommittedRound(previous.record, known + added) if added else previous
        # Without new entries, the next read still has to find the rewrites that this one omitted.
        self._rounds[number] = revision if committed is previous else snapshot.revision, committed
        if len(self._rounds) > _CACHED_ROUND_COUNT:
            del self._rounds[next(iter(self._rounds))]
        return committed
