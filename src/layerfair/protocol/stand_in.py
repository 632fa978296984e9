"""The records that the aggregator and the process that computes its stand-in update exchange."""

from dataclasses import dataclass


@dataclass(frozen=True)
class StandInRequest:
    """The members that a stand-in update on `version` may represent."""

    version: int
    # By overdue member, its weight in (0, 1], which decays with its absence.
    overdue_weights: dict[str, float]
    # The members with a recent update. Two of them can represent a similar overdue member.
    present_member_ids: tuple[str, ...]
    # The number of members that may be dishonest.
    max_outlier_count: int = 1


@dataclass(frozen=True)
class StandInSummary:
    """A stand-in update that was computed on `base_version` for `member_ids`."""

    base_version: int
    member_ids: tuple[str, ...]


@dataclass(frozen=True)
class StandInReport:
    """The stand-in update that a round applied."""

    base_version: int
    # The absent members that it represented.
    member_count: int
    # Its largest share of a layer's step, which is part of that layer's `history_share`.
    step_share: float
