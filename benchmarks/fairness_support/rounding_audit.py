"""Runs a task with quantized updates and steps, and checks their rounding independently."""

import math
from collections import Counter
from contextlib import ExitStack
from dataclasses import dataclass, field, replace
from functools import partial
from unittest.mock import patch

import numpy as np

from fairness_support.runs import run_task
from layerfair import FairAggregator
from layerfair.aggregation import LayerShape, finish_round
from layerfair.aggregation.passes.rounding import plan_rounding
from layerfair.protocol.encodings import BIT_COUNTS
from layerfair.tensors.sketches import remove_sketches
from layerfair.tensors.tiles import get_tiling

AUDIT_INTERVAL = 10
# One of the 40 layers of a model with 25 million values.
LARGE_LAYER_SIZE = 625_000


@dataclass
class Audit:
    """The steps' value counts by bit count, and their lowest cosines with a live update."""

    value_counts: Counter[int] = field(default_factory=Counter)
    min_decoded_cosine: float = 1.0
    min_unrounded_cosine: float = 1.0
    # Of those values, the number whose direction came from a sketch.
    sketched_value_count: int = 0


def assert_quantized(unrounded, decoded, bit_count):
    """Assert that the rows of one tensor are rounded to the levels of docs/encodings.md."""
    size = unrounded.shape[1]
    maxima = np.maximum.reduceat(np.abs(unrounded), np.arange(0, size, 64), axis=1)
    mantissas, exponents = np.frexp(maxima / (2**bit_count // 2 - 1))
    scales = np.ldexp(np.ceil(256 * mantissas) / 256, exponents).repeat(64, axis=1)[:, :size]
    is_normal = scales >= 2.0**-126
    codes = decoded[is_normal] / scales[is_normal]
    assert np.array_equal(codes, np.rint(codes))
    assert (np.abs(decoded - unrounded) <= scales)[is_normal].all()


def compute_min_cosine(rows, direction):
    rows, direction = rows.astype(np.float64), direction.astype(np.float64)
    norms = np.linalg.norm(rows, axis=1) * np.linalg.norm(direction)
    return float(((rows @ direction)[norms > 0] / norms[norms > 0]).min(initial=1.0))


class AuditedAggregator(FairAggregator):
    """Raises AssertionError if an audited round left a trainable tensor unrounded."""

    def __init__(self, audit, is_perturbed, *arguments, **options):
        super().__init__(*arguments, **options)
        self._audit, self._is_perturbed = audit, is_perturbed

    def aggregate_matrix(self, updates, deltas, evaluations=None):
        if self._is_perturbed:
            deltas = np.nextafter(deltas, np.float32(0))
        self._deltas = dict(zip((update.member_id for update in updates), deltas, strict=True))
        return super().aggregate_matrix(updates, deltas, evaluations)

    def _solve_round(self, plan, rows, map_tasks):
        outcome, direction = super()._solve_round(plan, rows, map_tasks)
        pairs = zip(plan.rows, rows, strict=True)
        live_rows = {row.member_id: values for row, values in pairs if row.kind == "live"}
        for layer in outcome.layers if self.version % AUDIT_INTERVAL == 0 else ():
            self._audit_layer(self._describe_layer(layer), live_rows, direction)
        return outcome, direction

    def _audit_layer(self, layer, live_rows, direction):
        tensors = [self.schema.tensor_by_name[name] for name in layer.tensor_names]
        columns = np.concatenate([np.arange(tensor.start, tensor.stop) for tensor in tensors])
        member_ids = [key for key in live_rows if key not in layer.relaxed_member_ids]
        if not member_ids or not (direction := direction[columns]).any():
            return
        unrounded = np.array([self._deltas[key][columns] for key in member_ids])
        decoded = np.array([live_rows[key][columns] for key in member_ids])
        stops = np.cumsum([tensor.size for tensor in tensors])[:-1]
        if self.encodings.upload_dtype != "float32":
            for parts in zip(np.hsplit(unrounded, stops), np.hsplit(decoded, stops), strict=True):
                assert_quantized(*parts, BIT_COUNTS[self.encodings.upload_dtype])
        # An 8-bit scale times a code of 7 or 15 bits leaves these of float32's 24 bits zero.
        unused_bits = {32: 0, 12: 0x1}.get(layer.step_bit_count, 0x1FF)
        assert not (direction.view(np.uint32) & unused_bits).any(), layer
        audit = self._audit
        audit.value_counts[layer.step_bit_count] += len(columns)
        cosine = compute_min_cosine(decoded, direction)
        audit.min_decoded_cosine = min(audit.min_decoded_cosine, cosine)
        cosine = compute_min_cosine(unrounded, direction)
        audit.min_unrounded_cosine = min(audit.min_unrounded_cosine, cosine)


def plan_as_large_layer(plan, geometry, *arguments):
    """Give a layer the margin, and the error per value, of a layer with LARGE_LAYER_SIZE values."""
    large = replace(geometry, layers=(LayerShape("large", LARGE_LAYER_SIZE),))
    rounding, ratio = plan_rounding(plan, large, *arguments), large.size / geometry.size
    return rounding and replace(rounding, max_scale=rounding.max_scale * math.sqrt(ratio))


def plan_halving_sketches(schema, bit_counts, row_count):
    """Give every trainable layer a sketch with half of the columns of its largest piece."""
    widths = [0] * len(schema.layers)
    for piece in get_tiling(schema).pieces:
        if not schema.layers[index := piece.tensor.layer_index].is_buffer:
            widths[index] = max(widths[index], piece.size // 2 | 1)
    return tuple(widths)


def count_sketched_values(audit, plan, assessment, solutions):
    if plan.state.version % AUDIT_INTERVAL == 0:
        sizes = {item.report: item.size for item in solutions if item.sketched_parts}
        audit.sketched_value_count += sum(sizes.values())
    return finish_round(plan, assessment, solutions)


def run_audited(task, label, seed, flags):
    """Return the result and its audit. benchmarks/encoding_accuracy.py describes the `flags`."""
    audit = Audit()
    replacements = {
        "simulation.fair.FairAggregator": partial(AuditedAggregator, audit, "perturbed" in flags),
    }
    if "forced" in flags:
        replacements["aggregation.passes.planning.plan_rounding"] = plan_as_large_layer
        replacements["aggregation.passes.verification._MIN_MEASURED_COSINE"] = -1
    if "sketched" in flags:
        replacements |= {
            "in_process.round_solver.plan_sketch_widths": plan_halving_sketches,
            "in_process.round_solver.remove_sketches": lambda widths, indexes, _: remove_sketches(
                widths, indexes, failure_count=1
            ),
            "aggregation.finish_round": partial(count_sketched_values, audit),
        }
    with ExitStack() as stack:
        for name, value in replacements.items():
            stack.enter_context(patch(f"layerfair.{name}", value))
        return run_task(task, label, seed), audit
