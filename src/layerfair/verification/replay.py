"""Replays each report's inputs through `FairAggregator` and compares the published weights.

Steps are compared, not weights: each replayed version has its own rounding errors, and their sum
over hundreds of rounds would need a tolerance that hides a missing update.
"""

import glob
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import lru_cache

import ml_dtypes
import numpy as np

from layerfair.in_process import AggregationResult, FairAggregator, MemberUpdate
from layerfair.protocol.evaluation import Evaluation
from layerfair.tensors import Weights
from layerfair.verification.check_reports import precedes_rollback
from layerfair.verification.content import subtract_weights, train_weights
from layerfair.verification.history import Document, History, Violation
from layerfair.verification.timeline import iterate_published_versions
from layerfair.verification.updates import UpdateTrace, build_update_traces, get_entry_key

# Of the step's norm. journal/history-checker.md has the errors of correct and of faulty rounds.
RELATIVE_TOLERANCE = 1e-3


@dataclass(frozen=True)
class ReplayResult:
    """`max_error` is the largest deviation of a step, as a fraction of its tolerance."""

    round_count: int
    max_error: float
    violation: Violation | None


class _ReplayError(Exception):
    """The arguments are those of a Violation."""


def replay_rounds(history: History) -> ReplayResult:
    """Stop at the first violation, because every later round depends on that round's state."""
    if 1 not in history.final_reports:
        return ReplayResult(0, 0.0, None)
    digests = {version: digest for _, version, digest in iterate_published_versions(history)}
    traces = build_update_traces(history)

    @lru_cache(maxsize=16)
    def load_published(version: int) -> Weights:
        if (weights := history.load_weights(digests.get(version, ""))) is None:
            raise _ReplayError("P5.unevaluated", f"no member received version {version}")
        return weights

    def is_skipped(version: int) -> bool:
        """Return whether a rollback replaced `version` before any member downloaded it."""
        return (
            precedes_rollback(history, version) and history.load_weights(digests[version]) is None
        )

    # The regression guard's good version is retained at any age.
    restored_versions = {report["restored_version"] for report in history.final_reports.values()}
    round_count, max_error = 0, 0.0
    try:
        aggregator = _create_aggregator(load_published(0), history, 0)
        replayed = {0: load_published(0)}
        while report := history.final_reports.get(round_count + 1):
            if report.get("is_replacement"):
                round_count += 1
                replayed = {round_count: load_published(round_count)}
                aggregator = _create_aggregator(replayed[round_count], history, round_count)
                continue
            entries = report["updates"] + report["rejected_updates"]
            updates = [
                _rebuild_update(traces.get(get_entry_key(e)), load_published) for e in entries
            ]
            result = _replay_round(aggregator, report, updates)
            replayed[result.version] = result.weights
            if not any(map(is_skipped, (result.version, result.base_version))):
                max_error = max(max_error, _compare_steps(result, replayed, load_published))
            round_count += 1
            expired_version = round_count - history.header["settings"]["retained_versions"] - 1
            if expired_version not in restored_versions:
                replayed.pop(expired_version, None)
    except _ReplayError as error:
        return ReplayResult(round_count, max_error, Violation(*error.args))
    return ReplayResult(round_count, max_error, None)


def _create_aggregator(initial_weights: Weights, history: History, version: int) -> FairAggregator:
    """The next report shows the operator's layers; a tensor in none of them is a buffer."""
    layers = history.final_reports.get(version + 1, {}).get("layers", [])
    trainable_names = {name for layer in layers for name in layer["tensor_names"]}
    return FairAggregator(
        initial_weights,
        layers={
            layer["layer_names"][0]: [glob.escape(name) for name in layer["tensor_names"]]
            for layer in layers
            if len(layer["layer_names"]) == 1
        },
        buffers=[
            glob.escape(name) for name in initial_weights if layers and name not in trainable_names
        ],
        initial_version=version,
        # Staleness is checked at admission, when the latest version may have been one lower.
        max_staleness=history.header["settings"]["max_staleness"] + 1,
        retained_version_count=history.header["settings"]["retained_versions"] + 1,
        thread_count=1,
    )


def _rebuild_update(
    trace: UpdateTrace | None, load_published: Callable[[int], Weights]
) -> MemberUpdate:
    if trace is None or not trace.uploads:
        raise _ReplayError("replay.weights", "a report lists an update that was never sent")
    base_version, evaluation = trace.content["base_version"], trace.content["evaluation"]
    base = load_published(base_version)
    delta = subtract_weights(train_weights(base, base_version, trace.content["seed"]), base)
    loss, sample_count = evaluation["loss"], evaluation["sample_count"]
    return MemberUpdate(trace.member_id, delta, loss, sample_count, base_version)


def _replay_round(
    aggregator: FairAggregator, report: Document, updates: list[MemberUpdate]
) -> AggregationResult:
    aggregator.settings = replace(
        aggregator.settings, strategy=report["strategy"], **report["policy_settings"]
    )
    result = aggregator.aggregate(
        updates,
        {member_id: Evaluation(**values) for member_id, values in report["evaluations"].items()},
        restore_version=report["restore_version"],
        removed_member_ids=report["removed_member_ids"],
    )
    rejected_ids = {entry["member_id"] for entry in report["rejected_updates"]}
    if set(result.rejections) != rejected_ids:
        raise _ReplayError(
            "replay.rejections",
            f"round {result.version} rejects {sorted(rejected_ids)}; expected {result.rejections}",
        )
    return result


def _compare_steps(
    result: AggregationResult,
    replayed: dict[int, Weights],
    load_published: Callable[[int], Weights],
) -> float:
    """Return the largest deviation of the published step, as a fraction of its tolerance."""
    published, published_base = load_published(result.version), load_published(result.base_version)
    steps = subtract_weights(published, published_base)
    expected_steps = subtract_weights(result.weights, replayed[result.base_version])
    max_error = 0.0
    for name, expected_step in expected_steps.items():
        array = published[name]
        epsilon = 0.0 if array.dtype.kind in "iub" else float(ml_dtypes.finfo(array.dtype).eps)
        step_norm = float(np.linalg.norm(expected_step))
        rounding = epsilon * float(np.linalg.norm(array.astype(np.float64)))
        tolerance = RELATIVE_TOLERANCE * step_norm + rounding
        deviation = float(np.linalg.norm(steps[name] - expected_step))
        if not deviation <= tolerance:
            raise _ReplayError(
                "replay.weights",
                f"round {result.version} changes {name} by a step that is {deviation:.3g} from "
                f"the replayed step of norm {step_norm:.3g}; the tolerance is {tolerance:.3g}",
            )
        max_error = max(max_error, deviation / tolerance if deviation else 0.0)
    return max_error
