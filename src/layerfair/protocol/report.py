"""The report of a committed round. These types also generate its OpenAPI schemas.

A field that is computed from the members' scores belongs in `Statistics`, and one that names or
describes a single member in `Report`: `rounds.visibility` replaces those. Every member can read the
other fields of `Summary` and `Layer`.
"""

from typing import Annotated, Literal, NotRequired, Required, cast

from pydantic import Field
from typing_extensions import TypedDict  # pydantic needs this one before Python 3.12.

from layerfair.protocol.encodings import Encoding, StepEncoding
from layerfair.protocol.stand_in_coverage import StandInCoverage
from layerfair.protocol.update_direction import UpdateDirection

Count = Annotated[int, Field(ge=0)]
Fraction = Annotated[float, Field(ge=0, le=1)]
Timestamp = Annotated[float, Field(description="Seconds since 1970-01-01 UTC.")]
Visibility = Literal["anonymous", "named"]
EvaluationState = Literal["evaluated", "failed", "no_rows"]
ScoreName = Literal["accuracy", "balanced_accuracy", "recall", "precision"]
MetricName = Annotated[
    str,
    Field(
        description='"auc", "average_precision", "balanced_accuracy", "accuracy", or "recall_at_" '
        'and an alert rate, such as "recall_at_0.01". A `fairness_metric` can also be "loss".'
    ),
]
Interval = tuple[Fraction, Fraction]
SCORE_NAMES: tuple[ScoreName, ...] = ("accuracy", "balanced_accuracy", "recall", "precision")


class ScoreStatistics(TypedDict):
    """A score from 0 to 1 over a group of members. Higher is better.

    `largest_members` is null in an anonymous report, whose `gap_points` is from the mean instead.
    """

    member_count: Count
    worst_decile: Fraction
    mean: Fraction
    largest_members: Fraction | None
    gap_points: float


class Score(TypedDict):
    """`all_members` includes the last known values of members without scores of this version."""

    all_members: ScoreStatistics
    evaluated: ScoreStatistics | None


class LastKnownSummary(TypedDict):
    """The scores in `all_members` that were measured on earlier weights."""

    member_count: Count
    oldest_version: Count


class OmittedSummary(TypedDict):
    """The members that have sent an AUC but no headline score, as after a change of the metric."""

    member_count: Count
    worst_decile_auc: Fraction


class Headline(Score):
    """The members' scores in `metric`: the primary metric, if most members report it."""

    metric: MetricName
    fairness_score: Fraction
    last_known: NotRequired[LastKnownSummary]
    omitted: NotRequired[OmittedSummary]


class MetricStatistics(TypedDict):
    """A number of unknown range and direction over a group of members."""

    member_count: Count
    lowest_decile: float
    mean: float
    highest_decile: float
    largest_members: float | None


class Metric(TypedDict):
    """The loss or a named score, with the same groups as `Score`."""

    all_members: MetricStatistics
    evaluated: MetricStatistics | None


class ReportedRelease(TypedDict):
    number: Count
    version: Count


class Statistics(TypedDict):
    """Everything that is computed from the members' scores of one model."""

    headline: Headline | None
    scores: dict[ScoreName, Score]
    metrics: dict[str, Metric]
    loss_summary: Metric | None
    fairness_metric: MetricName | None
    fairness_score: Fraction | None
    fairness_angle: float | None
    accuracy_standard_deviation: float | None


class FlatStatistics(TypedDict):
    """Copies of statistics of the `evaluated` groups in `scores`."""

    mean_accuracy: Fraction | None
    worst_decile_accuracy: Fraction | None
    largest_members_accuracy: Fraction | None
    mean_balanced_accuracy: Fraction | None
    worst_decile_balanced_accuracy: Fraction | None
    mean_recall: Fraction | None
    worst_decile_recall: Fraction | None
    mean_precision: Fraction | None
    worst_decile_precision: Fraction | None


def flatten_statistics(statistics: Statistics) -> FlatStatistics:
    values = {
        f"{statistic}_{name}": value
        for name, score in statistics["scores"].items()
        for statistic, value in dict(score["evaluated"] or {}).items()
    }
    return cast(FlatStatistics, {name: values.get(name) for name in FlatStatistics.__annotations__})


class Summary(Statistics, FlatStatistics):
    """The fields of a report that do not grow with the members or layers."""

    round_number: Count
    version: Count
    digest: str
    revision: Count
    update_count: Count
    rejected_update_count: Count
    outlier_count: Count
    member_count: Count
    revoked_member_count: Count | None
    newly_revoked_member_count: Count | None
    evaluation_count: Count
    failed_evaluation_count: Count
    local_tensor_evaluation_count: Count
    coverage: Fraction
    primary_metric: MetricName | None
    anonymous_statistics: Statistics | None
    strategy: str
    policy_settings: dict[str, float]
    policy_version: Count
    round_settings: dict[str, int | float | str]
    member_settings_digest: str | None
    current_release: ReportedRelease | None
    step_size: float
    step_encoding: StepEncoding
    step_bytes: Count | None
    stored_update_bytes: Count | None
    restored_version: Count | None
    restored_release: Count | None
    restore_reason: str | None
    is_replacement: bool
    is_rollback_pending: bool
    is_aborted: bool
    opened_at: Timestamp
    closed_at: Timestamp
    published_at: Timestamp
    committed_at: Timestamp
    timings: dict[str, float]


class OwnResults(TypedDict, total=False):
    """What the calling member measured on one version."""

    own_accuracy: Fraction | None
    own_scores: dict[ScoreName, Fraction]
    own_metrics: dict[str, float]


class ListedSummary(Summary, OwnResults):
    """An entry of `GET /v1/report-summaries`."""


class MemberResult(TypedDict, total=False):
    """One member. `state` is omitted if it sent no evaluation of this version."""

    state: EvaluationState
    accuracy: Required[Fraction | None]
    sample_count: Count
    loss: float | None
    confidence_interval: Interval
    balanced_accuracy: Fraction | None
    recall: Fraction | None
    precision: Fraction | None
    balanced_confidence_interval: Interval
    metrics: dict[str, float]
    metric_confidence_intervals: dict[str, Interval]
    uses_local_tensors: bool
    last_evaluated_version: Count
    has_last_evaluation_failed: bool
    refusal_code: str
    last_known_version: Count
    last_known_versions: dict[str, Count]
    last_known_accuracy: Fraction | None
    last_known_balanced_accuracy: Fraction | None
    last_known_recall: Fraction | None
    last_known_precision: Fraction | None
    last_known_metrics: dict[str, float]


class ReportedUpdate(TypedDict):
    member_id: str
    update_id: str
    base_version: Count
    encoding: Encoding
    update_direction: UpdateDirection
    loss: float | None
    sample_count: Count


class RejectedUpdate(ReportedUpdate):
    reason: str


class ReportedEvaluation(TypedDict):
    loss: float | None
    accuracy: Fraction | None
    sample_count: Count
    metrics: NotRequired[dict[str, float]]


class ReportedLocalBuffers(TypedDict):
    """The updates of these members do not count in the averages of these buffers."""

    tensor_names: list[str]
    member_ids: list[str]


class ReportedStandIn(TypedDict):
    """The stand-in update was computed on `base_version`, and represented these members."""

    base_version: Count
    member_ids: list[str]


class Layer(TypedDict):
    """One trainable layer, or layers that had to be merged."""

    layer_names: list[str]
    tensor_names: list[str]
    status: Literal["solved", "fallback", "blocked", "frozen"]
    min_cosine: float
    history_share: Fraction
    conflict_count: Count
    step_bit_count: Count
    rounding_margin: float
    relaxed_count: Count
    relaxed_member_ids: list[str]


class OtherScores(TypedDict):
    """For an anonymous reader: the others' rounded accuracies and headline scores, ascending."""

    other_accuracies: list[Fraction]
    other_scores: list[Fraction]


class Report(Summary, OtherScores):
    """If `visibility` is "anonymous", every list and map of members holds only the caller."""

    visibility: Visibility
    members: dict[str, MemberResult]
    behind_member_ids: list[str]
    anonymous_behind_member_ids: list[str]
    outlier_member_ids: list[str]
    layers: list[Layer]
    updates: list[ReportedUpdate]
    rejected_updates: list[RejectedUpdate]
    evaluations: dict[str, ReportedEvaluation]
    restore_version: Count | None
    restore_release: ReportedRelease | None
    has_paired_evaluations: bool
    removed_member_ids: list[str]
    dropped_member_ids: list[str]
    local_buffers: list[ReportedLocalBuffers]
    is_direction_dropped: bool
    stand_in: ReportedStandIn | None
    similar_member_ids: list[str]
    stand_in_coverage: StandInCoverage | None
