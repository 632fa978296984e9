"""Which of a member's trainings a version descends from, after restores and rollbacks."""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any

from layerfair.client.state import StateFile
from layerfair.protocol.lineage import Lineage

_FILE_NAME = "late-updates.json"
_MAX_LATE_UPDATE_COUNT = 500


@dataclass(frozen=True)
class TrainingLineage:
    version: int
    ranges: list[range]
    """`version` and its ancestors. The first of a range is version 0, or a restored version."""
    round_by_base_version: dict[int, int]
    """The rounds of late updates. Any other update is in the round after its base version."""

    def _includes_round(self, base_version: int) -> bool:
        """Return whether the round of the training on `base_version` is an ancestor, or pending."""
        number = self.round_by_base_version.get(base_version, base_version + 1)
        return number > self.version or any(number in versions[1:] for versions in self.ranges)

    def includes_evaluated_state(self, version: int) -> bool:
        """Return whether `version` is an ancestor, and was loaded with no discarded training."""
        is_affected = any(version in versions for versions in self._affected_ranges)
        return self._is_ancestor(version) and not is_affected

    def includes_trained_state(self, version: int) -> bool:
        return self.includes_evaluated_state(version) and self._includes_round(version)

    def is_update_discarded(self, base_version: int) -> bool:
        """Return whether `base_version` is an ancestor, but the round of its update is not."""
        return self._is_ancestor(base_version) and not self._includes_round(base_version)

    def _is_ancestor(self, version: int) -> bool:
        return any(version in versions for versions in self.ranges)

    @cached_property
    def _affected_ranges(self) -> list[range]:
        """The versions that were published while an update awaited a round that is discarded."""
        return [
            range(base_version + 1, number)
            for base_version, number in self.round_by_base_version.items()
            if self._is_ancestor(base_version) and not self._includes_round(base_version)
        ]


def record_update_round(
    directory: Path, base_version: int, round_number: int, timeout: float = math.inf
) -> None:
    late_rounds = dict(StateFile(directory, _FILE_NAME).read().get("rounds", ()))
    if base_version < round_number != late_rounds.get(base_version, base_version + 1):
        with StateFile(directory, _FILE_NAME).edit(timeout) as state:
            entries = [entry for entry in state.get("rounds", ()) if entry[0] != base_version]
            state["rounds"] = [*entries, [base_version, round_number]][-_MAX_LATE_UPDATE_COUNT:]


def read_lineage(directory: Path, version: int, status: Mapping[str, Any]) -> TrainingLineage:
    discarded_versions, restores = status.get("discarded_versions", ()), status.get("restores", ())
    ranges = Lineage.from_ranges(discarded_versions, restores).list_ancestor_ranges(version)
    late_rounds = dict(StateFile(directory, _FILE_NAME).read().get("rounds", ()))
    return TrainingLineage(version, ranges, late_rounds)
