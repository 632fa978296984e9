"""Model schema, layer grouping, update validation and the safetensors format."""

from layerfair.tensors.deltas import (
    apply_step,
    check_delta_layout,
    check_delta_values,
    compute_delta,
    flatten_delta,
)
from layerfair.tensors.grouping import build_schema
from layerfair.tensors.schema import Layer, ModelSchema, TensorSpec, Weights

__all__ = [
    "Layer",
    "ModelSchema",
    "TensorSpec",
    "Weights",
    "apply_step",
    "build_schema",
    "check_delta_layout",
    "check_delta_values",
    "compute_delta",
    "flatten_delta",
]
