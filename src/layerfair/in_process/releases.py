"""The candidates and releases of a `FairAggregator`, built and decided as on the servers."""

from collections.abc import Container, Mapping, Sequence
from dataclasses import dataclass, field, replace
from itertools import product
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray
from pydantic import model_validator

from layerfair.aggregation import AggregatorState, RoundPlan
from layerfair.aggregation.candidate_schedule import (
    CandidateSchedule,
    choose_candidate_version,
    compute_average_weight,
)
from layerfair.aggregation.initial_version import needs_initial_comparison
from layerfair.aggregation.records import MemberLoss, ReleaseReference
from layerfair.aggregation.release_lifecycle import (
    CandidateDecided,
    CandidateDiscarded,
    ReleaseAdded,
    ReleaseEvent,
    ReleaseLifecycle,
    RolledBack,
    advance_releases,
    drop_discarded_falls,
    should_release_rollback,
)
from layerfair.aggregation.releases import (
    PairedEvaluation,
    ReleaseDecision,
    ReleaseState,
    decide_candidate,
)
from layerfair.in_process.encodings import Encodings
from layerfair.in_process.inputs import Evaluations, summarize_evaluations
from layerfair.protocol.primary_metric import DEFAULT_PRIMARY_METRIC
from layerfair.tensors import ModelSchema, Weights, apply_step
from layerfair.tensors.candidates import (
    compute_candidate_change,
    get_candidate_bit_count,
    update_average,
)
from layerfair.tensors.quantization import round_values

_ARRAY_PREFIX = "releases/"


@dataclass(frozen=True)
class Candidate:
    """`version` is the latest version that contributed to `weights`."""

    version: int
    weights: Weights


@dataclass(frozen=True)
class Release:
    """`version` is the latest version that contributed to `weights`."""

    number: int
    version: int
    weights: Weights


@dataclass
class ReleaseRecord:
    """Everything that a `ReleaseTracker` holds, except for weights."""

    interval: int
    latest_version: int
    lifecycle: ReleaseLifecycle
    # The newest candidate's version, and the latest version when it was opened.
    candidate_version: int = 0
    opened_version: int = 0
    averaged_count: int = 0
    member_ids: tuple[str, ...] = ()
    active_count: int = 0
    release: ReleaseReference | None = None
    evaluations: dict[str, PairedEvaluation] = field(default_factory=dict)
    state: ReleaseState = field(default_factory=ReleaseState)
    last_decision: ReleaseDecision | None = None
    # The latest release that a rollback made.
    rollback_release_number: int | None = None
    primary_metric: str = DEFAULT_PRIMARY_METRIC
    # The argument of `decide_candidate`, until the first release.
    earlier_losses: dict[str, MemberLoss] = field(default_factory=dict)

    @model_validator(mode="before")
    @classmethod
    def _migrate_fields(cls, fields: Any) -> Any:
        """Convert the decoded JSON of a checkpoint of format 3."""
        if not isinstance(fields, dict) or "lifecycle" in fields:
            return fields
        fields, state = dict(fields), fields["state"]
        lifecycle = {
            "decided_version": fields.pop("decided_version"),
            "schedule": fields.pop("schedule"),
            "restore_round": fields["latest_version"] + 1 if fields.pop("should_restore") else None,
            "is_decline_confirmed": state["decline_count"] > 0 and not state["has_restored"],
        }
        return fields | {"lifecycle": lifecycle}

    @classmethod
    def create(cls, interval: int, version: int) -> Self:
        """Return the record of a model whose first version is `version`."""
        return cls(interval, version, ReleaseLifecycle(schedule=CandidateSchedule(version)))

    @property
    def should_restore(self) -> bool:
        """Whether the next round is asked to restore the release. Its plan may decline."""
        return self.lifecycle.restore_round == self.latest_version + 1

    def apply_event(self, event: ReleaseEvent) -> None:
        self.lifecycle, self.state = advance_releases(self.lifecycle, self.state, event)


class ReleaseTracker:
    """`FairAggregator.releases`. The weights that it returns are copies."""

    def __init__(
        self,
        schema: ModelSchema,
        record: ReleaseRecord,
        arrays: Weights | None = None,
        tensor_names: Sequence[str] = (),
    ) -> None:
        """If `record` was saved, `arrays` includes the result of `export_arrays` in any order."""
        self._schema, self.record = schema, record
        self._models: dict[str, Weights] = {}
        for kind, name in product(("average", "candidate", "release"), tensor_names):
            if (array := (arrays or {}).get(f"{_ARRAY_PREFIX}{kind}/{name}")) is not None:
                self._models.setdefault(kind, {})[name] = array.copy()

    @property
    def current(self) -> Release | None:
        """The model to deploy, or None before the first release."""
        if (release := self.record.release) is None:
            return None
        return Release(release.number, release.version, copy_weights(self._models["release"]))

    @property
    def candidate(self) -> Candidate | None:
        """The model that awaits evaluations, if there is one."""
        if "candidate" not in self._models:
            return None
        return Candidate(self.record.candidate_version, copy_weights(self._models["candidate"]))

    @property
    def last_decision(self) -> ReleaseDecision | None:
        return self.record.last_decision

    @property
    def has_stalled(self) -> bool:
        """Whether no candidate has been decided for several intervals."""
        return self.record.lifecycle.is_stalled(self.record.latest_version, self.record.interval)

    @property
    def has_paired_evaluations(self) -> bool:
        """The value of `RoundInputs.has_paired_evaluations` for the next round."""
        record = self.record
        return record.release is not None and record.lifecycle.has_paired_evaluations(
            record.latest_version, record.interval
        )

    def submit_evaluations(
        self, candidate: Evaluations, release: Evaluations | None = None
    ) -> dict[str, str]:
        """Record members' evaluations of the open candidate and of the release, on the same rows.

        A member's first pair counts. Return, by member ID, why a pair was invalid.
        """
        if "candidate" not in self._models:
            raise ValueError("no candidate is open: `releases.candidate` is None")
        release = release or {}
        if self.record.release and (unpaired_ids := candidate.keys() ^ release.keys()):
            raise ValueError(
                "candidate and release must have the same member IDs, but only one has "
                f"{min(unpaired_ids, key=str)!r}"
            )
        candidate_summaries, candidate_rejections = summarize_evaluations(candidate)
        release_summaries, release_rejections = summarize_evaluations(release)
        for member_id, summary in candidate_summaries.items():
            if member_id not in release_rejections:
                pair = PairedEvaluation(summary, release_summaries.get(member_id))
                self.record.evaluations.setdefault(member_id, pair)
        self._decide_candidate()
        return release_rejections | candidate_rejections

    def apply_rollback(self, version: int, weights: Weights, is_discarded: bool) -> None:
        """Release the restored `weights` of `version` if the current release is of a later one.

        So does a `version` that `is_discarded`, if a rollback made the current release.
        """
        record, release = self.record, self.record.release
        record.apply_event(RolledBack())
        self._models.pop("candidate", None)
        if release and should_release_rollback(
            release.version,
            version,
            is_release_from_rollback=release.number == record.rollback_release_number,
            is_restored_version_discarded=is_discarded,
        ):
            record.release = ReleaseReference(release.number + 1, version)
            record.rollback_release_number = record.release.number
            record.apply_event(ReleaseAdded(record.latest_version))
            self._models["release"] = weights

    def add_version(
        self,
        plan: RoundPlan,
        state: AggregatorState,
        versions: Mapping[int, Weights],
        encodings: Encodings,
    ) -> None:
        """Account for the `state` that `plan` produced. `versions` must never be modified."""
        record = self.record
        record.latest_version = state.version
        record.member_ids = tuple(plan.state.losses)
        record.active_count = sum(
            loss.version >= plan.state.version - record.interval
            for loss in plan.state.losses.values()
        )
        if plan.restore_reason:
            record.averaged_count = 0
            if state.lineage.is_discarded(record.candidate_version):
                record.apply_event(CandidateDiscarded())
                record.state = drop_discarded_falls(
                    record.state,
                    state.lineage,
                    release_version=record.release.version if record.release else 0,
                    candidate_version=record.candidate_version,
                    latest_version=state.version,
                )
                self._models.pop("candidate", None)
        if "candidate" in self._models:
            self._record_initial_losses(state, versions)
            self._decide_candidate()
        if record.release:
            self._update_average(versions[state.version])
        if "candidate" not in self._models and record.lifecycle.allows_candidate(state.version):
            self._open_due_candidate(state, versions, encodings)

    def export_arrays(self) -> Weights:
        return {
            f"{_ARRAY_PREFIX}{kind}/{name}": array
            for kind, weights in self._models.items()
            for name, array in weights.items()
        }

    def _open_due_candidate(
        self, state: AggregatorState, versions: Mapping[int, Weights], encodings: Encodings
    ) -> None:
        record, schedule = self.record, self.record.lifecycle.schedule
        has_release = record.release is not None
        if choice := choose_candidate_version(schedule, state, record.interval, has_release):
            version, schedule = choice
            record.candidate_version = version if version in versions else state.version
            self._models["candidate"] = versions[record.candidate_version]
        elif schedule.is_due(state.version, record.interval):
            record.candidate_version = state.version
            schedule = replace(schedule, start_version=state.version)
            self._models["candidate"] = self._build_candidate(encodings)
        else:
            return
        record.lifecycle = record.lifecycle.record_candidate(state.version, schedule)
        record.opened_version, record.evaluations = state.version, {}
        self._record_initial_losses(state, versions)

    def _record_initial_losses(self, state: AggregatorState, versions: Container[int]) -> None:
        record, version = self.record, self.record.candidate_version
        is_proposed = record.lifecycle.is_proposed_by_guard(version)
        is_needed = record.release is None and needs_initial_comparison(
            state.losses, version, is_proposed, versions
        )
        record.earlier_losses = state.losses if is_needed else {}

    def _update_average(self, weights: Weights) -> None:
        weight = compute_average_weight(self.record.averaged_count, self.record.interval)
        average = self._models.get("average", {})
        self._models["average"] = {
            name: update_average(average.get(name), values.ravel(), weight)
            for name, values in weights.items()
            if not self._schema.tensor_by_name[name].is_frozen
        }
        self.record.averaged_count += 1

    def _build_candidate(self, encodings: Encodings) -> Weights:
        weights = dict(self._models["release"])
        for name, average in self._models["average"].items():
            tensor, base = self._schema.tensor_by_name[name], weights[name].ravel()
            change = compute_candidate_change(average, base)
            bit_count = get_candidate_bit_count(
                self._schema, tensor, encodings.step_encoding, encodings.min_quantized_size
            )
            change = round_values(change, bit_count, rounding="nearest")
            weights[name] = apply_step(tensor, base, change, 1.0).reshape(tensor.shape)
        return weights

    def _decide_candidate(self) -> None:
        record = self.record
        result = decide_candidate(
            record.state,
            record.evaluations,
            {*record.member_ids, *record.evaluations},
            # On the servers, evaluations arrive up to two versions later than here.
            age=record.latest_version - record.opened_version + 2,
            interval=record.interval,
            has_release=record.release is not None,
            active_count=record.active_count,
            primary_metric=record.primary_metric,
            earlier_losses=record.earlier_losses,
            is_following_shift=record.lifecycle.schedule.is_following_shift(
                record.candidate_version
            ),
        )
        if result is None:
            return
        decision, state = result
        record.apply_event(
            CandidateDecided(
                decision,
                state,
                record.candidate_version,
                record.latest_version,
                record.latest_version + 1,
            )
        )
        record.last_decision = decision
        record.evaluations, weights = {}, self._models.pop("candidate")
        if decision.outcome == "won":
            number = record.release.number + 1 if record.release else 1
            record.release = ReleaseReference(number, record.candidate_version)
            self._models["release"] = weights


def copy_weights(weights: Mapping[str, NDArray[Any]]) -> Weights:
    return {name: np.array(array, order="C") for name, array in weights.items()}
