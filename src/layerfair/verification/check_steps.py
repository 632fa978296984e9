"""A published step conflicts with no live update, and is bounded. This uses no aggregation code."""

import statistics
from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from layerfair.tensors import Weights
from layerfair.verification.check_reports import MIN_COSINE
from layerfair.verification.history import Document, History, Violation
from layerfair.verification.steps import bound_rounding_errors, join_tensors
from layerfair.verification.updates import build_update_traces, get_entry_key

# The servers count an update with a smaller mean square as zero, because its squares underflow.
_MIN_MEAN_SQUARE = 1e-36
_REPORTED_COSINE_TOLERANCE = 1e-5
# No update counts for more than this multiple of the median norm.
_MAX_NORM_RATIO = 10


def _iterate_fair_rounds(history: History) -> Iterator[tuple[int, Document, dict[str, Weights]]]:
    """Yield each round's number, report and decoded updates by member ID."""
    traces = build_update_traces(history)
    for number, report in history.final_reports.items():
        deltas = {
            entry["member_id"]: trace.create_decoded_delta(base)
            for entry in report["updates"]
            if (trace := traces.get(get_entry_key(entry)))
            and trace.uploads
            and (base := history.load_model(trace.content["base_version"]))
        }
        if deltas and report["strategy"] != "average":
            yield number, report, deltas


def check_step_lengths(history: History) -> Iterator[Violation]:
    """The reference is the median norm of all members' latest updates, absent members included."""
    norms_by_model: dict[int, dict[str, float]] = {}
    for number, report, deltas in _iterate_fair_rounds(history):
        norms = norms_by_model.setdefault(sum(v < number for v in history.replacement_versions), {})
        names = [name for layer in report["layers"] for name in layer["tensor_names"]]
        for member_id in deltas:
            if (
                np.square(values := join_tensors(deltas[member_id], names)).mean()
                > _MIN_MEAN_SQUARE
            ):
                norms[member_id] = float(np.linalg.norm(values))
        base, model = history.load_model(number - 1), history.load_model(number)
        if base and model and norms:
            step = join_tensors(model.weights, names) - join_tensors(base.weights, names)
            length, median = np.linalg.norm(step), statistics.median_high(norms.values())
            if length > report["policy_settings"]["max_step_ratio"] * _MAX_NORM_RATIO * median:
                yield Violation(
                    "fairness.step_length",
                    f"round {number} changes {', '.join(names)} by a step of norm {length:.3g}; "
                    f"the median update's is {median:.3g}",
                )


def check_step_conflicts(history: History) -> Iterator[Violation]:
    for number, report, deltas in _iterate_fair_rounds(history):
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
