"""Runs aggregation rounds on explicit matrices, and generates hard inputs for them."""

from dataclasses import dataclass

import numpy as np

from layerfair import aggregation
from layerfair.aggregation import (
    AggregationSettings,
    AggregatorState,
    LayerShape,
    RoundInputs,
    UpdateSummary,
)

STRATEGIES = ("projected", "min-norm")
MATRIX_KINDS = (
    "random",
    "clustered",
    "low_rank",
    "nearly_low_rank",
    "badly_scaled",
    "duplicates",
    "zero_rows",
    "sparse",
    "opposed",
    "constant",
)


def generate_matrix(kind, row_count, column_count, generator):
    noise = generator.standard_normal((row_count, column_count))
    signal = generator.standard_normal(column_count)
    signs = np.where(generator.random((row_count, 1)) < 0.7, 1.0, -1.0)
    low_rank = (generator.standard_normal((row_count, 3)) + np.array([2, 0, 0])) @ (
        generator.standard_normal((3, column_count))
    )
    matrix = {
        "random": lambda: noise,
        "clustered": lambda: signs * signal + 0.5 * noise,
        "low_rank": lambda: low_rank,
        "nearly_low_rank": lambda: low_rank + 10 ** generator.uniform(-6, -1) * noise,
        "badly_scaled": lambda: noise * 10 ** generator.uniform(-15, 13, (row_count, 1)),
        "duplicates": lambda: noise[generator.integers(0, row_count // 4 + 1, row_count)],
        "zero_rows": lambda: noise * (signs > 0),
        "sparse": lambda: noise * (generator.random(noise.shape) < 0.05),
        "opposed": lambda: np.where(generator.random((row_count, 1)) < 0.5, signs * signal, noise),
        # Equal products make float32 rounding errors accumulate instead of cancelling.
        "constant": lambda: np.repeat(noise[:, :4] + 1, column_count // 4 + 1, 1)[:, :column_count],
    }[kind]()
    return matrix.astype(np.float32)


def compute_cosines(rows, direction):
    """Return float64 cosines, with 0 where either vector is zero."""
    rows, direction = np.asarray(rows, np.float64), np.asarray(direction, np.float64)
    norms = np.linalg.norm(rows, axis=1) * np.linalg.norm(direction)
    return np.divide(rows @ direction, norms, out=np.zeros(len(rows)), where=norms > 0)


@dataclass(frozen=True)
class RoundRecord:
    plan: aggregation.RoundPlan
    assessment: aggregation.Assessment
    solutions: list
    outcome: aggregation.RoundOutcome
    direction: np.ndarray


class RoundRunner:
    """Calls the aggregation steps as the server does. Member IDs are integers."""

    def __init__(self, layer_sizes, **settings):
        self.settings = AggregationSettings(**settings)
        self.state = AggregatorState()
        self.layers = [LayerShape(str(index), size) for index, size in enumerate(layer_sizes)]
        self.columns = np.split(np.arange(sum(layer_sizes)), np.cumsum(layer_sizes)[:-1])
        self.stored_rows = {}

    def get_columns(self, report):
        return np.concatenate([self.columns[int(name)] for name in report.layer_names])

    def run_round(
        self,
        deltas,
        losses=1.0,
        members=None,
        staleness=0,
        sample_counts=10,
        stand_in_delta=None,
        **inputs,
    ):
        deltas = np.asarray(deltas, np.float32)
        member_ids = [
            f"{member:04}" for member in (range(len(deltas)) if members is None else members)
        ]
        scalars = np.broadcast_arrays(losses, sample_counts, staleness, np.empty(len(deltas)))
        updates = tuple(
            UpdateSummary(member_id, float(loss), int(count), self.state.version - int(age))
            for member_id, loss, count, age, _ in zip(member_ids, *scalars, strict=True)
        )
        plan = aggregation.plan_round(self.settings, self.state, RoundInputs(updates, **inputs))
        live_rows = dict(zip(member_ids, deltas, strict=True))
        matrix = np.zeros((len(plan.rows), deltas.shape[1]), np.float32)
        for index, row in enumerate(plan.rows):
            rows = {"live": live_rows, "stand_in": {None: stand_in_delta}}
            matrix[index] = rows.get(row.kind, self.stored_rows)[row.member_id]
        blocks = [matrix[:, columns[0] : columns[-1] + 1] for columns in self.columns]
        grams = [np.zeros((len(matrix), len(matrix))) for _ in blocks]
        for gram, block in zip(grams, blocks, strict=True):
            aggregation.accumulate_gram(gram, block)
        assessment = aggregation.assess_round(
            plan, aggregation.summarize_layers(self.layers, grams)
        )
        solutions = []
        for indexes in aggregation.partition_layers(self.layers, len(matrix)):
            partition = aggregation.PartitionGrams.from_exact(indexes, self.layers, grams)
            solutions += aggregation.solve_layers(plan, assessment, partition).values()
        outcome = aggregation.finish_round(plan, assessment, solutions)
        direction = np.concatenate(
            [
                aggregation.combine_rows(solution.coefficients, block)
                for solution, block in zip(solutions, blocks, strict=True)
            ]
        )
        self.state = outcome.state
        self.stored_rows |= {u.member_id: live_rows[u.member_id] for u in plan.updates}
        self.stored_rows = {key: self.stored_rows[key] for key in self.state.stored_member_ids}
        self.stored_rows[None] = direction
        return RoundRecord(plan, assessment, solutions, outcome, direction)
