"""Recover the ties of a schema from before 0.4.0, which only put tied tensors in one layer.

Such a schema did the same for equal copies, but those differ once they have been trained.
"""

import json
from collections.abc import Callable
from dataclasses import replace
from typing import Any

from numpy.typing import NDArray

from layerfair.tensors.grouping import find_equal_names, list_possible_ties
from layerfair.tensors.schema import ASSUMED_TIES_KEY, TIED_METADATA_KEY, ModelSchema


def may_have_undeclared_ties(schema: ModelSchema) -> bool:
    return TIED_METADATA_KEY not in schema.header_metadata and bool(list_possible_ties(schema))


def assume_ties(schema: ModelSchema, read_tensor: Callable[[str], NDArray[Any]]) -> ModelSchema:
    """Return the schema for admitting updates. `read_tensor` reads the latest version.

    The result's `header_metadata` is not that of a published version.
    """
    if not may_have_undeclared_ties(schema):
        return schema
    groups = [
        group
        for names in list_possible_ties(schema)
        for equal_names in find_equal_names({name: read_tensor(name) for name in names})
        for group in list_possible_ties(schema, equal_names)
    ]
    metadata = {TIED_METADATA_KEY: json.dumps(groups), ASSUMED_TIES_KEY: "true"} if groups else {}
    return replace(schema, header_metadata=schema.header_metadata | metadata)
