"""Load the compiled kernels when a compute worker starts, so that no round waits for them."""

import os
from pathlib import Path
from types import ModuleType

from layerfair.tensors import ModelSchema

# Numba costs each worker a second and 50 MB, which is more than it saves on a smaller model.
_MIN_COMPILED_VALUE_COUNT = 1 << 19


def load_kernels(schema: ModelSchema, data_directory: Path) -> ModuleType | None:
    """Return the module `compiled_kernels`, or None if the model is too small to need it."""
    quantized = (t for t in schema.tensors if schema.is_quantized(t) and not t.is_frozen)
    if sum(tensor.size for tensor in quantized) < _MIN_COMPILED_VALUE_COUNT:
        return None
    if not os.access(Path(__file__).parent, os.W_OK):  # Numba's default is beside the source.
        os.environ.setdefault("NUMBA_CACHE_DIR", str(data_directory / "compiled-kernels"))
    from layerfair.compute import compiled_kernels

    return compiled_kernels
