"""The file beside an exported model whose header does not describe its layers and buffers.

The header cannot be corrected, because a version's digest covers it.
"""

import hashlib
import json
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Literal

from layerfair._support.files import replace_file


@dataclass(frozen=True)
class _SchemaFile:
    format_version: Literal[1]
    digest: str
    metadata: dict[str, str]


def get_schema_path(model_path: Path) -> Path:
    return model_path.with_name(f"{model_path.name}.schema.json")


def write_schema_file(model_path: Path, digest: str, metadata: dict[str, str]) -> Path:
    content = json.dumps(asdict(_SchemaFile(1, digest, metadata)))
    replace_file(path := get_schema_path(model_path), content.encode(), 0o644)
    return path


def read_schema_file(model_path: Path) -> dict[str, str]:
    """Return the safetensors metadata in the model's schema file, which may be absent."""
    if not (path := get_schema_path(model_path)).exists():
        return {}
    from layerfair._support.serialization import decode_stored_json  # It imports pydantic.

    schema_file = decode_stored_json(_SchemaFile, path.read_bytes(), path)
    with model_path.open("rb") as file:
        digest = hashlib.file_digest(file, "sha256").hexdigest()
    if schema_file.digest != digest:
        raise ValueError(
            f"{path} belongs to another model, with digest {schema_file.digest}; delete it"
        )
    return schema_file.metadata
