"""The disk space that a round's computation needs."""

from layerfair.compute.row_objects import get_row_size
from layerfair.config import ServerConfig
from layerfair.tensors import ModelSchema


def get_model_size(schema: ModelSchema) -> int:
    return sum(tensor.size * tensor.dtype.itemsize for tensor in schema.tensors)


def get_reserved_bytes(config: ServerConfig, schema: ModelSchema) -> int:
    """Return the free disk space that uploads must leave, so that a round can always finish.

    A round writes a model, a step and a direction as up to k shards, and the first two as files.
    It also writes the step's payloads, and may have to rebuild its base model.
    """
    return config.limits.reserved_disk_bytes + get_round_bytes(schema)


def get_round_bytes(schema: ModelSchema) -> int:
    """Return the part of the reserve that depends on the model."""
    return _compute_round_bytes(get_model_size(schema), get_row_size(schema, "float32"))


def estimate_reserved_bytes(config: ServerConfig, file_size: int) -> int:
    """Return the reserve of a float32 model file whose schema is not known yet."""
    return config.limits.reserved_disk_bytes + _compute_round_bytes(file_size, file_size)


def _compute_round_bytes(model_size: int, row_size: int) -> int:
    return 3 * model_size + 5 * row_size


def get_candidate_bytes(schema: ModelSchema) -> int:
    """Return the space for the average, the release, a candidate and its step."""
    return 2 * (get_row_size(schema, "float32") + get_model_size(schema))
