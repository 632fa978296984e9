"""The receipt of an admitted update."""

from dataclasses import dataclass
from typing import Literal

TOO_FEW_UPDATES_REASON = "fewer than min_updates of the round's updates could be applied"
ABORTED_ROUND_REASON = (
    "the round was aborted: no member scored its version before a rollback or model replacement"
)


@dataclass(frozen=True)
class Receipt:
    """`state` changes once, from "pending". `reason` explains a rejection."""

    update_id: str
    state: Literal["pending", "committed", "rejected"]
    round_number: int
    reason: str | None = None
