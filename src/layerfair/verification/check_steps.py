"""A published step conflicts with no live update, and is bounded. This uses no aggregation code."""

import math
import statistics
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field, replace

import numpy as np
from numpy.typing import NDArray

from layerfair.protocol.policy import DEFAULT_RETAINED_VERSIONS
from layerfair.tensors import Weights
from layerfair.verification.check_reports import MIN_COSINE
from layerfair.verification.history import Document, History, Violation
from layerfair.verification.steps import bound_rounding_errors, join_tensors
from layerfair.verification.updates import build_update_traces, get_entry_key

# The servers count an update with a smaller mean square as zero, because its squares underflow.
_MIN_MEAN_SQUARE = 1e-36
_REPORTED_COSINE_TOLERANCE = 1e-5
# No update counts for more than this multiple of the largest median norm so far.
_MAX_NORM_RATIO = 10
_MEMBERS_PER_OUTLIER = 20
# The servers may ignore a member's first norm above this, so that its next norm is a first one too.
_MAX_UNCONFIRMED_NORM = 1e6
# A member that has reported no loss for this many versions may count as having left.
_RECENT_ROUND_COUNT = 10


def _iterate_rounds(history: History) -> Iterator[tuple[int, Document, dict[str, Weights]]]:
    """Yield each round's number, report and decoded updates by member ID (none for `average`)."""
    traces = build_update_traces(history)
    for number, report in history.final_reports.items():
        deltas = {
            entry["member_id"]: trace.create_decoded_delta(base)
            for entry in report["updates"]
            if report["strategy"] != "average"
            and (trace := traces.get(get_entry_key(entry)))
            and trace.uploads
            and (base := history.load_model(trace.content["base_version"]))
        }
        yield number, report, deltas


@dataclass
class _NormBound:
    """Bounds the typical update norm of one model, from each member's latest nonzero update."""

    clipped_norms: dict[str, float] = field(default_factory=dict)
    confirmed_ids: set[str] = field(default_factory=set)
    norm_versions: dict[str, int] = field(default_factory=dict)
    loss_versions: dict[str, int] = field(default_factory=dict)
    max_median: float = 0.0
    max_median_by_version: dict[int, float] = field(default_factory=dict)
    # The first version whose round had a nonzero update.
    first_version: float = math.inf

    def record_round(self, version: int, updates: list[Document], norms: dict[str, float]) -> None:
        """`updates` are the entries of the round's report, and `norms` the nonzero norms."""
        if norms:
            self._record_norms(version, norms)
        self.max_median_by_version[version] = self.max_median
        for entry in updates:
            if entry["loss"] is not None and entry["sample_count"]:
                self.loss_versions[entry["member_id"]] = entry["base_version"]

    def _record_norms(self, version: int, live_norms: dict[str, float]) -> None:
        """Clip `live_norms` by the earlier norms, so that a minority cannot raise the bound."""
        self.first_version = min(self.first_version, version)
        confirmed_norms = {key: self.clipped_norms[key] for key in self.confirmed_ids}
        median = statistics.median_high((live_norms | confirmed_norms).values())
        limit = _MAX_NORM_RATIO * max(self.max_median, median)
        self.clipped_norms |= {key: min(norm, limit) for key, norm in live_norms.items()}
        new_median = statistics.median_high(self.clipped_norms.values())
        # The servers raise the norms of members that have left to what half of all members reach.
        for key, norm in self.clipped_norms.items():
            if self.loss_versions.get(key, -math.inf) < version - _RECENT_ROUND_COUNT:
                self.clipped_norms[key] = norm if key in live_norms else max(norm, new_median)
        self.norm_versions |= dict.fromkeys(live_norms, version)
        self.confirmed_ids |= {
            key for key, norm in live_norms.items() if norm <= _MAX_UNCONFIRMED_NORM
        }
        self.max_median = max(self.max_median, median, new_median)

    def restore_version(self, version: int) -> "_NormBound":
        """The servers replace discarded updates' norms by the median of `version`, if any."""
        if version < self.first_version:
            return _NormBound()
        medians = [value for key, value in self.max_median_by_version.items() if key >= version]
        # The servers use a later version's median if they no longer have that of `version`.
        is_recorded = 0 < len(medians) < DEFAULT_RETAINED_VERSIONS
        median = medians[0] if is_recorded else max(medians, default=self.max_median)
        norms = {
            key: median if self.norm_versions[key] > version else max(norm, median)
            for key, norm in self.clipped_norms.items()
        }
        return replace(self, clipped_norms=norms, max_median=median)

    def compute_max_typical_norm(self) -> float:
        """After the median has fallen, a norm still counts up to the earlier typical norms.

        If at most 5% of the members have such norms, they count only with their share of the mean.
        """
        norms = self.clipped_norms.values()
        limit = _MAX_NORM_RATIO * statistics.median_high(norms)
        if _MEMBERS_PER_OUTLIER * sum(norm > limit for norm in norms) <= len(norms):
            return max(limit, statistics.fmean(min(norm, self.max_median) for norm in norms))
        return max(limit, *norms)


def check_step_lengths(history: History) -> Iterator[Violation]:
    bound = _NormBound()
    for number, report, deltas in _iterate_rounds(history):
        if report.get("is_replacement"):
            bound = _NormBound()
        elif report["restored_version"] is not None:
            bound = bound.restore_version(report["restored_version"])
        names = [name for layer in report["layers"] for name in layer["tensor_names"]]
        live_norms = {
            member_id: float(np.linalg.norm(values))
            for member_id, delta in deltas.items()
            if np.square(values := join_tensors(delta, names)).mean() > _MIN_MEAN_SQUARE
        }
        bound.record_round(number, report["updates"], live_norms)
        if not deltas:
            continue
        base, model = history.load_model(number - 1), history.load_model(number)
        if base and model and bound.clipped_norms:
            step = join_tensors(model.weights, names) - join_tensors(base.weights, names)
            length, typical_norm = np.linalg.norm(step), bound.compute_max_typical_norm()
            if length > report["policy_settings"]["max_step_ratio"] * typical_norm:
                yield Violation(
                    "fairness.step_length",
                    f"round {number} changes {', '.join(names)} by a step of norm {length:.3g}; "
                    f"the typical update norm is at most {typical_norm:.3g}",
                )


def check_step_conflicts(history: History) -> Iterator[Violation]:
    for number, report, deltas in _iterate_rounds(history):
        if not deltas:
            continue
        direction = history.load_direction(number)
        base, model = history.load_model(number - 1), history.load_model(number)
        for layer in report["layers"]:
            names = layer["tensor_names"]
            if direction:
                step = join_tensors(direction, names)
                errors = np.zeros_like(step)
            elif base and model:
                step = join_tensors(model.weights, names) - join_tensors(base.weights, names)
                errors = bound_rounding_errors(model.weights, names)
            else:
                continue
            exempt_ids = layer["relaxed_member_ids"]
            protected = {key: delta for key, delta in deltas.items() if key not in exempt_ids}
            cosines = _bound_cosines(step, errors, protected, names)
            description = f"the step of round {number} has the cosines {cosines} in layer {layer}"
            if min(cosines.values(), default=0) < MIN_COSINE:
                yield Violation("fairness.conflict", description)
            is_measured = direction and cosines and layer["step_bit_count"] < 32
            if (
                is_measured
                and abs(min(cosines.values()) - layer["min_cosine"]) > _REPORTED_COSINE_TOLERANCE
            ):
                yield Violation("fairness.reported_cosine", description)


def _bound_cosines(
    step: NDArray[np.float64],
    errors: NDArray[np.float64],
    deltas: dict[str, Weights],
    names: Sequence[str],
) -> dict[str, float]:
    """Return each nonzero update's largest cosine with a step that is within `errors` of `step`."""
    cosines = {}
    for member_id, delta in deltas.items():
        values = join_tensors(delta, names)
        if step.any() and np.square(values).mean() > _MIN_MEAN_SQUARE:
            product = values @ step + np.abs(values) @ errors
            cosines[member_id] = float(product / np.linalg.norm(values) / np.linalg.norm(step))
    return cosines
