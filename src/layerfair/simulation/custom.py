"""A federation built from a user's own training and evaluation functions."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from layerfair.errors import ConfigurationError, InvalidUpdateError
from layerfair.in_process.releases import copy_weights
from layerfair.in_process.stand_ins import ModelFunction
from layerfair.protocol.evaluation import Evaluation
from layerfair.simulation.interfaces import FloatArray, Split
from layerfair.simulation.network import Float32Array, IndexArray
from layerfair.simulation.weights import Weights, flatten_weights
from layerfair.tensors.reference_file import Inputs, OutputKind

_MutableWeights = dict[str, NDArray[Any]]


@dataclass(frozen=True)
class SimulatedMember:
    """Each function receives its own copy of the weights and may modify it."""

    train: Callable[[_MutableWeights], Weights]
    """Returns the trained weights."""
    evaluate: Callable[[_MutableWeights], Evaluation]
    """Returns the validation result that the member reports to the server."""
    row_count: int
    test: Callable[[_MutableWeights], Evaluation] | None = None
    """Returns the result that checkpoints record. The default is `evaluate`."""
    attendance: float | Callable[[int], bool] = 1.0
    """The probability of reporting in a round, or a predicate of the round number."""
    is_minority: bool = False
    inputs: Inputs | None = None
    """A sample of its training inputs by name, for the stand-in update while it is absent."""


class CustomFederation:
    """With `forward`, as for `FairAggregator`, absent members with `inputs` get a stand-in."""

    def __init__(
        self,
        initial_weights: Weights,
        members: Mapping[str, SimulatedMember],
        seed: int = 0,
        *,
        forward: ModelFunction | None = None,
        output_kind: OutputKind = "logits",
    ) -> None:
        if not members:
            raise ConfigurationError("members must contain at least one SimulatedMember")
        for member_id, member in members.items():
            if not (callable(member.attendance) or 0 <= member.attendance <= 1):
                raise ConfigurationError(
                    f"attendance of {member_id!r} must be in [0, 1], received {member.attendance!r}"
                )
            if member.inputs is not None and forward is None:
                raise ConfigurationError(f"inputs of {member_id!r} need the `forward` argument")
        self.run_forward, self.output_kind = forward, output_kind
        self.initial_weights: Weights = copy_weights(initial_weights)
        self.member_ids = list(members)
        self._members, self._seed = list(members.values()), seed
        self.row_counts: IndexArray = np.array([member.row_count for member in self._members])
        self.validation_row_counts: IndexArray = np.zeros_like(self.row_counts)
        self.validation_results: dict[int, Evaluation] = {}
        self.is_minority = np.array([member.is_minority for member in self._members])
        self.is_attacker = np.zeros(len(members), np.bool_)

    def get_present_indices(self, round_number: int) -> IndexArray:
        draws = np.random.default_rng((self._seed, round_number)).random(len(self._members))
        attendances = [member.attendance for member in self._members]
        return np.flatnonzero(
            [
                attendance(round_number) if callable(attendance) else draw < attendance
                for attendance, draw in zip(attendances, draws, strict=True)
            ]
        )

    def sample_inputs(self, member_index: int) -> Inputs | None:
        return self._members[member_index].inputs

    def train_members(
        self, weights: Weights, member_indices: IndexArray, round_number: int
    ) -> Float32Array:
        base = flatten_weights(weights, self.initial_weights)
        expected = {name: tensor.shape for name, tensor in weights.items()}
        deltas = np.empty((len(member_indices), len(base)), np.float32)
        for delta, index in zip(deltas, member_indices, strict=True):
            trained = self._members[index].train(copy_weights(weights))
            received = (
                {name: np.shape(tensor) for name, tensor in trained.items()}
                if isinstance(trained, Mapping)
                else trained
            )
            if not isinstance(trained, Mapping) or received != expected:
                raise InvalidUpdateError(
                    f"train of {self.member_ids[index]!r} must return tensors with the shapes "
                    f"{expected}, received {received!r:.400}"
                )
            delta[:] = flatten_weights(trained, self.initial_weights) - base
        return deltas

    def evaluate_members(
        self, weights: Weights, member_indices: IndexArray, round_number: int, split: Split
    ) -> tuple[FloatArray, FloatArray]:
        members = [self._members[index] for index in member_indices]
        results = [
            (member.test if split != "validation" and member.test else member.evaluate)(
                copy_weights(weights)
            )
            for member in members
        ]
        if split == "validation":
            self.validation_row_counts[member_indices] = [item.sample_count for item in results]
            self.validation_results.update(zip(member_indices.tolist(), results, strict=True))
        return (
            _convert_scores([result.loss for result in results]),
            _convert_scores([result.accuracy for result in results]),
        )


def _convert_scores(scores: list[float | None]) -> FloatArray:
    return np.array([np.nan if score is None else float(score) for score in scores])
