"""Inputs, intermediate results and state of a round. Every record round-trips through JSON."""

from dataclasses import dataclass, field
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from layerfair.aggregation.settings import AggregationSettings
from layerfair.errors import ConfigurationError

FloatArray = NDArray[np.float64]
BoolArray = NDArray[np.bool_]
RowKind = Literal["live", "stored", "direction"]
# "solved": the strategy's direction. "fallback": a simpler direction that conflicts with no live
# update. "blocked": no nonzero direction could be verified. "frozen": every live update is zero.
SolverStatus = Literal["solved", "fallback", "blocked", "frozen"]

STATE_FORMAT_VERSION = 1


@dataclass(frozen=True)
class LayerShape:
    name: str
    size: int
    is_buffer: bool = False


@dataclass(frozen=True)
class UpdateSummary:
    """`loss` and `sample_count` are those of the member's evaluation of `base_version`."""

    member_id: str
    loss: float | None
    sample_count: int
    base_version: int


@dataclass(frozen=True)
class EvaluationSummary:
    """`loss` is None if the evaluation failed. With `sample_count` 0, nothing was measured."""

    loss: float | None
    accuracy: float | None
    sample_count: int


@dataclass(frozen=True)
class RoundInputs:
    """The scalar inputs of a round. `evaluations` are of the latest version."""

    updates: tuple[UpdateSummary, ...] = ()
    evaluations: dict[str, EvaluationSummary] = field(default_factory=dict)
    restore_version: int | None = None
    removed_member_ids: tuple[str, ...] = ()


@dataclass(frozen=True)
class MemberLoss:
    """`latest` was measured on `version`. `smoothed` is a moving average over all reports."""

    latest: float
    smoothed: float
    version: int
    # The first report, and the minimum of `smoothed` since.
    first: float = 1.0
    lowest: float = 1.0
    # Moving average in [0, 1] of whether the loss was no better than at the start.
    stagnation: float = 0.0


@dataclass(frozen=True)
class StepState:
    """`applied_size` is `base_size` after the round's limits. Zero means no observation yet."""

    base_size: float
    peak_size: float
    applied_size: float
    signal_count: int = 0
    mean_square_alignment: float = 0.0
    typical_attendance: float = 0.0
    typical_norm: float = 0.0
    # Moving average in [0, 1] of whether nearly all members' losses were high and still rising.
    overfitting: float = 0.0


@dataclass(frozen=True)
class StoredUpdate:
    """A member's last committed update. Evidence of drift lowers `retention` from 1 toward 0."""

    base_version: int
    retention: float = 1.0


@dataclass(frozen=True)
class AggregatorState:
    """The scalar state after `version` was computed. The default is the state at version 0."""

    format_version: int = STATE_FORMAT_VERSION
    version: int = 0
    last_good_version: int = 0
    step: StepState | None = None
    has_direction: bool = False
    losses: dict[str, MemberLoss] = field(default_factory=dict)
    history: dict[str, StoredUpdate] = field(default_factory=dict)
    # Moving average of the cosine between members' live and stored updates.
    typical_agreement: float | None = None
    # Rounds until history regains its full share after a shift of the data.
    recovery_round_count: int = 0
    # Whether a few updates blocked the last round, with no proof yet that they are outliers.
    has_suspected_veto: bool = False
    # Inclusive (first, last) ranges of the versions that the most recent restores discarded.
    discarded_versions: tuple[tuple[int, int], ...] = ()

    def __post_init__(self) -> None:
        if self.format_version != STATE_FORMAT_VERSION:
            raise ConfigurationError(
                f"aggregator state has format_version={self.format_version!r}, "
                f"expected {STATE_FORMAT_VERSION}"
            )

    @property
    def stored_member_ids(self) -> tuple[str, ...]:
        """Members whose last committed update must be kept."""
        return tuple(sorted(self.history))


@dataclass(frozen=True)
class Row:
    """One vector of the Gram matrices. `member_id` is None for the previous direction."""

    kind: RowKind
    member_id: str | None = None


@dataclass(frozen=True)
class RoundPlan:
    """The decisions that need no tensor data.

    `rows` holds the live rows in the order of `updates`, then the stored rows, then the direction.
    `state` is the previous state with this round's losses, removals and restore applied.
    """

    settings: AggregationSettings
    state: AggregatorState
    rows: tuple[Row, ...]
    updates: tuple[UpdateSummary, ...]
    base_version: int
    rejections: dict[str, str]
    # Set when the round only republishes the weights of `base_version`.
    restore_reason: str | None = None


@dataclass(frozen=True)
class Assessment:
    """The decisions that span layers. Each tuple of floats has one entry per row."""

    # Clipped loss relative to the live median. Zero for rows that take no part.
    loss_ratios: tuple[float, ...] = ()
    # Weight in the fair mean, faded by age. Zero for outliers, drift probes and the direction.
    priorities: tuple[float, ...] = ()
    # Strength of an absent member's constraint. Zero for every other row.
    fades: tuple[float, ...] = ()
    # Factor that clips the whole-model norm of the row.
    norm_scales: tuple[float, ...] = ()
    outlier_member_ids: tuple[str, ...] = ()
    # Factor applied to the retention of every stored update.
    history_retention: float = 1.0
    typical_agreement: float | None = None
    has_suspected_veto: bool = False
    # None when the round has no rows.
    step: StepState | None = None


@dataclass(frozen=True)
class LayerReport:
    """The result for one trainable layer, or for layers that had to be merged."""

    layer_names: tuple[str, ...]
    status: SolverStatus
    # Minimum over the nonzero live updates that are not relaxed: 0 in a blocked layer, and 1 in a
    # frozen layer, which therefore never lowers a minimum over layers.
    min_cosine: float = 0.0
    history_share: float = 0.0
    relaxed_member_ids: tuple[str, ...] = ()
    # Live updates that the priority-weighted mean would have conflicted with.
    conflict_count: int = 0


@dataclass(frozen=True)
class LayerSolution:
    """One coefficient per row. Merged layers share a report, and a buffer layer has none."""

    coefficients: tuple[float, ...]
    report: LayerReport | None


@dataclass(frozen=True)
class RoundOutcome:
    steps: tuple[float, ...]
    state: AggregatorState
    layers: tuple[LayerReport, ...]
    step_size: float
    outlier_member_ids: tuple[str, ...]
