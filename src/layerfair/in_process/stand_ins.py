"""The members' references in a `FairAggregator`, and the stand-in update computed from them."""

from collections.abc import Callable, Collection, Mapping
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from layerfair.errors import ConfigurationError
from layerfair.in_process.releases import Release, copy_weights
from layerfair.protocol.stand_in import StandInRequest
from layerfair.tensors import ModelSchema, Weights
from layerfair.tensors.reference_file import (
    Inputs,
    OutputKind,
    Reference,
    build_reference,
    decode_reference,
    encode_reference,
)
from layerfair.tensors.stand_in import Backward, StandIn, compute_stand_in

# Runs the model with the given weights in evaluation mode, like `jax.vjp`.
ModelFunction = Callable[[Weights, Inputs], tuple[NDArray[Any], Backward]]

_ARRAY_PREFIX = "references/"


class StandInTracker:
    """`FairAggregator.stand_ins`. Without `forward`, absent members have only stored updates."""

    def __init__(self, forward: ModelFunction | None) -> None:
        self.forward = forward
        self.references: dict[str, Reference] = {}
        # By member, the latest version that contributed to the release of its reference.
        self.release_versions: dict[str, int] = {}
        # By member, why the last stand-in could not use its reference.
        self.failures: dict[str, str] = {}

    def submit_rows(
        self,
        member_id: str,
        rows: Mapping[str, NDArray[Any]],
        release: Release,
        output_kind: OutputKind = "logits",
    ) -> bool:
        """Build a member's reference from a sample of its training inputs, by input name.

        Return False if no reference can represent the rows. The member then keeps its last one.
        """
        if (forward := self.forward) is None:
            raise ConfigurationError("submit_rows needs the `forward` argument of FairAggregator")
        reference = build_reference(
            rows,
            lambda inputs: forward(release.weights, inputs)[0],
            output_kind,
            release.number,
            seed=int.from_bytes(member_id.encode()[-7:]),
        )
        if reference is not None:
            self.references[member_id] = reference
            self.release_versions[member_id] = release.version
        return reference is not None

    def compute_update(self, request: StandInRequest, weights: Weights) -> StandIn | None:
        """Return the stand-in for `weights`, which are those of `request.version`."""
        self.failures = {}
        if self.forward is None or self.references.keys().isdisjoint(request.overdue_weights):
            return None
        forward = partial(self.forward, copy_weights(weights))
        stand_in = compute_stand_in(request, self.references, forward)
        self.failures = stand_in.failures
        return stand_in if stand_in.summary.member_ids else None

    def drop_references(self, member_ids: Collection[str], restore_version: int | None) -> None:
        """Drop those of `member_ids`, and those of the releases after `restore_version`."""
        for member_id, version in list(self.release_versions.items()):
            is_rolled_back = restore_version is not None and version > restore_version
            if is_rolled_back or member_id in member_ids:
                del self.references[member_id], self.release_versions[member_id]

    def export_arrays(self) -> Weights:
        return {
            _ARRAY_PREFIX + member_id: np.frombuffer(encode_reference(reference), np.uint8)
            for member_id, reference in self.references.items()
        }

    def import_arrays(self, release_versions: Mapping[str, int], arrays: Weights) -> None:
        self.release_versions = dict(release_versions)
        self.references = {
            member_id: decode_reference(arrays[_ARRAY_PREFIX + member_id].tobytes())
            for member_id in release_versions
        }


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
