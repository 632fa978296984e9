"""Compare exact and sketched Gram matrices on one layer, with the servers' kernels, on one core.

The rows are in memory, so reading them and the network are not included. The last round is
measured, which has stored updates unless all members are live.

    python benchmarks/hessians.py --members 600 --live 400 --size 625000
"""

import argparse
import math
import time
import tracemalloc
from collections import Counter
from dataclasses import replace
from unittest.mock import patch

import numpy as np
from round_support.workload import Workload
from threadpoolctl import threadpool_limits

from layerfair import Encodings, aggregation
from layerfair.aggregation import accumulate_gram
from layerfair.aggregation.kernels import create_products
from layerfair.compute import compiled_kernels
from layerfair.compute.piece_rows import CompiledRowGroup, allocate_matrix, multiply_rows, sum_rows
from layerfair.in_process.round_solver import solve_round
from layerfair.simulation import SCENARIOS, build_federation
from layerfair.simulation.fair import AggregatorStrategy
from layerfair.simulation.runner import generate_versions
from layerfair.simulation.weights import get_tensor_slices
from layerfair.tensors import build_schema
from layerfair.tensors.quantization import (
    decode_values,
    encode_values,
    get_encoded_size,
    round_values,
)
from layerfair.tensors.sketches import get_signs
from layerfair.tensors.tiles import get_tiling

TRAINED_ROUND_COUNT = 20

EXACT_COLUMN_COUNT = 4096


class EncodedRows:
    """The interface of `RowMatrix` for 4-bit rows of one tensor. It records its CPU time."""

    def __init__(self, schema, records):
        self.schema, self.records, self.seconds = schema, records, Counter()
        self.row_counts, self.unrounded = [], np.zeros(schema.coordinate_count)

    def iterate_pieces(self):
        rows = np.arange(len(self.records))
        for piece in get_tiling(self.schema).pieces:
            offset = get_encoded_size(piece.start, "int4")
            yield piece, [CompiledRowGroup(rows, self.records, offset, "int4", compiled_kernels)]

    def compute_grams(self, sketch_widths):
        start_time, row_count, (width,) = time.process_time(), len(self.records), sketch_widths
        gram, norms = np.zeros((row_count, row_count)), np.zeros(row_count)
        block = allocate_matrix(row_count, width or EXACT_COLUMN_COUNT)
        for piece, (group,) in self.iterate_pieces():
            if column_count := min(piece.size, width):
                group.write_sketches(get_signs(piece), column_count, norms, block, 0)
                gram += block[:, :column_count] @ block[:, :column_count].T
            for start in range(0, 0 if width else piece.size, EXACT_COLUMN_COUNT):
                stop = min(piece.size, start + EXACT_COLUMN_COUNT)
                group.decode_columns(start, stop, block, 0)
                accumulate_gram(gram, block[:, : stop - start].astype(np.float64))
        self.seconds["gram"] += time.process_time() - start_time
        return [gram], [norms if width else gram.diagonal().copy()]

    def run_pass(self, layer_sums, direction, round_direction):
        start_time, layer_sum, products = time.process_time(), layer_sums[0], 0
        for piece, groups in self.iterate_pieces():
            sums, quantized = sum_rows(groups, layer_sum.coefficients, piece.size), None
            if layer_sum.is_candidate:
                columns = slice(piece.start, piece.stop)
                quantized = round_values(
                    sums[-1], layer_sum.bit_count, layer_sum.max_scale, "nearest"
                )
                self.unrounded[columns], direction[columns] = sums[-1], quantized
            vectors = layer_sum.select_measured(sums, quantized)
            measured = multiply_rows(groups, vectors)[:, layer_sum.measured_rows]
            products = products + create_products(vectors, measured.shape[1])
            products[:, :-2] += measured
        self.seconds["passes"] += time.process_time() - start_time
        self.row_counts.append(measured.shape[1])
        return {0: products}


def generate_synthetic_rounds(arguments):
    """Yield each round's (member ID, loss, delta) triples, as the round benchmark draws them."""
    workload = Workload(
        arguments.members, arguments.live, 3, arguments.size, layer_count=1, seed=arguments.seed
    )
    for number in range(1, math.ceil(arguments.members / arguments.live) + 1):
        yield (
            (
                workload.member_ids[index],
                workload.generate_evaluation(index, number - 1).loss,
                *workload.generate_delta(index, number).values(),
            )
            for index in workload.list_live_indices(number)
        )


def generate_trained_rounds(arguments):
    """Yield the same for a hidden layer of `wabash`, after some training."""
    width, generator = math.isqrt(arguments.size), np.random.default_rng(arguments.seed)
    scenario = replace(SCENARIOS["wabash"], width=width, block_count=1, learning_rate=0.05)
    federation = build_federation(scenario, arguments.seed)
    versions = generate_versions(federation, AggregatorStrategy(federation))
    for number, weights in zip(range(1, TRAINED_ROUND_COUNT + 4), versions, strict=False):
        if number > TRAINED_ROUND_COUNT:
            indices = np.sort(generator.choice(arguments.members, arguments.live, replace=False))
            losses = federation.evaluate_members(weights, indices, number, "validation")[0]
            deltas = federation.train_members(weights, indices, number)
            deltas = deltas[:, get_tensor_slices(weights)["layer01.weight"]].copy()
            yield zip(map(str, indices), losses.tolist(), deltas, strict=True)


def compare_solvers(schema, plan, records):
    exact_direction = None
    for name, min_row_count in (("exact", math.inf), ("sketched", 0)):
        with patch("layerfair.tensors.sketches._MIN_ROW_COUNT", min_row_count):
            tracemalloc.start()
            solve_round(plan, EncodedRows(schema, records), Encodings())
            peak_bytes = tracemalloc.get_traced_memory()[1]
            tracemalloc.stop()
            rows, start_time = EncodedRows(schema, records), time.process_time()
            outcome, direction = solve_round(plan, rows, Encodings())
        rows.seconds["solves"] = time.process_time() - start_time - rows.seconds.total()
        exact_direction = rows.unrounded if exact_direction is None else exact_direction
        distance = np.linalg.norm(rows.unrounded - exact_direction) / np.linalg.norm(direction)
        vectors = np.array([direction, rows.unrounded]) / np.linalg.norm(direction)
        live_rows = (decode_values(r, "int4", len(direction)) for r in records[: len(plan.updates)])
        cosines = np.array([vectors @ row / np.linalg.norm(row) for row in live_rows])
        (report,) = outcome.layers
        print(
            f"{name:8} {len(records)} rows, {(cosines[:, 1] < 2 * report.rounding_margin).sum()} "
            f"active: {rows.seconds.total():.2f} s",
            *(f"{stage} {seconds:.2f}" for stage, seconds in rows.seconds.items()),
            f"passes of {rows.row_counts} rows, {peak_bytes / 1e6:.0f} MB, distance {distance:.2%}",
            f"lowest cosine {cosines[:, 0].min():.1e}, history {report.history_share:.4f}",
            sep=", ",
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--members", type=int, default=600)
    parser.add_argument("--live", type=int, default=400)
    parser.add_argument("--size", type=int, default=625_000, help="parameters of the layer")
    parser.add_argument("--trained", action="store_true", help="real updates; at most 600 members")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    generate_rounds = generate_trained_rounds if arguments.trained else generate_synthetic_rounds
    state, encoded, problem = aggregation.AggregatorState(), {}, None
    for members in generate_rounds(arguments):
        if problem:
            schema, plan, records = problem
            outcome, direction = solve_round(plan, EncodedRows(schema, records), Encodings())
            state, encoded[None] = outcome.state, encode_values(direction, "int4")
        updates = []
        for member_id, loss, delta in members:
            updates.append(aggregation.UpdateSummary(member_id, loss, 500, state.version))
            encoded[member_id] = encode_values(delta, "int4")
        inputs = aggregation.RoundInputs(tuple(updates))
        plan = aggregation.plan_round(aggregation.AggregationSettings(), state, inputs)
        records = np.array([encoded[row.member_id] for row in plan.rows])
        problem = build_schema({"layer.weight": delta}), plan, records
    compare_solvers(*problem)


if __name__ == "__main__":
    with threadpool_limits(1):
        main()
