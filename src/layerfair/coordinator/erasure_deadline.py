"""Delay the close of a round that would take an erasure past its documented round count.

The archiver and the eraser run in the background, so short rounds can outrun them.
"""

import logging
from dataclasses import dataclass, field

from layerfair.coordinator.archiving import BATCH_ROUNDS, get_archive_window
from layerfair.coordinator.fenced_term import Term
from layerfair.metadata import MetadataStore, Snapshot
from layerfair.rounds import keys
from layerfair.rounds.erasures import ERASURE_RANGE, Erasure, list_unfinished_erasures
from layerfair.rounds.model_store import ModelStore
from layerfair.rounds.models import list_model_names, read_all_models, select_model
from layerfair.rounds.records import get_record, get_revision, get_settings
from layerfair.rounds.schedule import RoundState

logger = logging.getLogger(__name__)

# Counted from the last round that the archiver can need. The manual allows one more.
_DELAYED_ROUND_OFFSETS = range(6, 9)
# For each delayed round, since an erasure that keeps failing must not stop the training.
_MAX_DELAY_SECONDS = 60.0
_POLL_SECONDS = 0.5


def _count_excess_rounds(erasure: Erasure, model_name: str, number: int, window: int) -> int:
    """Return how far round `number` is past the one whose commit lets the erasure finish."""
    first_number = erasure.open_round_numbers.get(model_name, number)
    return number - (first_number + BATCH_ROUNDS - 1 + window)


def is_awaiting_other_model(snapshot: Snapshot, erasure: Erasure, model_name: str) -> bool:
    """Return whether the erasure needs more rounds of a model other than `model_name`."""
    for name in list_model_names(snapshot, includes_retired=False):
        if name != model_name and erasure.is_awaiting_model(name):
            settings = get_settings(model := select_model(snapshot, name))
            committed, window = get_record(model, keys.COMMITTED, int), get_archive_window(settings)
            if not settings.paused and _count_excess_rounds(erasure, name, committed, window) < 0:
                return True
    return False


@dataclass
class ErasureDeadline:
    term: Term
    _revision: int = 0
    """Of the erasure count, which the start and the end of each erasure write."""
    _erasures: list[Erasure] = field(default_factory=list)
    _logged_number: int = 0

    @property
    def _store(self) -> MetadataStore:
        metadata = self.term.metadata
        return metadata.deployment_store if isinstance(metadata, ModelStore) else metadata

    async def delay_close(self, state: RoundState, snapshot: Snapshot, open_seconds: float) -> bool:
        """Return False if the open round may close. Otherwise wait briefly, and return True."""
        if (revision := get_revision(snapshot, keys.ERASURE_COUNT)) != self._revision:
            erasures = list_unfinished_erasures(await self._store.read(ERASURE_RANGE))
            self._revision, self._erasures = revision, list(erasures.values())
        name, number = self.term.model_name, state.open_round.number
        window = get_archive_window(state.settings)
        due_ids = {
            erasure.member_id
            for erasure in self._erasures
            if _count_excess_rounds(erasure, name, number, window) in _DELAYED_ROUND_OFFSETS
        }
        delay_seconds = open_seconds - state.settings.round_seconds
        if not due_ids or state.has_pending_request or delay_seconds > _MAX_DELAY_SECONDS:
            return False
        model_keys = (keys.COMMITTED, *keys.SETTINGS_KEYS)
        models = await read_all_models(self._store, [ERASURE_RANGE], model_keys)
        due = [item for key, item in list_unfinished_erasures(models).items() if key in due_ids]
        if all(is_awaiting_other_model(models, erasure, name) for erasure in due):
            return False
        if self._logged_number != number:
            self._logged_number = number
            logger.info("round %d of model %s stays open for an erasure", number, name)
        await self._store.wait_for_change(keys.ERASURE_COUNT, snapshot.revision, _POLL_SECONDS)
        return True
