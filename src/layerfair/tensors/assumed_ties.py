"""Recover the ties of a schema from before 0.4.0, which only put tied tensors in one layer.

Such a schema did the same for equal copies, but those differ once they have been trained. Tensors
therefore count as tied once they have changed and are still equal.
"""

import json
from collections.abc import Callable
from dataclasses import replace
from typing import Any

from numpy.typing import NDArray

from layerfair.tensors.grouping import compute_tensor_digest, find_equal_names, list_possible_ties
from layerfair.tensors.schema import ASSUMED_TIES_KEY, TIED_METADATA_KEY, ModelSchema

TensorReader = Callable[[str], NDArray[Any]]


def may_have_undeclared_ties(schema: ModelSchema) -> bool:
    metadata = schema.header_metadata
    is_declared = TIED_METADATA_KEY in metadata and ASSUMED_TIES_KEY not in metadata
    return not is_declared and bool(list_possible_ties(schema))


class TieDetector:
    """Compares later versions with the one that `read_baseline` reads."""

    def __init__(self, schema: ModelSchema, read_baseline: TensorReader) -> None:
        self.schema = schema
        """For admitting updates. Its `header_metadata` is not that of a published version."""
        groups = list_possible_ties(schema) if may_have_undeclared_ties(schema) else []
        self._undecided_groups = groups
        self._baseline_digests = {
            name: compute_tensor_digest(read_baseline(name)) for names in groups for name in names
        }

    @property
    def is_complete(self) -> bool:
        return not self._undecided_groups

    def compare_version(self, read_tensor: TensorReader) -> None:
        """Add the ties that the latest version, which `read_tensor` reads, shows to `schema`."""
        equal_groups = [
            group
            for names in self._undecided_groups
            for equal_names in find_equal_names({name: read_tensor(name) for name in names})
            for group in list_possible_ties(self.schema, equal_names)
            if group not in self.schema.tied_names
        ]
        changed_groups = [
            group
            for group in equal_groups
            if compute_tensor_digest(read_tensor(group[0])) != self._baseline_digests[group[0]]
        ]
        self._undecided_groups = [group for group in equal_groups if group not in changed_groups]
        if changed_groups:
            tied_names = json.dumps([*self.schema.tied_names, *changed_groups])
            metadata = {TIED_METADATA_KEY: tied_names, ASSUMED_TIES_KEY: "true"}
            self.schema = replace(
                self.schema, header_metadata=self.schema.header_metadata | metadata
            )
