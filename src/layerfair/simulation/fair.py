"""`FairAggregator` as a simulator strategy."""

from collections.abc import Mapping
from dataclasses import fields, replace
from typing import Any

import numpy as np

from layerfair.aggregation import AggregationSettings, EvaluationSummary, UpdateSummary
from layerfair.in_process import FairAggregator
from layerfair.in_process.encodings import EXACT_ENCODINGS, Encodings
from layerfair.simulation.interfaces import Federation, RoundUpdates
from layerfair.simulation.weights import Weights, get_tensor_slices

Options = Mapping[str, Any]
_SETTING_NAMES = [field.name for field in fields(AggregationSettings)]
_ENCODING_NAMES = [field.name for field in fields(Encodings)]
OPTION_NAMES = [*_SETTING_NAMES, *_ENCODING_NAMES, "whole_model", "send_evaluations"]


def build_aggregator_arguments(options: Options) -> dict[str, Any]:
    """Return the keyword arguments of `FairAggregator`, or raise ConfigurationError.

    Nothing is rounded unless an encoding is given. `whole_model` solves all layers as one.
    """
    settings, encodings = (
        {name: options[name] for name in names if name in options}
        for names in (_SETTING_NAMES, _ENCODING_NAMES)
    )
    return {
        "settings": AggregationSettings(**settings),
        "encodings": replace(EXACT_ENCODINGS, **encodings),
        "layers": {"model": ["*"]} if options.get("whole_model") else None,
    }


class AggregatorStrategy:
    """Records the step sizes, outliers and restores of a run. `options` has `OPTION_NAMES`.

    Unless `send_evaluations` is false, a round's participants also evaluate the version that it
    produced, as they do on a server.
    """

    def __init__(self, federation: Federation, options: Options | None = None) -> None:
        options = options or {}
        self._federation, self._send_evaluations = federation, options.get("send_evaluations", True)
        arguments = build_aggregator_arguments(options)
        self.aggregator = FairAggregator(federation.initial_weights, **arguments)
        tensor_slices = get_tensor_slices(federation.initial_weights)
        self._columns = [tensor_slices[tensor.name] for tensor in self.aggregator.schema.tensors]
        self._previous_indices = np.zeros(0, np.int64)
        self.step_sizes: list[float] = []
        self.outlier_member_ids: set[str] = set()
        self.restore_count = 0

    def aggregate(self, updates: RoundUpdates) -> Weights:
        member_ids, row_counts = self._federation.member_ids, self._federation.validation_row_counts
        summaries = [
            UpdateSummary(member_ids[index], loss, int(row_counts[index]), self.aggregator.version)
            for index, loss in zip(updates.member_indices, updates.losses.tolist(), strict=True)
        ]
        result = self.aggregator.aggregate_matrix(
            summaries,
            np.concatenate([updates.deltas[:, columns] for columns in self._columns], axis=1),
            self._collect_evaluations(updates),
        )
        self._previous_indices = updates.member_indices
        self.step_sizes.append(result.step_size)
        self.outlier_member_ids.update(result.outlier_member_ids)
        self.restore_count += result.restore_reason is not None
        return result.weights

    def _collect_evaluations(self, updates: RoundUpdates) -> dict[str, EvaluationSummary]:
        """Return the evaluations of the previous participants that sent no update this round."""
        indices = np.setdiff1d(self._previous_indices, updates.member_indices)
        if not self._send_evaluations or not len(indices):
            return {}
        with np.errstate(all="ignore"):
            losses, accuracies = self._federation.evaluate_members(
                self.aggregator.weights, indices, updates.round_number, "validation"
            )
        return {
            self._federation.member_ids[index]: EvaluationSummary(loss, accuracy, sample_count=1)
            for index, loss, accuracy in zip(
                indices, losses.tolist(), accuracies.tolist(), strict=True
            )
        }
