"""Replays a run in float64. The solver is shared with the servers; the quantizer is not."""

import hashlib
import mmap
import multiprocessing
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import groupby
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray
from pydantic import TypeAdapter
from safetensors.numpy import load
from threadpoolctl import threadpool_limits

from layerfair import aggregation
from layerfair._support.cpus import count_usable_cpus
from layerfair.aggregation.passes.rounding import solve_correction
from layerfair.tensors import Weights
from round_support.errors import BenchmarkError
from round_support.records import Record, Run
from round_support.stand_ins import get_update_path
from round_support.workload import Block, Update, Workload

Vector = NDArray[np.float64]
_BLOCKS_PER_TASK = 8
_FLOAT32_EPSILON = 2.0**-23
# Of a block's largest value. The servers multiply in float32, and the solver amplifies that error.
_STEP_TOLERANCE = 2e-4
# A layer with fewer parameters than members has a singular Gram matrix, which amplifies it more.
_SMALL_LAYER_STEP_TOLERANCE = 1e-2
_MIN_COSINE = -1e-6
# Above the margin that the solver leaves for float32 errors.
_ACTIVE_COSINE = 1e-3
_MIN_QUANTIZED_SIZE = 1024
_DITHER_KEYS = np.frombuffer(hashlib.shake_128(b"layerfair").digest(65536), "<u4")
_DITHER = np.tile((_DITHER_KEYS.argsort(kind="stable") - 8191.5) / 16384, 2).astype(np.float32)
_DITHER_WINDOWS = np.lib.stride_tricks.sliding_window_view(_DITHER, 64)


def _compute_block_maxima(values: NDArray) -> NDArray:
    """Return for each value the largest magnitude among its 64."""
    maxima = np.maximum.reduceat(np.abs(values), np.arange(0, len(values), 64))
    return maxima.repeat(64)[: len(values)]


def _flatten_tensors(weights: Weights) -> Weights:
    return {name: array.ravel() for name, array in weights.items()}


def _get_max_code(encoding: str, layer_size: int) -> int | None:
    is_exact = encoding == "float32" or layer_size < _MIN_QUANTIZED_SIZE
    return None if is_exact else 2 ** (int(encoding.removeprefix("int")) - 1) - 1


@dataclass(frozen=True)
class _Row:
    """An update to regenerate, or an array per layer, and the encoding in which it is stored."""

    source: Update | list[Vector]
    encoding: str
    exact_layer_indexes: frozenset[int] = frozenset()

    def read_unrounded(self, block: Block) -> NDArray[np.float32]:
        if not isinstance(self.source, Update):
            return self.source[block.layer_index][block.start : block.stop].astype(np.float32)
        values = np.empty(block.stop - block.start, np.float32)
        self.source.fill_block(block, values)
        return values

    def read_decoded(self, workload: Workload, block: Block) -> NDArray[np.float32]:
        """Round as docs/encodings.md specifies: scales are rounded up to 8 significant bits."""
        values = self.read_unrounded(block)
        max_code = _get_max_code(self.encoding, workload.sizes[block.layer_index])
        if not max_code or block.layer_index in self.exact_layer_indexes:
            return values
        blocks = (np.pad(values, (0, -len(values) % 64)) if len(values) % 64 else values).reshape(
            -1, 64
        )
        bits = np.abs(blocks).view(np.uint32)
        maxima = np.maximum.reduceat(bits.ravel(), np.arange(0, bits.size, 64)).view(np.float32)
        fractions, exponents = np.frexp(maxima / max_code)
        scales = np.ldexp(np.ceil(fractions * 256), exponents - 8)
        scales = np.where(scales, scales, 1)[:, None]
        codes = blocks / scales
        if isinstance(self.source, Update):
            codes += _DITHER_WINDOWS[np.einsum("bi,i->b", bits, _DITHER_KEYS[:64] | 1) >> 18]
        return (np.rint(codes, out=codes) * scales).ravel()[: len(values)]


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


def _build_matrix(workload: Workload, rows: list[_Row], block: Block) -> Vector:
    return np.array([row.read_decoded(workload, block) for row in rows], np.float64)


def _compute_grams(workload: Workload, rows: list[_Row]) -> list[Vector]:
    def compute_gram(block: Block) -> Vector:
        matrix = _build_matrix(workload, rows, block)
        return matrix @ matrix.T

    grams = [np.zeros((len(rows), len(rows))) for _ in workload.sizes]
    for layer_index, gram in _map_blocks(workload, compute_gram):
        grams[layer_index] += gram
    return grams


def _combine_rows(
    workload: Workload, rows: list[_Row], coefficients: Vector, step: list[Vector], live_count: int
) -> tuple[list[Vector], Vector]:
    """Return the weighted sum, and the live rows' products with `step` and with themselves.

    The products are indexed by [layer, decoded or unrounded, with `step` or itself, live row].
    """
    shared_vector = np.frombuffer(mmap.mmap(-1, 8 * workload.parameter_count), np.float64)
    combined = list(_flatten_tensors(workload.split_layers(shared_vector)).values())

    def combine_block(block: Block) -> Vector:
        matrix, columns = _build_matrix(workload, rows, block), slice(block.start, block.stop)
        combined[block.layer_index][columns] = coefficients[block.layer_index] @ matrix
        unrounded = np.array([row.read_unrounded(block) for row in rows[:live_count]], np.float64)
        values = step[block.layer_index][columns]
        return np.array(
            [[m @ values, np.einsum("rc,rc->r", m, m)] for m in (matrix[:live_count], unrounded)]
        )

    totals = np.zeros((len(step), 2, 2, live_count))
    for layer_index, products in _map_blocks(workload, combine_block):
        totals[layer_index] += products
    return combined, totals


def _get_layer_entry(report: Record, tensor_name: str) -> Record:
    return next(layer for layer in report["layers"] if tensor_name in layer["tensor_names"])


class Replay:
    """The float64 reference. Each round's momentum is the previous step as it was published."""

    def __init__(self, workload: Workload, settings: aggregation.AggregationSettings) -> None:
        self.workload, self.settings = workload, settings
        self._state = aggregation.AggregatorState()
        self._stored: dict[str | None, _Row] = {}

    def check_round(
        self, report: Record, base: Weights, published: Weights, stand_in: Weights | None = None
    ) -> Record:
        """All tensors are flat. `stand_in` is the decoded stand-in update that `report` lists."""
        workload, version = self.workload, self._state.version + 1
        names = ("updates", "evaluations", "stand_in", "similar_member_ids")
        inputs = TypeAdapter(aggregation.RoundInputs).validate_python(
            {name: report[name] for name in names if name in report}
        )
        plan = aggregation.plan_round(self.settings, self._state, inputs)
        if plan.rejections:
            raise BenchmarkError(f"round {version} rejects updates: {plan.rejections}")
        live = {}
        for update in report["updates"]:
            index = workload.member_ids.index(update["member_id"])
            live[update["member_id"]] = _Row(
                workload.build_update(index, version), update["encoding"]
            )
        sources = {"live": live}
        if stand_in:
            arrays = [stand_in[name] for name in workload.tensor_names]
            sources["stand_in"] = {None: _Row(arrays, "float32")}
        rows = [sources.get(row.kind, self._stored)[row.member_id] for row in plan.rows]
        grams = _compute_grams(workload, rows)
        outcome, coefficients, active_fraction = self._solve_round(report, plan, grams)
        step = [published[name].astype(np.float64) - base[name] for name in workload.tensor_names]
        expected, products = _combine_rows(workload, rows, coefficients, step, len(live))
        errors = [
            self._compare_layer(report, name, actual, reference, published[name])
            for name, actual, reference in zip(workload.tensor_names, step, expected, strict=True)
        ]
        is_inlier = [u.member_id not in outcome.outlier_member_ids for u in plan.updates]
        cosines = np.array(
            [
                self._check_layer_conflicts(layer, step, products[..., is_inlier], published)
                for layer in report["layers"]
            ]
        )
        direction = [values / (size or 1) for values, size in zip(step, outcome.steps, strict=True)]
        encoding = "float32" if report["step_encoding"] == "float32" else "int8"
        self._state, self._stored = outcome.state, self._stored | live
        bit_counts = [_get_layer_entry(report, n)["step_bit_count"] for n in workload.tensor_names]
        exact_indexes = frozenset(index for index, count in enumerate(bit_counts) if count <= 8)
        self._stored[None] = _Row(direction, encoding, exact_indexes)
        return {
            "version": version,
            "history_count": len({row.member_id for row in plan.rows} - {None, *live}),
            "represented_count": len(plan.stand_in.member_ids) if plan.stand_in else 0,
            "active_fraction": active_fraction,
            "error_ratio": max(errors),
            "min_cosine": cosines[:, 0].min(),
            "min_unrounded_cosine": cosines[:, 1].min(),
        }

    def _check_layer_conflicts(
        self, layer: Record, step: list[Vector], products: Vector, published: Weights
    ) -> Vector:
        """Return the cosines of a reported layer, which may merge several small tensors."""
        names = layer["tensor_names"]
        indexes = list(map(self.workload.tensor_names.index, names))
        values, totals = np.concatenate([step[i] for i in indexes]), products[indexes].sum(axis=0)
        cosines = totals[:, 0] / np.sqrt(totals[:, 1]) / (np.linalg.norm(values) or 1)
        weights = np.concatenate([published[name] for name in names])
        check_conflicts(", ".join(names), values, weights, cosines[0].min())
        return cosines

    def _solve_round(
        self, report: Record, plan: aggregation.RoundPlan, grams: list[Vector]
    ) -> tuple[aggregation.RoundOutcome, Vector, float]:
        """Return the outcome, each layer's step coefficients, and the active constraints' share."""
        layers = list(map(aggregation.LayerShape, self.workload.tensor_names, self.workload.sizes))
        assessment = aggregation.assess_round(plan, aggregation.summarize_layers(layers, grams))
        solutions = []
        for indexes in aggregation.partition_layers(layers, len(plan.rows)):
            partition = aggregation.PartitionGrams.from_exact(indexes, layers, grams)
            solutions += aggregation.solve_layers(plan, assessment, partition).values()
        outcome = aggregation.finish_round(plan, assessment, solutions)
        coefficients = np.array([solution.coefficients for solution in solutions])
        all_grams = aggregation.PartitionGrams.from_exact(range(len(layers)), layers, grams)
        active_fractions = []
        for index, (layer, solution) in enumerate(zip(layers, solutions, strict=True)):
            entry = _get_layer_entry(report, layer.name)
            indexes = list(map(self.workload.tensor_names.index, entry["tensor_names"]))
            geometry, relaxed_ids = all_grams.get_geometry(indexes), entry["relaxed_member_ids"]
            is_constraint = np.array(
                [row.kind == "live" and row.member_id not in relaxed_ids for row in plan.rows]
            )
            products = geometry.cosines @ (coefficients[index] * geometry.norms)
            is_active = products[is_constraint] <= _ACTIVE_COSINE * solution.length
            active_fractions.append(is_active.mean())
            if margin := entry["rounding_margin"]:
                correction = solve_correction(solution, geometry, is_constraint, margin)
                coefficients[index] += 0 if correction is None else correction
        coefficients *= np.array(outcome.steps)[:, None]
        return outcome, coefficients, float(np.mean(active_fractions))

    def _compare_layer(
        self, report: Record, name: str, actual: Vector, expected: Vector, weights: NDArray
    ) -> float:
        """Return the largest error of a coordinate, relative to its tolerance."""
        is_small = len(actual) < self.workload.member_count
        fraction = _SMALL_LAYER_STEP_TOLERANCE if is_small else _STEP_TOLERANCE
        if (bit_count := _get_layer_entry(report, name)["step_bit_count"]) < 32:
            # One quantization level. The momentum has at most 8 bits.
            fraction += 1 / (2 ** (min(8, bit_count) - 1) - 1)
        rounding = _FLOAT32_EPSILON * (np.abs(weights) + np.abs(expected)) + 1e-38
        ratios = np.abs(actual - expected) / (fraction * _compute_block_maxima(expected) + rounding)
        ratios = np.nan_to_num(ratios, nan=np.inf)
        if ratios[worst := ratios.argmax()] > 1:
            raise BenchmarkError(
                f"version {report['round_number']} differs from the float64 reference in "
                f"{(ratios > 1).sum()} values of {name}; index {worst} has {ratios[worst]:.3g} "
                "times the tolerated error"
            )
        return float(ratios[worst])


def check_conflicts(name: str, step: Vector, weights: NDArray, min_cosine: float) -> None:
    # Rounding the weights to float32 adds independent errors. This bounds six of their standard
    # deviations along any unit vector.
    rounding = 2 * _FLOAT32_EPSILON * np.abs(weights).max() / (np.linalg.norm(step) or 1)
    if not min_cosine >= _MIN_COSINE - rounding:
        raise BenchmarkError(f"the step of {name} has cosine {min_cosine:.3g} with an update")


def verify_run(run: Run, strategy: Any, model_directory: Path) -> Iterator[Record]:
    """Yield a result for each round, or raise BenchmarkError."""
    replay = Replay(run.workload, aggregation.AggregationSettings(strategy=strategy))
    base = _flatten_tensors(run.workload.generate_initial_weights())
    with threadpool_limits(1):
        for version in range(1, run.workload.round_count + 1):
            report = run.get_record("report", version)
            content = (model_directory / f"{version}.safetensors").read_bytes()
            if hashlib.sha256(content).hexdigest() != report["digest"]:
                raise BenchmarkError(f"the file of version {version} lacks its report's digest")
            published, stand_in = _flatten_tensors(load(content)), None
            if summary := report.get("stand_in"):
                path = get_update_path(model_directory, summary["base_version"])
                stand_in = _flatten_tensors(load(path.read_bytes()))
            yield replay.check_round(report, base, published, stand_in)
            base = published
