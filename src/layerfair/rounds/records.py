"""The values stored in metadata and in checkpoint objects, as JSON."""

from collections.abc import Callable, Container
from dataclasses import dataclass, field, replace
from functools import lru_cache
from operator import not_
from typing import Annotated, Any, Literal, NamedTuple, TypeVar

from pydantic import Field, model_validator

from layerfair._support.serialization import decode_json
from layerfair.aggregation import AggregatorState, EvaluationSummary, LayerReport
from layerfair.aggregation.fairness_score import summarize_evaluation
from layerfair.aggregation.records import ReleaseReference
from layerfair.config import RoundSettings
from layerfair.errors import UnavailableError
from layerfair.metadata import Snapshot
from layerfair.protocol.encodings import Encoding, StepEncoding
from layerfair.protocol.evaluation import Evaluation
from layerfair.protocol.lineage import Lineage, LineageEntry
from layerfair.protocol.policy import Strategy
from layerfair.protocol.primary_metric import resolve_metric_name
from layerfair.protocol.report import EvaluationState
from layerfair.protocol.stand_in import StandInSummary
from layerfair.protocol.stand_in_coverage import StandInCoverage
from layerfair.protocol.update_direction import UpdateDirection
from layerfair.rounds import keys
from layerfair.storage.layout import ObjectReference, StoredModel

T = TypeVar("T")
# Bounds the records that every download reads, for models that are nearly all frozen.
_MAX_STEP_COUNT = 64
# A server refuses an unknown field, so one that is added within a format is written only if set.
_OMITTED_IF_EMPTY = Field(exclude_if=not_)


@dataclass(frozen=True)
class Identity:
    member_id: str


@dataclass(frozen=True)
class Member:
    member_id: str
    credential_hash: str
    enrolled_at: float
    revoked_at: float | None = None


@dataclass(frozen=True)
class OpenRound:
    number: int
    opened_at: float
    restoring_version: int | None = None
    """The version whose weights the previous round restores, which must not expire."""
    schema_version: int = 0
    """The first version of the model that this round trains. It refuses older base versions."""


@dataclass(frozen=True)
class Replacement:
    """Round `version` publishes `model`, and rejects its updates."""

    version: int
    model: StoredModel
    requested_at: float | None = None


@dataclass(frozen=True)
class StoredStep:
    """The step file that turns the model with `base_digest` into the one with `digest`."""

    base_digest: str
    digest: str
    file: StoredModel


def append_step(
    steps: tuple[StoredStep, ...], step: StoredStep, model: StoredModel
) -> tuple[StoredStep, ...]:
    """Append `step`, and keep the latest steps that are together smaller than `model`."""
    steps = (*steps, step)[-_MAX_STEP_COUNT:]
    while sum(kept.file.reference.size for kept in steps) >= model.reference.size:
        steps = steps[1:]
    return steps


@dataclass(frozen=True)
class Published:
    """The latest version. From format 4 on, only the identity has the metadata's version."""

    version: int
    model: StoredModel
    published_at: float
    participant_count: int = 0
    checkpoint: ObjectReference | None = None
    direction: ObjectReference | None = None
    steps: tuple[StoredStep, ...] = ()
    """The consecutive steps that lead to this version, oldest first."""
    lineage: Lineage = field(default_factory=Lineage)
    blocked_layer_count: int = 0
    format_version: Literal[1, 2, 3] = 3
    is_aborted: Annotated[bool, _OMITTED_IF_EMPTY] = False
    """Whether an abort has rejected updates that the weights include. No round builds on them."""

    @model_validator(mode="before")
    @classmethod
    def _migrate_fields(cls, fields: Any) -> Any:
        """Convert the decoded JSON of formats 1 to 4, whose four fields `lineage` replaces."""
        if not isinstance(fields, dict) or "lineage" in fields:
            return fields
        fields = dict(fields)
        lineage = Lineage.from_ranges(
            fields.pop("discarded_versions", ()), fields.pop("restores", ())
        )
        if version := fields.pop("lineage_version", 0):
            restored_version = dict(lineage.restores).get(version, version - 1)
            lineage = lineage.add_entries(LineageEntry(version, restored_version, "restore"))
        if version := fields.pop("schema_version", 0):
            lineage = lineage.add_entries(LineageEntry(version, None, "replacement"))
        return fields | {"lineage": {"entries": [list(entry) for entry in lineage.entries]}}


@dataclass(frozen=True)
class RetainedVersion:
    version: int
    model: StoredModel
    published_at: float
    is_pinned: bool = False
    is_from_backup: Annotated[bool, _OMITTED_IF_EMPTY] = False
    """Whether it precedes the restore of a backup, which renumbered the aggregator's state."""
    is_aborted: Annotated[bool, _OMITTED_IF_EMPTY] = False
    """As in `Published`. Such a version can be neither released nor restored."""


@dataclass(frozen=True)
class Checkpoint:
    """The aggregator's state, and each member's last committed update."""

    state: AggregatorState = field(default_factory=AggregatorState)
    history: dict[str, ObjectReference] = field(default_factory=dict)
    format_version: Literal[1, 2, 3] = 3


@dataclass(frozen=True)
class UpdateInput:
    member_id: str
    update_id: str
    base_version: int
    loss: float | None
    sample_count: int
    encoding: Encoding = field(default="float32", kw_only=True)
    update_direction: UpdateDirection = field(default="weights", kw_only=True)


@dataclass(frozen=True)
class Update(UpdateInput):
    round_number: int
    content_digest: str
    reference: ObjectReference
    superseded_by: str | None = None
    update_count: int = 1
    """In an admission: how many of the member's updates the round has admitted, with this one."""
    is_revoked: bool = False
    """In an admission: whether the member was revoked after sending this update."""
    local_buffer_indexes: tuple[int, ...] = ()


@dataclass(frozen=True)
class StoredEvaluation:
    member_id: str
    version: int
    loss: float | None
    """None if the evaluation failed."""
    accuracy: float | None
    sample_count: int
    balanced_accuracy: float | None = None
    recall: float | None = None
    precision: float | None = None
    metrics: dict[str, float] | None = None
    uses_local_tensors: bool = False
    balanced_sample_count: int | None = None
    """The size of a sample with equal classes that gives `balanced_accuracy` the same variance."""
    arrival_index: Annotated[int | None, Field(exclude_if=lambda index: index is None)] = None
    """Its index among its version's evaluations, if an erasure, move or restore rewrote it."""

    @property
    def state(self) -> EvaluationState:
        """Only the state "evaluated" enters scores."""
        if self.sample_count == 0:
            return "no_rows"
        return "failed" if self.loss is None else "evaluated"

    @property
    def failed_version(self) -> int | None:
        return self.version if self.state == "failed" else None

    def summarize(self) -> EvaluationSummary:
        """Return the scores by which the guard and the releases compare models."""
        scores = Evaluation(self.loss, self.accuracy, self.sample_count, metrics=self.metrics)
        summary = replace(
            summarize_evaluation(scores), balanced_sample_count=self.balanced_sample_count
        )
        if self.balanced_accuracy is None:
            return summary
        return replace(summary, balanced_accuracy=self.balanced_accuracy)


class LastKnownScores(NamedTuple):
    """A member's latest scores. As a JSON array, it repeats no field names for each member."""

    version: int
    accuracy: float | None
    sample_count: int | None = None
    balanced_accuracy: float | None = None
    recall: float | None = None
    precision: float | None = None
    metrics: dict[str, float] | None = None
    loss: float | None = None
    balanced_sample_count: int | None = None
    failed_version: int | None = None
    """Set if the member's latest evaluation failed. The other scores are then earlier ones."""
    score_versions: dict[str, int] | None = None
    """By name, for the balanced accuracy and the `metrics` that are not of `version`."""
    metric_row_counts: dict[str, int] | None = None
    """By name, for the `metrics` whose `get_metric_row_count` the other fields do not give."""

    def get_metric_row_count(self, name: str) -> int:
        """Return the balanced or else plain sample count of the evaluation that measured `name`."""
        default_count = self.balanced_sample_count or self.sample_count or 0
        return (self.metric_row_counts or {}).get(name, default_count)

    def get_score_version(self, metric: str) -> int:
        return (self.score_versions or {}).get(metric, self.version)

    @property
    def has_scores(self) -> bool:
        return self.loss is not None or self.accuracy is not None


@dataclass(frozen=True)
class LocalBuffers:
    """The updates of `member_ids` do not count in the buffer layers with `layer_indexes`."""

    layer_indexes: tuple[int, ...]
    member_ids: tuple[str, ...]


@dataclass(frozen=True)
class Publication:
    digest: str
    published_at: float
    updates: tuple[UpdateInput, ...]
    """Every update that was frozen at close, including those in `rejections`."""
    rejections: dict[str, str]
    layers: tuple[LayerReport, ...]
    step_size: float
    outlier_member_ids: tuple[str, ...]
    restored_version: int | None
    restore_reason: str | None
    timings: dict[str, float]
    is_replacement: bool = False
    step_encoding: StepEncoding = "float32"
    step_bytes: int | None = None
    stored_update_bytes: int | None = None
    policy_version: int = 1
    restored_release: int | None = None
    """If set, the weights are this release's, and `restored_version` is its version."""
    local_buffers: Annotated[tuple[LocalBuffers, ...], _OMITTED_IF_EMPTY] = ()
    is_step_zero: Annotated[bool, _OMITTED_IF_EMPTY] = False
    """Unused. Records of format version 4 have it."""
    stand_in: Annotated[StandInSummary | None, _OMITTED_IF_EMPTY] = None
    stand_in_coverage: Annotated[StandInCoverage | None, _OMITTED_IF_EMPTY] = None

    @property
    def participant_ids(self) -> set[str]:
        return {update.member_id for update in self.updates} - self.rejections.keys()


@dataclass(frozen=True)
class Commitment:
    """Revision 1 of the report covers the first `evaluation_count` evaluations."""

    committed_at: float
    evaluation_count: int
    last_known: dict[str, LastKnownScores | None]
    """For each enrolled member that had no scores of this version, or fewer than before."""
    lineage_version: int = 0
    """The latest version, up to this one, that restored earlier weights or replaced the model."""
    last_evaluated_versions: dict[str, int] = field(default_factory=dict)
    """For each member of `last_known` that has evaluated a version after that of its scores."""
    revoked_member_count: int | None = None
    """The revoked members that the report omits. None before format version 3."""
    is_rollback_pending: bool = False
    revoked_member_ids: tuple[str, ...] = ()
    """The members of `revoked_member_count`, since format version 4."""
    has_merged_scores: bool = False
    """False before format version 4: `all_members` ignores failures and omitted scores."""
    newly_revoked_member_count: int | None = None
    """Those of `revoked_member_ids` that the previous round lacks. None if it recorded no IDs."""
    evaluation_counts: dict[int, int] | None = None
    """By recent ancestor version: the evaluations that `last_known` includes. Since format 4."""
    is_aborted: Annotated[bool, _OMITTED_IF_EMPTY] = False
    """Whether the round ended without scores, and rejected its updates instead of committing."""
    revoked_scores: Annotated[dict[str, LastKnownScores], _OMITTED_IF_EMPTY] = field(
        default_factory=dict
    )
    """The `last_known` scores of revoked members, for when one is enrolled again."""
    refusal_codes: Annotated[dict[str, str], _OMITTED_IF_EMPTY] = field(default_factory=dict)
    """For each member without an update or an evaluation whose latest upload was refused."""
    ordered_member_ids: Annotated[tuple[str, ...], _OMITTED_IF_EMPTY] = ()
    """The order that the IDs had before an erasure, which decides ties in the row counts."""

    def select_last_known(self, member_ids: Container[str]) -> dict[str, LastKnownScores | None]:
        """Return `last_known`, with the scores of the revoked members among `member_ids`."""
        revoked = {key: scores for key, scores in self.revoked_scores.items() if key in member_ids}
        return {**revoked, **self.last_known}


@dataclass(frozen=True)
class RoundRecord:
    """Written at close with the frozen inputs, and extended at publication and commit."""

    number: int
    opened_at: float
    closed_at: float
    strategy: Strategy
    evaluations: dict[str, EvaluationSummary]
    restore_version: int | None
    removed_member_ids: tuple[str, ...]
    publication: Publication | None = None
    commitment: Commitment | None = None
    policy_settings: dict[str, float] = field(
        default_factory=lambda: {"priority_exponent": 2.0, "history_half_life": 150.0}
    )
    """The default describes the rounds of format version 1, which had no step limit."""
    restore_release: ReleaseReference | None = None
    has_paired_evaluations: bool = False
    round_settings: dict[str, int | float | str] = field(default_factory=dict)
    member_settings_digest: str | None = None
    current_release: ReleaseReference | None = None
    dropped_member_ids: tuple[str, ...] = ()
    is_closed_by_guard: bool = False
    """Later evaluations must not revoke its restore, since the round may lack `min_updates`."""
    inherited_scores: dict[str, LastKnownScores] = field(default_factory=dict)
    """Only in a round that a restore has renumbered, and thus separated from the previous one."""
    is_direction_dropped: Annotated[bool, _OMITTED_IF_EMPTY] = False
    """Whether the round has no momentum, because the previous direction was lost."""
    primary_metric: Annotated[str | None, _OMITTED_IF_EMPTY] = None
    """The name of the primary metric at the close. None before format version 5."""
    similar_member_ids: Annotated[tuple[str, ...], _OMITTED_IF_EMPTY] = ()
    """Those of the newest `StandInResult` when the round was computed."""


@dataclass(frozen=True)
class CommittedRound:
    """`evaluations` is in order of arrival. Each one after the commit adds a report revision."""

    record: RoundRecord
    evaluations: tuple[StoredEvaluation, ...]


@dataclass(frozen=True)
class ArchiveSegment:
    last_round: int
    reference: ObjectReference


@dataclass(frozen=True)
class Archive:
    segments: tuple[ArchiveSegment, ...] = ()
    lost_rounds: tuple[tuple[int, int], ...] = ()
    """Inclusive ranges of the rounds that no segment holds any more, because of damage."""
    evaluation_counts: dict[int, int] = field(default_factory=dict)
    """By version, of the latest archived rounds. A commit may not have seen all evaluations."""

    @property
    def watermark(self) -> int:
        """The last archived round."""
        return self.segments[-1].last_round if self.segments else 0


class LiveSettings(RoundSettings):
    paused: bool = False


def get_revision(snapshot: Snapshot, key: str) -> int:
    entry = snapshot.get(key)
    return entry.revision if entry else 0


def get_revisions(snapshot: Snapshot, *expected_keys: str) -> dict[str, int]:
    return {key: get_revision(snapshot, key) for key in expected_keys}


# Nearly every request reads these records, which are large and immutable.
_SHARED_RECORD_KEYS = (keys.PUBLISHED, keys.RELEASES)
_decode_shared_record: Callable[[type, bytes], Any] = lru_cache(8)(decode_json)


def find_record(snapshot: Snapshot, key: str, record_type: type[T]) -> T | None:
    entry = snapshot.get(key)
    decode = _decode_shared_record if key in _SHARED_RECORD_KEYS else decode_json
    return decode(record_type, entry.value) if entry else None


def get_record(snapshot: Snapshot, key: str, record_type: type[T]) -> T:
    """Return the record, or raise UnavailableError: the caller may retry if the key is absent."""
    record = find_record(snapshot, key, record_type)
    if record is None:
        raise UnavailableError(f"metadata key {key!r} does not exist at present")
    return record


def list_records(snapshot: Snapshot, prefix: str, record_type: type[T]) -> list[T]:
    return [decode_json(record_type, entry.value) for entry in snapshot.list(prefix)]


def list_evaluations(snapshot: Snapshot, version: int) -> tuple[StoredEvaluation, ...]:
    entries = snapshot.list(keys.build_prefix(keys.EVALUATIONS, version))
    entries.sort(key=lambda entry: entry.revision)
    decoded = [decode_json(StoredEvaluation, entry.value) for entry in entries]
    evaluations = [item for item in decoded if item.arrival_index is None]
    rewritten = {item.arrival_index: item for item in decoded if item.arrival_index is not None}
    for index in sorted(rewritten):
        evaluations.insert(index, rewritten[index])
    return tuple(evaluations)


def get_archive(snapshot: Snapshot) -> Archive:
    return find_record(snapshot, keys.ARCHIVE, Archive) or Archive()


def get_overrides(snapshot: Snapshot) -> dict[str, object]:
    return find_record(snapshot, keys.SETTINGS, dict[str, object]) or {}


def get_configured_settings(snapshot: Snapshot) -> RoundSettings:
    return get_record(snapshot, keys.CONFIGURED_SETTINGS, RoundSettings)


def apply_overrides(snapshot: Snapshot, configured: RoundSettings) -> LiveSettings:
    return LiveSettings.model_validate(configured.model_dump() | get_overrides(snapshot))


def get_settings(snapshot: Snapshot) -> LiveSettings:
    """Return the settings in force, from a snapshot of `keys.SETTINGS_KEYS`."""
    return apply_overrides(snapshot, get_configured_settings(snapshot))


def get_primary_metric(snapshot: Snapshot) -> str:
    """Return its name, also before the servers of a restored deployment have agreed on settings."""
    configured = find_record(snapshot, keys.CONFIGURED_SETTINGS, RoundSettings)
    settings = apply_overrides(snapshot, configured or RoundSettings())
    return resolve_metric_name(settings.primary_metric, settings.alert_rate)
