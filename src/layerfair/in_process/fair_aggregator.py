"""Runs the steps of `layerfair.aggregation` on updates held in memory."""

import os
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from layerfair import aggregation
from layerfair._support.cpus import count_usable_cpus
from layerfair.aggregation import (
    AggregationSettings,
    AggregatorState,
    LayerReport,
    RoundInputs,
    RoundOutcome,
    RoundPlan,
    Row,
    UpdateSummary,
)
from layerfair.aggregation.initial_version import list_required_versions
from layerfair.aggregation.records import ReleaseReference
from layerfair.aggregation.settings import Strategy
from layerfair.errors import ConfigurationError
from layerfair.in_process.checkpoint import CheckpointHeader, read_checkpoint, write_checkpoint
from layerfair.in_process.encodings import EXACT_ENCODINGS, Encodings
from layerfair.in_process.inputs import (
    Evaluations,
    MemberUpdate,
    admit_updates,
    summarize_evaluations,
    validate_count,
)
from layerfair.in_process.releases import Release, ReleaseRecord, ReleaseTracker, copy_weights
from layerfair.in_process.round_solver import solve_round
from layerfair.in_process.row_matrix import (
    DeltaView,
    RowData,
    RowMatrix,
    Vector,
    copy_row,
)
from layerfair.in_process.stand_ins import ModelFunction, StandInTracker, complete_delta
from layerfair.in_process.threads import MapFunction, open_thread_pool
from layerfair.protocol.encodings import MAX_DELTA_MAGNITUDE
from layerfair.protocol.policy import (
    DEFAULT_MAX_STALENESS,
    DEFAULT_RELEASE_INTERVAL,
    DEFAULT_RETAINED_VERSIONS,
)
from layerfair.protocol.primary_metric import (
    DEFAULT_ALERT_RATE,
    DEFAULT_PRIMARY_METRIC,
    resolve_metric_name,
)
from layerfair.protocol.stand_in import StandInReport
from layerfair.tensors import Weights, apply_step, build_schema
from layerfair.tensors.assumed_ties import TieDetector
from layerfair.tensors.deltas import check_delta_values, check_tied_changes
from layerfair.tensors.dither import compute_dither
from layerfair.tensors.schema_migration import split_buffer_layers
from layerfair.tensors.stand_in import StandIn

_RETAINED_BYTES = 2**29
# Below this model size, contention for the GIL costs more than threads gain.
_MIN_THREADED_COORDINATES = 200_000


@dataclass(frozen=True)
class LayerResult(LayerReport):
    tensor_names: tuple[str, ...] = ()


@dataclass(frozen=True)
class AggregationResult:
    weights: Weights
    version: int
    layers: tuple[LayerResult, ...]
    # By member ID, why no update of that member was applied.
    rejections: dict[str, str]
    # By index in `updates`, why an update was invalid or superseded.
    ignored_updates: dict[int, str]
    evaluation_rejections: dict[str, str]
    step_size: float
    outlier_member_ids: tuple[str, ...]
    # The version that the step was added to. `restore_reason` says why it is not the latest.
    base_version: int
    restore_reason: str | None
    stand_in: StandInReport | None = None


class FairAggregator:
    """Turns each round's updates into the next model. It never modifies its inputs.

    `layers` maps a layer name to glob patterns of tensor names. `buffers` and `frozen` list
    patterns of statistics and of constant tensors; see `build_schema`. The last
    `retained_version_count` versions can be restored (default: 144, or as many as fit in 512 MiB),
    and so can `pinned_versions`. `releases` has a candidate every `release_interval` rounds, and
    the model to deploy, as `primary_metric` decides. Memory holds one float32 copy of each member's
    last update, and three for releases. An instance is not thread-safe.

    With `forward`, members that are absent for long get a stand-in update: see `stand_ins`.
    """

    def __init__(
        self,
        initial_weights: Mapping[str, NDArray[Any]],
        *,
        settings: AggregationSettings | None = None,
        strategy: Strategy | None = None,
        forward: ModelFunction | None = None,
        layers: Mapping[str, Sequence[str]] | None = None,
        buffers: Sequence[str] = (),
        frozen: Sequence[str] = (),
        tied_names: Sequence[Sequence[str]] | None = None,
        # Pass Encodings() to round updates and steps as a deployment does, which a replay of its
        # rounds needs. In one process, rounding saves no bytes. See journal/compact-encodings.md.
        encodings: Encodings = EXACT_ENCODINGS,
        initial_version: int = 0,
        max_staleness: int = DEFAULT_MAX_STALENESS,
        retained_version_count: int | None = None,
        pinned_versions: Iterable[int] = (),
        release_interval: int = DEFAULT_RELEASE_INTERVAL,
        primary_metric: str = DEFAULT_PRIMARY_METRIC,
        alert_rate: float = DEFAULT_ALERT_RATE,
        thread_count: int | None = None,
        # False keeps references to the deltas as history, which saves their size in memory and
        # the time to allocate it (journal/in-process-aggregator.md). Copying is the default
        # because a caller that reuses its arrays would corrupt the history. Pass False when the
        # deltas are never modified after `aggregate`.
        copy_updates: bool = True,
    ) -> None:
        self.schema = build_schema(
            initial_weights, layers, buffers, tied_names, frozen, refuse_ambiguous_ties=True
        )
        self.settings = settings or AggregationSettings()
        if strategy is not None:
            self.settings = replace(self.settings, strategy=strategy)
        if retained_version_count is None:
            model_bytes = sum(array.nbytes for array in initial_weights.values())
            retained_version_count = min(
                DEFAULT_RETAINED_VERSIONS, _RETAINED_BYTES // model_bytes + 1
            )
        if thread_count is None:
            is_large = self.schema.coordinate_count >= _MIN_THREADED_COORDINATES
            thread_count = count_usable_cpus() if is_large else 1
        self._max_staleness = validate_count("max_staleness", max_staleness, 0)
        self._retained_count = validate_count("retained_version_count", retained_version_count, 1)
        self._pinned_versions = {validate_count("pinned_versions", v, 0) for v in pinned_versions}
        self._thread_count = validate_count("thread_count", thread_count, 1)
        self.encodings = encodings
        initial_version = validate_count("initial_version", initial_version, 0)
        self.state = AggregatorState.create(initial_version)
        self._versions = {initial_version: copy_weights(initial_weights)}
        self._tie_detector: TieDetector | None = None
        self._copy_updates = copy_updates
        # Each member's stored update, and the previous direction under the key None.
        self._stored_rows: dict[str | None, RowData] = {}
        interval = validate_count("release_interval", release_interval, 1)
        self.releases = ReleaseTracker(self.schema, ReleaseRecord.create(interval, initial_version))
        self.primary_metric = resolve_metric_name(primary_metric, alert_rate)
        self.stand_ins = StandInTracker(forward)

    @property
    def primary_metric(self) -> str:
        """The name of the score that decides releases, such as "recall_at_0.01"."""
        return self.releases.record.primary_metric

    @primary_metric.setter
    def primary_metric(self, name: str) -> None:
        self.releases.record.primary_metric = resolve_metric_name(name)

    @property
    def version(self) -> int:
        return self.state.version

    @property
    def weights(self) -> Weights:
        """A copy of the latest version."""
        return copy_weights(self._versions[self.version])

    def aggregate(
        self,
        updates: Iterable[MemberUpdate],
        evaluations: Evaluations | None = None,
        *,
        restore_version: int | None = None,
        removed_member_ids: Iterable[str] = (),
        dropped_member_ids: Sequence[str] = (),
        restore_release: Release | None = None,
        has_paired_evaluations: bool = False,
        is_direction_dropped: bool = False,
        stand_in: StandIn | None = None,
        similar_member_ids: Sequence[str] = (),
    ) -> AggregationResult:
        """Run one round. Members without an update are absent; invalid updates are rejected.

        A member's later update supersedes its earlier one. `evaluations` are of the latest
        version. `restore_version` republishes those weights and rejects every update. The last
        six arguments are for replays of a deployment's rounds (docs/reports.md).
        """
        update_list = list(updates)

        def read_delta(index: int) -> RowData:
            row = DeltaView(self.schema, update_list[index].delta)
            return self.encodings.round_update(self.schema, row, update_list[index].encoding)

        if restore_version is not None and restore_version not in self._versions:
            raise ValueError(
                f"restore_version={restore_version!r} is not retained; versions "
                f"{max(0, self.version - self._retained_count + 1)} to {self.version} are "
                "(see retained_version_count and pinned_versions)"
            )
        if isinstance(removed_member_ids, str):
            removed_member_ids = [removed_member_ids]
        inputs = RoundInputs(
            restore_version=None if restore_version is None else int(restore_version),
            removed_member_ids=tuple(removed_member_ids),
            dropped_member_ids=tuple(dropped_member_ids),
            has_paired_evaluations=has_paired_evaluations,
            similar_member_ids=tuple(similar_member_ids),
        )
        if is_direction_dropped:
            self.state = self.state.drop_direction()
        return self._run_round(
            update_list, read_delta, evaluations, inputs, restore_release, stand_in
        )

    def aggregate_matrix(
        self,
        updates: Sequence[UpdateSummary],
        deltas: NDArray[np.float32],
        evaluations: Evaluations | None = None,
    ) -> AggregationResult:
        """Like `aggregate`, with `deltas[i]` the flat delta of `updates[i]`, which is faster.

        The columns are the coordinates of `schema.tensors`: tensors sorted by name.
        """
        shape = (len(updates), self.schema.coordinate_count)
        if deltas.shape != shape or deltas.dtype != np.float32:
            raise ValueError(
                f"deltas must be float32 of shape {shape}, received {deltas.dtype} {deltas.shape}"
            )
        is_valid = np.maximum(deltas.max(axis=1), -deltas.min(axis=1)) <= MAX_DELTA_MAGNITUDE
        for tensor in self.schema.tensors:
            if tensor.is_frozen:
                is_valid &= ~deltas[:, tensor.start : tensor.stop].any(axis=1)

        def read_delta(index: int) -> RowData:
            row: Vector = deltas[index]

            def get_values(name: str) -> Vector:
                tensor = self.schema.tensor_by_name[name]
                return row[tensor.start : tensor.stop]

            if not is_valid[index]:
                for tensor in self.schema.tensors:
                    check_delta_values(tensor.name, get_values(tensor.name), tensor.is_frozen)
            check_tied_changes(
                self.schema, lambda a, b: np.array_equal(get_values(a), get_values(b))
            )
            return self.encodings.round_update(self.schema, row)

        return self._run_round(updates, read_delta, evaluations, RoundInputs(), None, None)

    def save(self, path: str | os.PathLike[str]) -> None:
        """Write the settings, retained versions, optimizer state and history to one file."""
        arrays = {
            f"versions/{version}/{name}": array
            for version, weights in self._versions.items()
            for name, array in weights.items()
        }
        for key, row in self._stored_rows.items():
            arrays[_get_row_key(key)] = row.flatten() if isinstance(row, DeltaView) else row
        header = CheckpointHeader(
            self.schema,
            self.settings,
            self.state,
            self._max_staleness,
            self._retained_count,
            tuple(self._versions),
            encodings=self.encodings,
            releases=self.releases.record,
            tensor_names=tuple(self._versions[self.version]),
            pinned_versions=tuple(sorted(self._pinned_versions)),
            target_versions=self.stand_ins.release_versions,
        )
        arrays |= self.stand_ins.export_arrays()
        write_checkpoint(Path(path), header, arrays | self.releases.export_arrays())

    @classmethod
    def load(
        cls,
        path: str | os.PathLike[str],
        *,
        forward: ModelFunction | None = None,
        thread_count: int | None = None,
    ) -> Self:
        """Return an aggregator that continues exactly where the one passed to `save` was."""
        header, arrays = read_checkpoint(Path(path))
        names = header.tensor_names or tuple(header.schema.tensor_by_name)
        versions = {
            version: {name: arrays[f"versions/{version}/{name}"].copy() for name in names}
            for version in header.retained_versions
        }
        aggregator = cls(
            versions[header.state.version],
            settings=header.settings,
            forward=forward,
            tied_names=(),  # The saved schema replaces the derived one.
            frozen=[tensor.name for tensor in header.schema.tensors if tensor.is_frozen],
            encodings=header.encodings,
            initial_version=header.state.version,
            max_staleness=header.max_staleness,
            retained_version_count=header.retained_version_count,
            pinned_versions=header.pinned_versions,
            thread_count=thread_count,
        )
        read_baseline = versions[min(versions)].__getitem__
        aggregator._tie_detector = TieDetector(split_buffer_layers(header.schema), read_baseline)
        aggregator.state = header.state
        aggregator._versions = versions
        aggregator._detect_ties()
        record = header.releases or aggregator.releases.record
        aggregator.releases = ReleaseTracker(aggregator.schema, record, arrays, names)
        keys = [*header.state.stored_member_ids, *[None] * header.state.history.has_direction]
        aggregator._stored_rows = {key: arrays[_get_row_key(key)].copy() for key in keys}
        aggregator.stand_ins.import_arrays(header.target_versions, arrays)
        if aggregator.stand_ins.references and forward is None:
            raise ConfigurationError(
                f"{path} has members' references, so load needs the `forward` argument"
            )
        return aggregator

    def _run_round(
        self,
        updates: Sequence[MemberUpdate | UpdateSummary],
        read_delta: Callable[[int], RowData],
        evaluations: Evaluations | None,
        inputs: RoundInputs,
        restore_release: Release | None,
        stand_in: StandIn | None,
    ) -> AggregationResult:
        if self.releases.record.should_restore:
            restore_release = self.releases.current
        if restore_release:
            reference = ReleaseReference(restore_release.number, restore_release.version)
            inputs = replace(inputs, restore_release=reference)
        if self.releases.has_paired_evaluations:
            inputs = replace(inputs, has_paired_evaluations=True)
        if stand_in is None and self.stand_ins.references:
            stand_in = self.stand_ins.compute_update(
                self.settings, self.state, self._versions[self.version], self.releases
            )
            inputs = replace(inputs, similar_member_ids=self.stand_ins.similar_member_ids)
        inputs = replace(inputs, stand_in=stand_in.summary if stand_in else None)
        evaluation_summaries, evaluation_rejections = summarize_evaluations(evaluations or {})
        with open_thread_pool(self._thread_count) as map_tasks:
            summaries, live_rows, ignored_updates = admit_updates(
                updates, read_delta, self.schema, self.version, self._max_staleness, map_tasks
            )
            inputs = replace(inputs, updates=summaries, evaluations=evaluation_summaries)
            plan = aggregation.plan_round(self.settings, self.state, inputs)
            rows = [
                (live_rows if row.kind == "live" else self._stored_rows)[row.member_id]
                for row in plan.rows
                if row.kind != "stand_in"
            ]
            if stand_in and plan.stand_in:
                view = DeltaView(self.schema, complete_delta(self.schema, stand_in.delta))
                row_data = self.encodings.round_update(self.schema, view, stand_in.encoding)
                rows.insert(plan.rows.index(Row("stand_in")), row_data)
            outcome, direction = self._solve_round(plan, rows, map_tasks)
            if restore_release and plan.restored_release is not None:
                base = copy_weights(restore_release.weights)
            else:
                base = self._versions[plan.base_version]
            weights = self._apply_direction(base, outcome, direction)
            self._store_history(plan, outcome.state, live_rows, map_tasks)

        self.encodings.round_momentum(self.schema, direction, outcome.layers)
        self._stored_rows[None] = direction
        self.state, release = outcome.state, self.releases.record.release
        required_versions = list_required_versions(self.state, release.version if release else None)
        self._versions = {
            version: retained
            for version, retained in self._versions.items()
            if version > self.version - self._retained_count
            or version in (*required_versions, *self._pinned_versions)
        }
        self._versions[self.version] = weights
        self._detect_ties()
        if (version := inputs.restore_version) is not None:
            self.releases.apply_rollback(version, weights, self.state.lineage.is_discarded(version))
        revoked_ids = set(inputs.removed_member_ids).difference(inputs.dropped_member_ids)
        self.stand_ins.drop_references(revoked_ids, self.state, self.releases)
        self.releases.add_version(plan, self.state, self._versions, self.encodings)
        rejections = {
            member_id: reason
            for index, reason in ignored_updates.items()
            if (member_id := str(updates[index].member_id)) not in live_rows
        }
        return AggregationResult(
            weights=self.weights,
            version=self.version,
            layers=tuple(self._describe_layer(report) for report in outcome.layers),
            rejections=rejections | plan.rejections,
            ignored_updates=ignored_updates,
            evaluation_rejections=evaluation_rejections,
            step_size=outcome.step_size,
            outlier_member_ids=outcome.outlier_member_ids,
            base_version=plan.base_version,
            restore_reason=plan.restore_reason,
            stand_in=outcome.stand_in,
        )

    def _detect_ties(self) -> None:
        if self._tie_detector:
            self._tie_detector.compare_version(self._versions[self.version].__getitem__)
            self.schema = self._tie_detector.schema

    def _store_history(
        self,
        plan: RoundPlan,
        state: AggregatorState,
        live_rows: Mapping[str | None, RowData],
        map_tasks: MapFunction,
    ) -> None:
        new_ids = [
            update.member_id for update in plan.updates if update.member_id in state.history.updates
        ]
        new_rows: Iterable[RowData] = [live_rows[member_id] for member_id in new_ids]
        if self._copy_updates:
            new_rows = map_tasks(copy_row, new_rows, map(self._stored_rows.get, new_ids))
        rows = self._stored_rows | dict(zip(new_ids, new_rows, strict=True))
        self._stored_rows = {member_id: rows[member_id] for member_id in state.history.updates}

    def _solve_round(
        self, plan: RoundPlan, rows: Sequence[RowData], map_tasks: MapFunction
    ) -> tuple[RoundOutcome, Vector]:
        return solve_round(plan, RowMatrix(self.schema, rows, map_tasks), self.encodings)

    def _apply_direction(
        self, base_weights: Weights, outcome: RoundOutcome, direction: Vector
    ) -> Weights:
        weights, dither = {}, compute_dither(outcome.state.version)
        for name, base in base_weights.items():
            tensor = self.schema.tensor_by_name[name]
            step = outcome.steps[tensor.layer_index]
            values = apply_step(
                tensor, base.ravel(), direction[tensor.start : tensor.stop], step, dither
            )
            weights[name] = values.reshape(tensor.shape)
        return weights

    def _describe_layer(self, report: LayerReport) -> LayerResult:
        layers = [layer for layer in self.schema.layers if layer.name in report.layer_names]
        tensor_names = tuple(name for layer in layers for name in layer.tensor_names)
        return LayerResult(**vars(report), tensor_names=tensor_names)


def _get_row_key(member_id: str | None) -> str:
    return "direction" if member_id is None else f"history/{member_id}"
