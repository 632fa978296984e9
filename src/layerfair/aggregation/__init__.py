"""Fair aggregation from per-layer Gram matrices and scalars, with no I/O.

A round runs these steps. Only 2 and 5 read tensor data.

1. `plan_round` selects the rows (live updates, stored updates, stand-in, previous direction).
2. `accumulate_gram` builds each layer's Gram matrix from those rows, or from their sketches.
3. `summarize_layers` and `assess_round` make the decisions that span layers.
4. `solve_layers` computes row coefficients for each range of `partition_layers`.
5. `passes` sums the direction, measures it, and refines it until it conflicts with no update.
6. `finish_round` returns the reports, the next state and each layer's step:
   next weights = base + step * direction.
"""

from layerfair.aggregation.assessment import assess_round, summarize_layers
from layerfair.aggregation.fairness_score import (
    AccuracySummary,
    compute_confidence_interval,
    summarize_accuracies,
)
from layerfair.aggregation.grams import PartitionGrams
from layerfair.aggregation.kernels import accumulate_gram, combine_rows
from layerfair.aggregation.layers import partition_layers, solve_layers
from layerfair.aggregation.planning import finish_round, plan_round
from layerfair.aggregation.policies.stand_in import request_stand_in
from layerfair.aggregation.records import (
    AggregatorState,
    Assessment,
    EvaluationSummary,
    LayerReport,
    LayerShape,
    LayerSolution,
    RoundInputs,
    RoundOutcome,
    RoundPlan,
    Row,
    UpdateSummary,
)
from layerfair.aggregation.settings import POLICY_VERSION, AggregationSettings

__all__ = [
    "POLICY_VERSION",
    "AccuracySummary",
    "AggregationSettings",
    "AggregatorState",
    "Assessment",
    "EvaluationSummary",
    "LayerReport",
    "LayerShape",
    "LayerSolution",
    "PartitionGrams",
    "RoundInputs",
    "RoundOutcome",
    "RoundPlan",
    "Row",
    "UpdateSummary",
    "accumulate_gram",
    "assess_round",
    "combine_rows",
    "compute_confidence_interval",
    "finish_round",
    "partition_layers",
    "plan_round",
    "request_stand_in",
    "solve_layers",
    "summarize_accuracies",
    "summarize_layers",
]
