"""Replays each report's inputs through `FairAggregator` and compares the published weights.

Steps are compared, not weights: each replayed version has its own rounding errors, and their sum
over hundreds of rounds would need a tolerance that hides a missing update. For the same reason,
each round's momentum is the published direction, not the replayed one.
"""

import glob
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from layerfair.aggregation import AggregationSettings, LayerReport
from layerfair.in_process import AggregationResult, Encodings, FairAggregator, MemberUpdate, Release
from layerfair.protocol.encodings import BIT_COUNTS
from layerfair.protocol.evaluation import Evaluation
from layerfair.protocol.stand_in import StandInSummary
from layerfair.tensors import ModelSchema, Weights
from layerfair.tensors.stand_in import StandIn
from layerfair.verification.check_reports import list_aborted_member_ids
from layerfair.verification.history import Document, History, ReceivedModel, Violation
from layerfair.verification.steps import bound_rounding_errors, join_tensors, measure_step_error
from layerfair.verification.updates import UpdateTrace, build_update_traces, get_entry_key


@dataclass(frozen=True)
class ReplayResult:
    """`max_error` is the largest deviation of a step, as a fraction of its tolerance."""

    round_count: int
    max_error: float
    violation: Violation | None


class _ReplayError(Exception):
    """The arguments are those of a Violation."""


@dataclass(frozen=True)
class _ReplayEncodings(Encodings):
    """Stores `published_direction`, if a member received it, as the next round's momentum."""

    published_direction: Weights | None = None

    def round_momentum(
        self, schema: ModelSchema, direction: NDArray[np.float32], reports: Sequence[LayerReport]
    ) -> None:
        if self.published_direction:
            direction[:] = join_tensors(self.published_direction, list(schema.tensor_by_name))
        super().round_momentum(schema, direction, reports)


def replay_rounds(history: History) -> ReplayResult:
    """Stop at the first violation, because every later round depends on that round's state."""
    if 1 not in history.final_reports:
        return ReplayResult(0, 0.0, None)
    traces, find_model = build_update_traces(history), lru_cache(maxsize=16)(history.load_model)

    def load_model(version: int) -> ReceivedModel:
        if (model := find_model(version)) is None:
            raise _ReplayError("P5.unevaluated", f"no member received version {version}")
        return model

    def is_skipped(version: int) -> bool:
        """Return whether the round of `version` was aborted before any member downloaded it."""
        report = history.final_reports.get(version)
        return bool(report and report["is_aborted"]) and find_model(version) is None

    # The regression guard's good version is retained at any age.
    restored_versions = {report["restored_version"] for report in history.final_reports.values()}
    round_count, max_error = 0, 0.0
    latest_deltas: dict[str, Weights] = {}
    try:
        aggregator, replayed = (
            _create_aggregator(load_model(0), history),
            {0: load_model(0).weights},
        )
        while report := history.final_reports.get(round_count + 1):
            if report["is_replacement"]:
                round_count += 1
                replayed, latest_deltas = {round_count: load_model(round_count).weights}, {}
                aggregator = _create_aggregator(load_model(round_count), history)
                continue
            entries = report["updates"] + report["rejected_updates"]
            updates = [_rebuild_update(traces.get(get_entry_key(e)), load_model) for e in entries]
            latest_deltas |= {update.member_id: dict(update.delta) for update in updates}
            aggregator.encodings = _ReplayEncodings(
                "float32",  # The updates are already decoded.
                report["step_encoding"],
                published_direction=history.load_direction(round_count + 1),
            )
            release = _load_restored_release(history, report, aggregator)
            result = _replay_round(
                aggregator, report, updates, release, _load_stand_in(history, report)
            )
            replayed[result.version] = result.weights
            if not (
                report["restored_release"]
                or any(map(is_skipped, (result.version, result.base_version)))
            ):
                error = _compare_steps(
                    result, replayed[result.base_version], load_model, latest_deltas.values()
                )
                max_error = max(max_error, error)
            round_count += 1
            expired_version = round_count - history.header["settings"]["retained_versions"] - 1
            if expired_version not in restored_versions:
                replayed.pop(expired_version, None)
    except _ReplayError as error:
        return ReplayResult(round_count, max_error, Violation(*error.args))
    return ReplayResult(round_count, max_error, None)


def _create_aggregator(model: ReceivedModel, history: History) -> FairAggregator:
    """The model's reports show the operator's layers; a tensor in none of them is a buffer."""
    layers, version = [], model.version + 1
    while (report := history.final_reports.get(version)) and not report["is_replacement"]:
        layers += report["layers"]  # Some reports have none, or merged ones.
        version += 1
    trainable_names = {name for layer in layers for name in layer["tensor_names"]}
    return FairAggregator(
        model.weights,
        layers={
            layer["layer_names"][0]: [glob.escape(name) for name in layer["tensor_names"]]
            for layer in layers
            if len(layer["layer_names"]) == 1
        },
        buffers=[
            glob.escape(name) for name in model.weights if layers and name not in trainable_names
        ],
        tied_names=(),  # A reported layer already joins the tied tensors.
        frozen=[glob.escape(name) for name in model.frozen_names],
        initial_version=model.version,
        # Staleness is checked at admission, when the latest version may have been one lower.
        max_staleness=history.header["settings"]["max_staleness"] + 1,
        retained_version_count=history.header["settings"]["retained_versions"] + 1,
        thread_count=1,
    )


def _load_restored_release(
    history: History, report: Document, aggregator: FairAggregator
) -> Release | None:
    """Use the weights that the round published, whose digest `P2.rollback` checks.

    If no member received them, a rollback followed, and no later round depends on them.
    """
    if (release := report["restore_release"]) is None:
        return None
    weights = (history.load_model(report["version"]) or aggregator).weights
    return Release(release["number"], release["version"], weights)


def _load_stand_in(history: History, report: Document) -> StandIn | None:
    if not (entry := report.get("stand_in")):
        return None
    summary = StandInSummary(entry["base_version"], tuple(entry["member_ids"]))
    if (delta := history.load_stand_in(summary.base_version)) is None:
        raise _ReplayError(
            "replay.weights", f"round {report['version']} applies a stand-in that no worker sent"
        )
    return StandIn(summary, delta, encoding="float32")


def _rebuild_update(
    trace: UpdateTrace | None, load_model: Callable[[int], ReceivedModel]
) -> MemberUpdate:
    if trace is None or not trace.uploads:
        raise _ReplayError("replay.weights", "a report lists an update that was never sent")
    base_version, evaluation = trace.content["base_version"], trace.content["evaluation"]
    delta = trace.create_decoded_delta(load_model(base_version))
    loss, sample_count = evaluation["loss"], evaluation["sample_count"]
    return MemberUpdate(trace.member_id, delta, loss, sample_count, base_version)


def _replay_round(
    aggregator: FairAggregator,
    report: Document,
    updates: list[MemberUpdate],
    release: Release | None,
    stand_in: StandIn | None,
) -> AggregationResult:
    aggregator.settings = AggregationSettings(report["strategy"], **report["policy_settings"])
    result = aggregator.aggregate(
        updates,
        {member_id: Evaluation(**values) for member_id, values in report["evaluations"].items()},
        restore_version=report["restore_version"],
        restore_release=release,
        has_paired_evaluations=report["has_paired_evaluations"],
        removed_member_ids=report["removed_member_ids"],
        dropped_member_ids=report.get("dropped_member_ids", ()),
        is_direction_dropped=report.get("is_direction_dropped", False),
        stand_in=stand_in,
        similar_member_ids=report.get("similar_member_ids", ()),
    )
    rejected_ids = {entry["member_id"] for entry in report["rejected_updates"]}
    rejected_ids -= list_aborted_member_ids(report)
    if set(result.rejections) != rejected_ids:
        raise _ReplayError(
            "replay.rejections",
            f"round {result.version} rejects {sorted(rejected_ids)}; expected {result.rejections}",
        )
    return result


def _compare_steps(
    result: AggregationResult,
    replayed_base: Weights,
    load_model: Callable[[int], ReceivedModel],
    deltas: Iterable[Weights],
) -> float:
    """Return the largest deviation of a layer's or buffer's step, relative to its tolerance."""
    model, base = load_model(result.version), load_model(result.base_version)
    for name in model.frozen_names:
        if model.weights[name].tobytes() != base.weights[name].tobytes():
            raise _ReplayError(
                "replay.weights", f"round {result.version} changes the frozen {name}"
            )
    bit_counts = {layer.tensor_names: layer.step_bit_count for layer in result.layers}
    buffer_names = set(model.weights).difference(model.frozen_names, *bit_counts)
    bit_counts |= {(name,): BIT_COUNTS["float32"] for name in sorted(buffer_names)}
    max_error = 0.0
    for names, bit_count in bit_counts.items():
        error = measure_step_error(
            join_tensors(model.weights, names) - join_tensors(base.weights, names),
            join_tensors(result.weights, names) - join_tensors(replayed_base, names),
            bound_rounding_errors(model.weights, names),
            bit_count,
            (join_tensors(delta, names) for delta in deltas),
        )
        if not error <= 1:
            raise _ReplayError(
                "replay.weights",
                f"round {result.version} changes {', '.join(names)} by a step whose deviation "
                f"from the replayed step is {error:.3g} times the tolerance",
            )
        max_error = max(max_error, error)
    return max_error
