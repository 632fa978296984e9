"""JSON objects with a `checksum` field, which tells a damaged file from an unexpected one."""

import hashlib
import json
from pathlib import Path
from typing import Any, NamedTuple

from layerfair._support.device_reads import DAMAGE_ERRORS

_FIELD_NAME = "checksum"


class JsonFile(NamedTuple):
    content: bytes
    """Without the checksum."""
    is_verified: bool
    """False if the file has no checksum: an earlier release wrote it, or the field is damaged."""


def _compute_checksum(document: dict[str, Any]) -> str:
    return hashlib.sha256(json.dumps(document, sort_keys=True).encode()).hexdigest()[:16]


def add_checksum(encoded: bytes) -> bytes:
    document = json.loads(encoded)
    document[_FIELD_NAME] = _compute_checksum(document)
    return json.dumps(document, separators=(",", ":")).encode()


def read_json_file(path: Path) -> JsonFile | None:
    """Return None if `path` is missing or damaged."""
    try:
        document = json.loads(path.read_bytes())
    except (FileNotFoundError, ValueError):
        return None
    except OSError as error:
        if error.errno in DAMAGE_ERRORS:
            return None
        raise
    if not isinstance(document, dict):
        return None
    is_verified = _FIELD_NAME in document
    if is_verified and document.pop(_FIELD_NAME) != _compute_checksum(document):
        return None
    return JsonFile(json.dumps(document).encode(), is_verified)
