"""Upload the model that replaces a deployment's model."""

import json
import tempfile
from collections.abc import Iterator, Mapping
from functools import partial
from pathlib import Path
from typing import Any

from layerfair.admin.session import AdminSession
from layerfair.client.call import Call
from layerfair.errors import InvalidModelError
from layerfair.tensors.model_file import map_checkpoint, write_model
from layerfair.tensors.schema_file import get_schema_path

_BLOCK_BYTES = 1 << 20
# The server validates and stores the whole model before it responds.
_STALL_TIMEOUT_SECONDS = 120.0


def upload_model(session: AdminSession, path: Path, options: Mapping[str, object]) -> Any:
    """Request the replacement, and return the response. `path` may be the index of shards."""
    try:
        weights, metadata = map_checkpoint(path)
    except (OSError, ValueError) as error:
        raise InvalidModelError(f"cannot use model file {path}: {error}") from error
    with tempfile.TemporaryDirectory() as directory:
        if path.suffix == ".json" or get_schema_path(path).exists():
            path = Path(directory, "model.safetensors")
            write_model(weights, path, metadata)
        with session.start_action() as request_id:
            target = f"/v1/admin/model?request_id={request_id}"
            attempt = partial(_send_file, target, path, options)
            return session.transport.execute("PUT /v1/admin/model", attempt, timeout=None)


def _send_file(target: str, path: Path, options: Mapping[str, object], call: Call) -> Any:
    def iterate_blocks() -> Iterator[bytes]:
        with path.open("rb") as file:
            while block := file.read(_BLOCK_BYTES):
                yield block
                call.record_offset(file.tell())

    headers = {
        "Content-Length": str(path.stat().st_size),
        "Layerfair-Model-Options": json.dumps(options),
    }
    with call.open_response(
        "PUT", target, headers, iterate_blocks(), _STALL_TIMEOUT_SECONDS
    ) as connection:
        return connection.read_json()
