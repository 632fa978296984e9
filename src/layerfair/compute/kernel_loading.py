"""Load the compiled kernels when a compute worker starts, so that no round waits for them."""

import importlib
import os
from contextlib import suppress
from pathlib import Path
from types import ModuleType

from layerfair._support.serialization import decode_json
from layerfair.tensors import ModelSchema

# Numba costs a second and 50 MB, which is more than it saves on a smaller model.
_MIN_COMPILED_VALUE_COUNT = 1 << 19


def load_kernels(schema: ModelSchema, data_directory: Path) -> ModuleType | None:
    name = _configure_kernels(schema, data_directory)
    return importlib.import_module(name) if name else None


def list_preloaded_modules(schema_path: Path, data_directory: Path) -> list[str]:
    """Return the modules for the fork server, which loads the kernels once for all workers."""
    with suppress(OSError, ValueError):  # The server's own checks report these.
        schema = decode_json(ModelSchema, schema_path.read_bytes())
        if name := _configure_kernels(schema, data_directory):
            return [name]
    return []


def needs_kernels(schema: ModelSchema) -> bool:
    quantized = (t for t in schema.tensors if schema.is_quantized(t) and not t.is_frozen)
    return sum(tensor.size for tensor in quantized) >= _MIN_COMPILED_VALUE_COUNT


def _configure_kernels(schema: ModelSchema, data_directory: Path) -> str | None:
    """Return the name of the kernels' module, or None if the model is too small to need it."""
    if not needs_kernels(schema):
        return None
    if not os.access(Path(__file__).parent, os.W_OK):  # Numba's default is beside the source.
        os.environ.setdefault("NUMBA_CACHE_DIR", str(data_directory / "compiled-kernels"))
    return "layerfair.compute.compiled_kernels"
