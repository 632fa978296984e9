"""The disk space that a round's computation needs."""

from layerfair.compute.assignment import COORDINATE_BYTES
from layerfair.config import ServerConfig
from layerfair.tensors import ModelSchema


def get_reserved_bytes(config: ServerConfig, schema: ModelSchema) -> int:
    """Return the free disk space that uploads must leave, so that a round can always finish.

    A round writes a model and a direction, each as a scratch file and as up to k shards, and may
    have to rebuild its base model.
    """
    model_size = sum(tensor.size * tensor.dtype.itemsize for tensor in schema.tensors)
    vector_size = schema.coordinate_count * COORDINATE_BYTES
    return config.limits.reserved_disk_bytes + 3 * model_size + 2 * vector_size
