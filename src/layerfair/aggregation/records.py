"""Inputs, intermediate results and state of a round. Every record round-trips through JSON."""

from dataclasses import dataclass, field, replace
from typing import Any, Literal, Self

import numpy as np
from numpy.typing import NDArray
from pydantic import model_validator

from layerfair._support.json_arrays import JsonFloat64Array
from layerfair.aggregation.migration import migrate_state
from layerfair.aggregation.settings import AggregationSettings
from layerfair.errors import ConfigurationError
from layerfair.protocol.lineage import Lineage
from layerfair.protocol.stand_in import StandInReport, StandInSummary

FloatArray = NDArray[np.float64]
BoolArray = NDArray[np.bool_]
RowKind = Literal["live", "stored", "stand_in", "direction"]
# "solved": the strategy's direction. "fallback": a simpler direction that conflicts with no live
# update. "blocked": no nonzero direction could be verified. "frozen": every live update is zero.
SolverStatus = Literal["solved", "fallback", "blocked", "frozen"]

STATE_FORMAT_VERSION = 5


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
    # The buffer layers that the member keeps local. Its zeros there are no values.
    local_buffer_indexes: tuple[int, ...] = ()


@dataclass(frozen=True)
class EvaluationSummary:
    """`loss` is None if the evaluation failed. With `sample_count` 0, nothing was measured."""

    loss: float | None
    accuracy: float | None
    sample_count: int
    balanced_accuracy: float | None = None
    auc: float | None = None
    # The size of a sample with equal classes that gives `balanced_accuracy` the same variance.
    balanced_sample_count: int | None = None
    # By name, the average precision and recalls at alert rates.
    ranking_scores: dict[str, float] | None = None

    @property
    def named_scores(self) -> dict[str, float]:
        """The `metrics` of an `Evaluation` without a confusion matrix that has the same scores."""
        scores = {"balanced_accuracy": self.balanced_accuracy, "auc": self.auc}
        scores |= self.ranking_scores or {}
        return {name: score for name, score in scores.items() if score is not None}


@dataclass(frozen=True)
class ReleaseReference:
    """`version` is the latest version that contributed to the weights of release `number`."""

    number: int
    version: int


@dataclass(frozen=True)
class RoundInputs:
    """The scalar inputs of a round. `evaluations` are of the latest version."""

    updates: tuple[UpdateSummary, ...] = ()
    evaluations: dict[str, EvaluationSummary] = field(default_factory=dict)
    restore_version: int | None = None
    removed_member_ids: tuple[str, ...] = ()
    # Set after a `ReleaseDecision` with `should_restore`. `restore_version` takes precedence.
    restore_release: ReleaseReference | None = None
    # True while there is a release, decisions have not stalled, and none has confirmed a decline.
    has_paired_evaluations: bool = False
    # Those of `removed_member_ids` that lose only their live and stored updates.
    dropped_member_ids: tuple[str, ...] = ()
    # The newest stand-in update. The plan ignores it if it is out of date.
    stand_in: StandInSummary | None = None
    # The overdue members that need no stand-in, because members with similar inputs attend.
    similar_member_ids: tuple[str, ...] = ()


@dataclass(frozen=True)
class MemberLoss:
    """`latest` was measured on `version`. `smoothed` is a moving average."""

    latest: float
    smoothed: float
    version: int
    first: float = 1.0
    # The lowest, highest and last of the losses before `latest`, or `latest` if there are none.
    lowest: float = 1.0
    highest: float = 1.0
    previous: float = 1.0
    # Whether the evaluation of `version` failed. `latest` is then from an earlier version.
    has_failed: bool = False
    # The loss on the last good version: measured, estimated, or None if that evaluation failed.
    good_loss: float | None = None
    # Whether `version` was reported after `good_loss` was set, with no restore since.
    is_comparable: bool = False
    # The AUC, or else the balanced accuracy, on `version` and on the last good version.
    score: float | None = None
    good_score: float | None = None
    # The version on which `first` was measured.
    first_version: int = 0
    # The sum of its `LossComparison.compute_gains` that have excused a higher mean loss.
    credited_gain: float = 0.0
    # The `score` on `first_version`.
    first_score: float | None = None


@dataclass(frozen=True)
class MemberFailure:
    """Each of a member's evaluations from `first_version` to `version`, its latest, has failed."""

    first_version: int
    version: int
    # Whether the failures are attributed to the member instead of the weights.
    is_exempt: bool = False


@dataclass(frozen=True)
class StepState:
    """`applied_size` is `base_size` after the reduction for overdue members."""

    base_size: float
    applied_size: float
    # Moving average over the positive part of the alignment. Starting at 1 warms up the momentum.
    mean_square_alignment: float = 1.0
    # Moving root mean square of the directions' lengths, or 0 before the first.
    recent_length: float = 0.0


@dataclass(frozen=True)
class StoredUpdate:
    """A member's last committed update."""

    base_version: int
    # The sum of the steps' components along this update since it was live, in its clipped norms.
    progress: float = 0.0
    # The version whose round applied it.
    applied_version: int = 0


@dataclass(frozen=True)
class VersionNorms:
    """What a restore of `version` recovers: the median of the members' norms, and the peak."""

    version: int
    median_norm: float
    peak_norm: float
    peak_member_count: int


@dataclass(frozen=True)
class BufferState:
    # (member ID, update norm) of the members that attended last, newest first. A round that enough
    # members attend sets every norm to its typical one.
    member_norms: tuple[tuple[str, float], ...] = ()


@dataclass(frozen=True)
class BufferRound:
    """`update_counts[d]` live updates of a round were d versions late."""

    update_counts: tuple[int, ...]
    # A late update's span counts the updates from its base version to its round. Others have 0.
    median_span: int
    # A lower bound on the previous version's share in the buffers of the round's version.
    kept_share: float


@dataclass(frozen=True)
class Suspect:
    """A member whose updates oppose the others'. Scores are in [0, 1]."""

    # Evidence from a loss that falls or rises against the updates, and from concave updates.
    fall_score: float = 0.0
    rise_score: float = 0.0
    concavity_score: float = 0.0
    # Starts at 1 when that evidence suffices. The member is an outlier until it reaches 0.
    outlier_score: float = 0.0
    # Rises in each round in which the update opposes the others' alone, and falls in other rounds.
    opposed_round_count: int = 0
    # Rises when a step that the member favours raises its loss, and falls when one lowers it.
    harmed_round_count: int = 0
    # The base version of its latest update, or None if that update was late.
    version: int | None = None
    # That update's norm, and its cosine with the direction of the same round.
    norm: float = 0.0
    alignment: float = 0.0


@dataclass(frozen=True)
class GuardState:
    """What the regression guard knows about its good version, and the versions after it."""

    # The version that the guard would restore. Its weights must be retained.
    last_good_version: int = 0
    # How many versions the guard has accepted as good.
    good_version_count: int = 0
    # How often the guard has restored the weights of `last_good_version`.
    restore_count: int = 0
    # Sum over recent versions of the log loss ratio to the good version, less a tolerance.
    regression_excess: float = 0.0
    # How many versions since the good one were worse, and the mean of their log loss ratios to it.
    rise_count: int = 0
    mean_rise: float = 0.0
    # Whether most losses exceed `regression_loss_ratio` times those on the good version.
    has_loss_doubled: bool = False
    failures: dict[str, MemberFailure] = field(default_factory=dict)


@dataclass(frozen=True)
class NormState:
    """The norms of earlier updates and steps, which bound the next ones."""

    # By member, the clipped norm of its latest nonzero update, over the trainable layers.
    update_norms: dict[str, float] = field(default_factory=dict)
    # The largest typical update norm on a good version, and how many members' norms gave it.
    peak_norm: float = 0.0
    peak_member_count: int = 0
    # Those of the good version and the recent ones, in order.
    version_norms: tuple[VersionNorms, ...] = ()
    # The norm of the latest step, and whether it was over twice the previous step's.
    step_norm: float = 0.0
    is_step_long: bool = False
    # The longest step since the last good version for which only one member's norm was known.
    unconfirmed_step_norm: float = 0.0


@dataclass(frozen=True)
class HistoryState:
    """Describes the rows that the caller stores for the next round."""

    updates: dict[str, StoredUpdate] = field(default_factory=dict)
    has_direction: bool = False


@dataclass(frozen=True)
class AggregatorState:
    """The scalar state after `version` was computed. The default is the state at version 0."""

    format_version: int = STATE_FORMAT_VERSION
    version: int = 0
    # The restores that this model's rounds have made.
    lineage: Lineage = field(default_factory=Lineage)
    guard: GuardState = field(default_factory=GuardState)
    norms: NormState = field(default_factory=NormState)
    history: HistoryState = field(default_factory=HistoryState)
    step: StepState | None = None
    losses: dict[str, MemberLoss] = field(default_factory=dict)
    # Whether a few updates blocked the last round, with no proof yet that they are outliers.
    has_blocking_suspect: bool = False
    # By member, the layers that its update blocked, or would have, in the last round.
    blocked_layers: dict[str, tuple[str, ...]] = field(default_factory=dict)
    # By layer name.
    buffers: dict[str, BufferState] = field(default_factory=dict)
    # The rounds that gave `version` and the versions before it, newest first, since any restore.
    buffer_rounds: tuple[BufferRound, ...] = ()
    suspects: dict[str, Suspect] = field(default_factory=dict)

    @model_validator(mode="before")
    @classmethod
    def _migrate_fields(cls, fields: Any) -> Any:
        return migrate_state(fields)

    def __post_init__(self) -> None:
        if self.format_version != STATE_FORMAT_VERSION:
            raise ConfigurationError(
                f"aggregator state has format_version={self.format_version!r}, "
                f"expected 1 to {STATE_FORMAT_VERSION}"
            )

    @classmethod
    def create(cls, version: int) -> Self:
        """Return the state of a model whose first version is `version`."""
        return cls(version=version, guard=GuardState(last_good_version=version))

    def drop_direction(self) -> Self:
        """Return the state in which the next round has no momentum."""
        return replace(self, history=replace(self.history, has_direction=False))

    @property
    def has_migrated_history(self) -> bool:
        """Whether each `applied_version` is only an upper bound. Rounds record `version_norms`."""
        return bool(self.history.updates) and not self.norms.version_norms

    @property
    def stored_member_ids(self) -> tuple[str, ...]:
        """Members whose last committed update must be kept."""
        return tuple(sorted(self.history.updates))


@dataclass(frozen=True)
class Row:
    """One vector of the Gram matrices. `member_id` is None for the stand-in and the direction."""

    kind: RowKind
    member_id: str | None = None


@dataclass(frozen=True)
class RoundPlan:
    """The decisions that need no tensor data.

    `rows` holds the live rows in the order of `updates`, the stored rows, the stand-in, and last
    the previous direction.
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
    # If set, the round republishes this release instead. `base_version` is the release's version.
    restored_release: int | None = None
    # The stand-in in `rows`, with those of its members that are still overdue.
    stand_in: StandInSummary | None = None
    # As in `RoundInputs`.
    similar_member_ids: tuple[str, ...] = ()


@dataclass(frozen=True)
class Assessment:
    """The decisions that span layers. Each tuple of floats has one entry per row."""

    # Clipped loss relative to the live median. Zero for rows that take no part.
    loss_ratios: tuple[float, ...] = ()
    # Weight in the fair mean, faded by age. Zero for outliers, probes and the direction.
    priorities: tuple[float, ...] = ()
    # Strength of an absent member's constraint, summed for the stand-in. Zero for every other row.
    decay_weights: tuple[float, ...] = ()
    # Factor that clips the whole-model norm of the row.
    norm_scales: tuple[float, ...] = ()
    # Factor on `max_norm_ratio` in each layer.
    norm_headroom: float = 1.0
    outlier_member_ids: tuple[str, ...] = ()
    # By member that keeps its priority, the layers in which it is relaxed. None means all layers.
    relaxed_layers: dict[str, tuple[str, ...] | None] = field(default_factory=dict)
    # The most members that `relaxed_layers` may have.
    max_blocking_count: int = 0
    has_blocking_suspect: bool = False
    suspects: dict[str, Suspect] = field(default_factory=dict)
    # The next value of `AggregatorState.update_norms`, and the norm that bounds the step.
    update_norms: dict[str, float] = field(default_factory=dict)
    typical_norm: float = 0.0
    # Cosine between the mean fresh update and the previous direction, if both are nonzero.
    alignment: float | None = None
    # Converts the layers' `momentum_product_error` into a correction of `alignment`.
    alignment_factor: float = 0.0
    # Of the mean update in `alignment`. The layers' `squared_mean_error` corrects it.
    squared_mean_length: float = 0.0
    # The result of `compute_coverage`: below 1 while the model can forget overdue members.
    coverage: float = 1.0
    # Live updates that are not outliers.
    live_count: int = 0
    # The next entries of `AggregatorState.history` for the absent members.
    absent_history: dict[str, StoredUpdate] = field(default_factory=dict)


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
    # Bits per quantized value of the applied direction, or 32 if it is exact.
    step_bit_count: int = 32
    # The cosine that every live update was given before quantization, if the layer needed one.
    rounding_margin: float = 0.0


@dataclass(frozen=True)
class SketchedParts:
    """The intermediate results of a solve from a sketch, which exact passes go on to refine."""

    # Row coefficients of the change that history causes, and of the means whose lengths were used.
    history: JsonFloat64Array
    means: JsonFloat64Array
    # Those of the solve without history, then with it. They warm-start the next solve.
    multipliers: tuple[JsonFloat64Array, ...]
    # The absent members' part of the target, and for each row the cosine that separates its
    # multipliers from a change. None for a strategy without a target.
    history_mean: JsonFloat64Array | None = None
    slacks: JsonFloat64Array | None = None


@dataclass(frozen=True)
class LayerSolution:
    """One coefficient per row. Merged layers share a report, and a buffer layer has none."""

    coefficients: tuple[float, ...]
    report: LayerReport | None
    # Norm of the direction over all layers of `report`.
    length: float = 0.0
    # Those layers' coordinate count, and the priority-weighted mean of the clipped live norms.
    size: int = 0
    update_norm: float = 0.0
    # (`update_norm` / norm of the mean update) squared: 1 for equal updates, n for n orthogonal.
    cancellation: float = 1.0
    # By live suspect, the inner product of its update and that direction.
    suspect_products: dict[str, float] = field(default_factory=dict)
    # The few members whose constraints block these layers, whether or not they were relaxed.
    blocking_member_ids: tuple[str, ...] = ()
    # For a buffer layer: its entry of `AggregatorState.buffers`, and who sent extreme values.
    buffers: dict[str, BufferState] = field(default_factory=dict)
    outlier_member_ids: tuple[str, ...] = ()
    sketched_parts: SketchedParts | None = None
    # The exact inner product of the mean update and the previous direction, minus the sketched one.
    momentum_product_error: float = 0.0
    # Likewise, of that mean's product with itself.
    squared_mean_error: float = 0.0
    # The stand-in's part of the summed lengths of the history rows in the direction.
    stand_in_fraction: float = 0.0


@dataclass(frozen=True)
class RoundOutcome:
    steps: tuple[float, ...]
    state: AggregatorState
    layers: tuple[LayerReport, ...]
    step_size: float
    outlier_member_ids: tuple[str, ...]
    stand_in: StandInReport | None = None
