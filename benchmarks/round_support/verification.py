"""Replays a run in float64. Only the solver is shared with the servers."""

import mmap
import multiprocessing
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cached_property
from itertools import groupby
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray
from pydantic import TypeAdapter
from safetensors.numpy import load_file
from threadpoolctl import threadpool_limits

from layerfair import aggregation
from layerfair._support.cpus import count_usable_cpus
from layerfair.tensors import Weights
from round_support.checksums import compute_checksums, decode_checksums, list_chunks
from round_support.errors import BenchmarkError
from round_support.records import Record, Run
from round_support.workload import BLOCK_SIZE, Block, Update, Workload

_BLOCKS_PER_TASK = 16
_FLOAT32_EPSILON = 2.0**-23
# The servers multiply in float32, and the solver amplifies the error of their Gram matrices.
_STEP_TOLERANCE = 1e-4
# A layer with fewer parameters than members has a singular Gram matrix, which amplifies it more.
_SMALL_LAYER_STEP_TOLERANCE = 1e-2
_MIN_COSINE = -1e-6


@dataclass(frozen=True)
class _Rows:
    """Each row is an update to regenerate, or an array per layer. `direction` is shared memory."""

    sources: list[Update | list[NDArray[np.float64]]]
    direction: list[NDArray[np.float64]]

    @cached_property
    def _buffer(self) -> NDArray[np.float64]:
        return np.empty((len(self.sources), BLOCK_SIZE))

    def build_matrix(self, block: Block) -> NDArray[np.float64]:
        """The result is valid until the next call."""
        matrix = self._buffer[:, : block.stop - block.start]
        values = np.empty(matrix.shape[1], np.float32)
        for source, row in zip(self.sources, matrix, strict=True):
            if isinstance(source, Update):
                source.fill_block(block, values)
                row[:] = values
            else:
                row[:] = source[block.layer_index][block.start : block.stop]
        return matrix


def _map_blocks(workload: Workload, function: Callable[[Block], Any]) -> Iterator[tuple[int, Any]]:
    """Yield (layer index, sum of `function` over some of its blocks), from forked processes."""
    tasks = []
    for _, group in groupby(workload.blocks, lambda block: block.layer_index):
        blocks = list(group)
        tasks += [blocks[i : i + _BLOCKS_PER_TASK] for i in range(0, len(blocks), _BLOCKS_PER_TASK)]
    process_count = min(len(tasks), count_usable_cpus())
    context = multiprocessing.get_context("fork")
    with context.Pool(process_count, _worker_functions.append, (function,)) as pool:
        yield from pool.imap(_run_task, tasks)
        # Leaving the block would send SIGTERM, which the inherited handler reports as an error.
        pool.close()
        pool.join()


# Fork passes a closure to the workers, which pickle could not.
_worker_functions: list[Callable[[Block], Any]] = []


def _run_task(blocks: list[Block]) -> tuple[int, Any]:
    return blocks[0].layer_index, sum(map(_worker_functions[0], blocks))


def _compute_grams(workload: Workload, rows: _Rows) -> NDArray[np.float64]:
    def compute_gram(block: Block) -> NDArray[np.float64]:
        matrix = rows.build_matrix(block)
        return matrix @ matrix.T

    grams = np.zeros((len(workload.sizes), len(rows.sources), len(rows.sources)))
    for layer_index, gram in _map_blocks(workload, compute_gram):
        grams[layer_index] += gram
    return grams


def _replace_direction(workload: Workload, rows: _Rows, coefficients: NDArray[np.float64]) -> None:
    def combine_block(block: Block) -> int:
        combined = coefficients[block.layer_index] @ rows.build_matrix(block)
        rows.direction[block.layer_index][block.start : block.stop] = combined
        return 0

    list(_map_blocks(workload, combine_block))


class Replay:
    """The float64 reference, advanced one round at a time."""

    def __init__(self, workload: Workload, settings: aggregation.AggregationSettings) -> None:
        self.workload, self.settings = workload, settings
        self.state = aggregation.AggregatorState()
        # The last round's live updates, without the outliers.
        self.constraints: list[Update] = []
        self._history: dict[str, Update] = {}
        shared_vector = np.frombuffer(mmap.mmap(-1, 8 * workload.parameter_count), np.float64)
        self._direction = list(workload.split_layers(shared_vector).values())

    def compute_step(self, report: Record, member_indices: dict[str, int]) -> tuple[Weights, int]:
        """Return the next version minus the current one, and the number of absent members used."""
        workload, round_number = self.workload, self.state.version + 1
        inputs = TypeAdapter(aggregation.RoundInputs).validate_python(
            {name: report[name] for name in ("updates", "evaluations")}
        )
        plan = aggregation.plan_round(self.settings, self.state, inputs)
        if plan.rejections:
            raise BenchmarkError(f"round {round_number} rejects updates: {plan.rejections}")
        live_updates = {
            member_id: workload.build_update(index, round_number)
            for member_id, index in member_indices.items()
        }
        sources = {"live": live_updates, "stored": self._history}
        rows = _Rows(
            [
                self._direction if row.member_id is None else sources[row.kind][row.member_id]
                for row in plan.rows
            ],
            self._direction,
        )
        grams = list(_compute_grams(workload, rows))
        layers = list(map(aggregation.LayerShape, workload.tensor_names, workload.sizes))
        assessment = aggregation.assess_round(plan, aggregation.summarize_layers(layers, grams))
        solutions = []
        for part in aggregation.partition_layers(layers, len(plan.rows)):
            span = slice(part.start, part.stop)
            solutions += aggregation.solve_layers(plan, assessment, layers[span], grams[span])
        outcome = aggregation.finish_round(plan, assessment, solutions)
        _replace_direction(workload, rows, np.array([s.coefficients for s in solutions]))
        self.state = outcome.state
        self._history |= live_updates
        self.constraints = [
            u for m, u in live_updates.items() if m not in outcome.outlier_member_ids
        ]
        steps = map(np.multiply, outcome.steps, self._direction)
        absent_ids = {row.member_id for row in plan.rows} - {None, *live_updates}
        return dict(zip(workload.tensor_names, steps, strict=True)), len(absent_ids)


def _check_records(run: Run, report: Record) -> dict[str, int]:
    """Check the report against what members sent and received. Return their indices by ID."""
    workload, round_number = run.workload, report["round_number"]
    uploads = run.select_records("upload", round_number)
    acknowledged = [
        (
            upload["member_id"],
            f"round-{round_number}",
            round_number - 1,
            workload.generate_evaluation(upload["member_index"], round_number - 1).loss,
        )
        for upload in uploads
    ]
    listed = [
        (u["member_id"], u["update_id"], u["base_version"], u["loss"]) for u in report["updates"]
    ]
    if sorted(listed) != sorted(acknowledged) or len(listed) != workload.live_count:
        raise BenchmarkError(
            f"round {round_number} lists {len(listed)} updates and acknowledged {len(uploads)}, "
            f"expected {workload.live_count}; differences: {[*{*listed} ^ {*acknowledged}][:3]}"
        )
    digests = [download["digest"] for download in run.select_records("download", round_number)]
    if digests != [report["digest"]] * workload.live_count:
        raise BenchmarkError(
            f"version {round_number}: expected {workload.live_count} downloads with digest "
            f"{report['digest']}, found {len(digests)} with {set(digests)}"
        )
    return {upload["member_id"]: upload["member_index"] for upload in uploads}


def _compare_checksums(
    workload: Workload, version: int, base: NDArray, published: NDArray, step: NDArray
) -> float:
    """Return the published step's largest error in any chunk, relative to the tolerance."""
    descriptions, layer_sizes = zip(*list_chunks(workload), strict=True)
    is_small = np.array(layer_sizes) < workload.member_count
    step_tolerances = np.where(is_small, _SMALL_LAYER_STEP_TOLERANCE, _STEP_TOLERANCE)
    errors = np.abs(published[:, 0] - base[:, 0] - step[:, 0])
    # Independent rounding errors sum to a standard deviation below 0.3 * epsilon * norm.
    tolerances = 3 * _FLOAT32_EPSILON * (base[:, 1] + step[:, 1]) + step_tolerances * step[:, 1]
    ratios = np.nan_to_num(errors / tolerances, nan=np.inf)
    if ratios[worst := ratios.argmax()] > 1:
        raise BenchmarkError(
            f"version {version} differs from the float64 reference in {(ratios > 1).sum()} of "
            f"{len(ratios)} chunks; the checksum of {descriptions[worst]} has error "
            f"{errors[worst]:.3g}, tolerance {tolerances[worst]:.3g}"
        )
    return float(ratios[worst])


def check_conflicts(
    workload: Workload, updates: list[Update], base: Weights, published: Weights
) -> float:
    """Return the lowest cosine of the published step with any of `updates`, in any layer."""
    steps = [published[name].astype(np.float64) - base[name] for name in workload.tensor_names]
    rows = _Rows([*updates, steps], [])

    def compute_products(block: Block) -> NDArray[np.float64]:
        matrix = rows.build_matrix(block)
        return np.array([matrix @ matrix[-1], np.einsum("rc,rc->r", matrix, matrix)])

    totals = np.zeros((len(steps), 2, len(rows.sources)))
    for layer_index, products in _map_blocks(workload, compute_products):
        totals[layer_index] += products
    lowest_cosine = 1.0
    for name, (products, squares) in zip(workload.tensor_names, totals, strict=True):
        if step_norm := np.sqrt(squares[-1]):
            cosine = (products / np.sqrt(squares))[:-1].min() / step_norm
            # Rounding to float32 moves the step by at most this fraction of its length.
            rounding = _FLOAT32_EPSILON / 2 * np.linalg.norm(published[name]) / step_norm
            if not cosine >= _MIN_COSINE - rounding:
                raise BenchmarkError(f"the step of {name} has cosine {cosine:.3g} with an update")
            lowest_cosine = min(lowest_cosine, float(cosine))
    return lowest_cosine


def verify_run(run: Run, strategy: Any, model_directory: Path | None = None) -> Iterator[Record]:
    """Yield a result for each round, or raise BenchmarkError.

    With the downloaded models in `model_directory`, also check that no step conflicts with a live
    update.
    """
    workload = run.workload
    replay = Replay(workload, aggregation.AggregationSettings(strategy=strategy))
    base_weights = workload.generate_initial_weights()
    base = compute_checksums(workload, base_weights)
    with threadpool_limits(1):
        for version in range(1, workload.round_count + 1):
            report = run.get_record("report", version)
            step, history_count = replay.compute_step(report, _check_records(run, report))
            published = decode_checksums(run.get_record("model", version)["checksums"])
            error = _compare_checksums(
                workload, version, base, published, compute_checksums(workload, step)
            )
            result = {"version": version, "history_count": history_count, "error_ratio": error}
            base = published
            if model_directory:
                weights = load_file(model_directory / f"{version}.safetensors")
                result["min_cosine"] = check_conflicts(
                    workload, replay.constraints, base_weights, weights
                )
                base_weights = weights
            yield result
