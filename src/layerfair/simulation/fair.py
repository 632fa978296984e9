"""`FairAggregator` as a simulator strategy."""

from collections.abc import Mapping
from dataclasses import fields, replace
from typing import Any

import numpy as np

from layerfair.aggregation import AggregationSettings, UpdateSummary
from layerfair.in_process import FairAggregator
from layerfair.in_process.encodings import EXACT_ENCODINGS, Encodings
from layerfair.in_process.inputs import Evaluations, validate_count
from layerfair.protocol.evaluation import Evaluation
from layerfair.protocol.policy import DEFAULT_RELEASE_INTERVAL
from layerfair.simulation.interfaces import Federation, FloatArray, RoundUpdates
from layerfair.simulation.network import IndexArray
from layerfair.simulation.weights import Weights, get_tensor_slices
from layerfair.tensors.reference_file import Inputs, OutputKind

Options = Mapping[str, Any]
_SETTING_NAMES = [field.name for field in fields(AggregationSettings)]
_ENCODING_NAMES = [field.name for field in fields(Encodings)]
OPTION_NAMES = [
    *_SETTING_NAMES,
    *_ENCODING_NAMES,
    "whole_model",
    "send_evaluations",
    "send_references",
    "release_interval",
]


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
        "release_interval": validate_count(
            "release_interval", options.get("release_interval", DEFAULT_RELEASE_INTERVAL), 1
        ),
    }


class AggregatorStrategy:
    """Records the step sizes, outliers and restores of a run. `options` has `OPTION_NAMES`.

    Unless `send_evaluations` is false, a round's participants also evaluate the version that it
    produced, and compare the open candidate with the release, as they do on a server. Unless
    `send_references` is false, each member sends its reference after its first training.
    """

    def __init__(self, federation: Federation, options: Options | None = None) -> None:
        options = options or {}
        self._federation, self._send_evaluations = federation, options.get("send_evaluations", True)
        arguments = build_aggregator_arguments(options)
        forward = getattr(federation, "run_forward", None)
        self.aggregator = FairAggregator(
            federation.initial_weights,
            forward=forward if options.get("send_references", True) else None,
            **arguments,
        )
        self._sampled_indices: set[int] = set()
        tensor_slices = get_tensor_slices(federation.initial_weights)
        self._columns = [tensor_slices[tensor.name] for tensor in self.aggregator.schema.tensors]
        self._previous_indices = np.zeros(0, np.int64)
        self.step_sizes: list[float] = []
        self.outlier_member_ids: set[str] = set()
        self.restore_count = 0

    @property
    def deployed_weights(self) -> Weights:
        """The current release, or the latest version before the first release."""
        release = self.aggregator.releases.current
        return release.weights if release else self.aggregator.weights

    def aggregate(self, updates: RoundUpdates) -> Weights:
        member_ids, row_counts = self._federation.member_ids, self._federation.validation_row_counts
        indices, round_number = updates.member_indices, updates.round_number
        summaries = [
            UpdateSummary(member_ids[index], loss, int(row_counts[index]), self.aggregator.version)
            for index, loss in zip(indices, updates.losses.tolist(), strict=True)
        ]
        evaluations = self._build_evaluations(indices, updates.losses, updates.accuracies)
        if self._send_evaluations:
            absent_indices = np.setdiff1d(self._previous_indices, indices)
            evaluations |= self.evaluate_weights(
                self.aggregator.weights, absent_indices, round_number
            )
            self._compare_candidate(indices, round_number)
            if self.aggregator.stand_ins.forward:
                self._build_references(indices)
        result = self.aggregator.aggregate_matrix(
            summaries,
            np.concatenate([updates.deltas[:, columns] for columns in self._columns], axis=1),
            evaluations,
        )
        self._previous_indices = indices
        self.step_sizes.append(result.step_size)
        self.outlier_member_ids.update(result.outlier_member_ids)
        self.restore_count += result.restore_reason is not None
        return result.weights

    def evaluate_weights(
        self, weights: Weights, indices: IndexArray, round_number: int
    ) -> dict[str, Evaluation]:
        """Return what the members at `indices` report about `weights`, by member ID."""
        if not len(indices):
            return {}
        with np.errstate(all="ignore"):
            scores = self._federation.evaluate_members(weights, indices, round_number, "validation")
        return self._build_evaluations(indices, *scores)

    def submit_pairs(self, candidate: Evaluations, release: Evaluations | None) -> None:
        """Submit paired evaluations. A subclass can alter them, to simulate dishonest members."""
        self.aggregator.releases.submit_evaluations(candidate, release)

    def submit_rows(self, member_id: str, rows: Inputs) -> None:
        """Build a member's reference. A subclass can alter it, to simulate dishonest members."""
        output_kind: OutputKind = getattr(self._federation, "output_kind", "logits")
        self.aggregator.stand_ins.submit_rows(member_id, rows, output_kind)

    def _compare_candidate(self, indices: IndexArray, round_number: int) -> None:
        releases, member_ids = self.aggregator.releases, self._federation.member_ids
        if (candidate := releases.candidate) is None:
            return
        indices = indices[[member_ids[i] not in releases.record.evaluations for i in indices]]
        release = releases.current
        self.submit_pairs(
            self.evaluate_weights(candidate.weights, indices, round_number),
            self.evaluate_weights(release.weights, indices, round_number) if release else None,
        )

    def _build_references(self, indices: IndexArray) -> None:
        """A simulated member's inputs never change, so one reference suffices."""
        for index in sorted(set(indices.tolist()) - self._sampled_indices):
            if (rows := self._federation.sample_inputs(index)) is not None:  # type: ignore[attr-defined]
                self.submit_rows(self._federation.member_ids[index], rows)
            self._sampled_indices.add(index)

    def _build_evaluations(
        self, indices: IndexArray, losses: FloatArray, scores: FloatArray
    ) -> dict[str, Evaluation]:
        federation = self._federation
        row_counts = federation.validation_row_counts.tolist()
        whole_results = getattr(federation, "validation_results", {})
        return {
            federation.member_ids[index]: whole_results.get(index)
            or Evaluation(loss, score, row_counts[index])
            for index, loss, score in zip(
                indices.tolist(), losses.tolist(), scores.tolist(), strict=True
            )
        }
