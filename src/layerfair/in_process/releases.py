"""The candidates and releases of a `FairAggregator`, built and decided as on the servers."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from itertools import product
from typing import Any

import numpy as np
from numpy.typing import NDArray

from layerfair.aggregation import AggregatorState, RoundPlan
from layerfair.aggregation.candidate_schedule import (
    CandidateSchedule,
    choose_candidate_version,
    compute_average_weight,
)
from layerfair.aggregation.policies.regression import is_discarded
from layerfair.aggregation.records import ReleaseReference
from layerfair.aggregation.releases import (
    PairedEvaluation,
    ReleaseDecision,
    ReleaseState,
    decide_candidate,
    have_releases_stalled,
    reset_comparisons,
)
from layerfair.in_process.encodings import Encodings
from layerfair.in_process.inputs import Evaluations, summarize_evaluations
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
    # The latest version when the newest candidate that won or lost was opened.
    decided_version: int
    schedule: CandidateSchedule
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
    should_restore: bool = False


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
        record = self.record
        return have_releases_stalled(record.latest_version, record.decided_version, record.interval)

    @property
    def has_paired_evaluations(self) -> bool:
        """The value of `RoundInputs.has_paired_evaluations` for the next round."""
        record = self.record
        return bool(
            record.release and not self.has_stalled and not record.state.is_decline_confirmed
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
        record.state = reset_comparisons(record.state)
        self._models.pop("candidate", None)
        if release and (
            release.version > version
            or (is_discarded and release.number == record.rollback_release_number)
        ):
            record.release = ReleaseReference(release.number + 1, version)
            record.rollback_release_number = record.release.number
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
        record.should_restore = False  # A request is for one round, whose plan may decline it.
        if plan.restore_reason:
            record.averaged_count = 0
            if is_discarded(state, record.candidate_version):
                record.state = replace(record.state, decline_count=0)
                self._models.pop("candidate", None)
        if "candidate" in self._models:
            self._decide_candidate()
        if record.release:
            self._update_average(versions[state.version])
        if "candidate" in self._models:
            return
        has_release = record.release is not None
        if choice := choose_candidate_version(record.schedule, state, record.interval, has_release):
            record.candidate_version, record.schedule = choice
            self._models["candidate"] = versions[record.candidate_version]
        elif record.schedule.is_due(state.version, record.interval):
            record.candidate_version = state.version
            record.schedule = replace(record.schedule, start_version=state.version)
            self._models["candidate"] = self._build_candidate(encodings)
        record.opened_version, record.evaluations = state.version, {}

    def export_arrays(self) -> Weights:
        return {
            f"{_ARRAY_PREFIX}{kind}/{name}": array
            for kind, weights in self._models.items()
            for name, array in weights.items()
        }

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
        )
        if result is None:
            return
        decision, record.state = result
        record.last_decision, record.should_restore = decision, decision.should_restore
        record.evaluations, weights = {}, self._models.pop("candidate")
        if decision.outcome != "undecided":
            record.decided_version = record.opened_version
        if decision.outcome == "won":
            number = record.release.number + 1 if record.release else 1
            record.release = ReleaseReference(number, record.candidate_version)
            self._models["release"] = weights


def copy_weights(weights: Mapping[str, NDArray[Any]]) -> Weights:
    return {name: np.array(array, order="C") for name, array in weights.items()}
