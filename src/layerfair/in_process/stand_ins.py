"""The members' references in a `FairAggregator`, and the stand-in update computed from them."""

from collections.abc import Callable, Collection, Iterable, Mapping
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from layerfair.aggregation import AggregationSettings, AggregatorState, request_stand_in
from layerfair.aggregation.policies.stand_in import are_targets_valid
from layerfair.errors import ConfigurationError
from layerfair.in_process.releases import ReleaseTracker, copy_weights
from layerfair.tensors import ModelSchema, Weights
from layerfair.tensors.reference_file import (
    Inputs,
    OutputKind,
    Reference,
    build_reference,
    decode_reference,
    encode_reference,
)
from layerfair.tensors.stand_in import (
    Backward,
    StandIn,
    compute_missing_targets,
    compute_stand_in,
)
from layerfair.tensors.stand_in_selection import select_members
from layerfair.tensors.stand_in_targets import Targets

# Runs the model with the given weights in evaluation mode, like `jax.vjp`.
ModelFunction = Callable[[Weights, Inputs], tuple[NDArray[Any], Backward]]

_REFERENCE_PREFIX, _TARGETS_PREFIX = "references/", "targets/"


class StandInTracker:
    """`FairAggregator.stand_ins`. Without `forward`, absent members have only stored updates."""

    def __init__(self, forward: ModelFunction | None) -> None:
        self.forward = forward
        self.references: dict[str, Reference] = {}
        self.targets: dict[str, Targets] = {}
        # By member, the latest version that contributed to the release of its targets.
        self.release_versions: dict[str, int] = {}
        # By member, why the last stand-in could not use its reference.
        self.failures: dict[str, str] = {}
        # The overdue members that the last stand-in omitted, because similar members attend.
        self.similar_member_ids: tuple[str, ...] = ()
        # The members of the last stand-in whose targets the version has left nevertheless.
        self.diverged_member_ids: tuple[str, ...] = ()

    def submit_rows(
        self, member_id: str, rows: Mapping[str, NDArray[Any]], output_kind: OutputKind = "logits"
    ) -> bool:
        """Build a member's reference from a sample of its training inputs, by input name.

        Return False if no reference can represent the rows. The member then keeps its last one.
        """
        if self.forward is None:
            raise ConfigurationError("submit_rows needs the `forward` argument of FairAggregator")
        if (reference := build_reference(rows, output_kind)) is not None:
            self.references[member_id] = reference
            self._drop_targets([member_id])
        return reference is not None

    def compute_update(
        self,
        settings: AggregationSettings,
        state: AggregatorState,
        weights: Weights,
        releases: ReleaseTracker,
    ) -> StandIn | None:
        """Return the stand-in for `weights`, which are those of `state.version`."""
        request = request_stand_in(settings, state)
        self.failures, self.diverged_member_ids = {}, ()
        overdue_ids = self.references.keys() & request.overdue_weights.keys()
        member_ids = select_members(request, self.references) if overdue_ids else []
        self.similar_member_ids = tuple(sorted(overdue_ids.difference(member_ids)))
        self._drop_targets(self.targets.keys() - member_ids)
        if self.forward is None or not member_ids:
            return None
        missing = {key: self.references[key] for key in member_ids if key not in self.targets}
        if (
            missing
            and (release := releases.current)
            and _is_valid(release.version, state, releases)
        ):
            forward = partial(self.forward, copy_weights(release.weights))
            targets, self.failures = compute_missing_targets(missing, forward)
            self.targets |= targets
            self.release_versions |= dict.fromkeys(targets, release.version)
        forward = partial(self.forward, copy_weights(weights))
        stand_in = compute_stand_in(request, self.references, self.targets, forward)
        self.failures |= stand_in.failures
        self.diverged_member_ids = stand_in.diverged_member_ids
        return stand_in if stand_in.summary.member_ids else None

    def drop_references(
        self, member_ids: Collection[str], state: AggregatorState, releases: ReleaseTracker
    ) -> None:
        """Drop those of `member_ids`, and the targets that are no longer valid in `state`."""
        for member_id in member_ids:
            self.references.pop(member_id, None)
        self._drop_targets(
            member_id
            for member_id, version in self.release_versions.items()
            if member_id in member_ids or not _is_valid(version, state, releases)
        )

    def _drop_targets(self, member_ids: Iterable[str]) -> None:
        for member_id in self.targets.keys() & set(member_ids):
            del self.targets[member_id], self.release_versions[member_id]

    def export_arrays(self) -> Weights:
        return {
            _REFERENCE_PREFIX + member_id: np.frombuffer(encode_reference(reference), np.uint8)
            for member_id, reference in self.references.items()
        } | {_TARGETS_PREFIX + member_id: targets for member_id, targets in self.targets.items()}

    def import_arrays(self, release_versions: Mapping[str, int], arrays: Weights) -> None:
        """`release_versions` is that attribute of the tracker that exported `arrays`."""
        self.release_versions = dict(release_versions)
        self.targets = {key: arrays[_TARGETS_PREFIX + key] for key in release_versions}
        self.references = {
            name.removeprefix(_REFERENCE_PREFIX): decode_reference(array.tobytes())
            for name, array in arrays.items()
            if name.startswith(_REFERENCE_PREFIX)
        }


def _is_valid(targets_version: int, state: AggregatorState, releases: ReleaseTracker) -> bool:
    return (release := releases.record.release) is not None and are_targets_valid(
        targets_version, release.version, state.lineage, state.version
    )


def complete_delta(schema: ModelSchema, delta: Mapping[str, NDArray[Any]]) -> Weights:
    """Return `delta` with zeros for the buffers and for the tensors that it leaves out."""
    zeros = {
        tensor.name: np.zeros(tensor.shape, np.float32)
        for tensor in schema.tensors
        if tensor.name not in delta
        or tensor.is_frozen
        or schema.layers[tensor.layer_index].is_buffer
    }
    return dict(delta) | zeros
