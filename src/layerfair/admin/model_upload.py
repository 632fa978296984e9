"""Upload a model that is added, or that replaces another."""

import json
import tempfile
from collections.abc import Iterator, Mapping
from functools import partial
from pathlib import Path
from typing import Any

from layerfair.admin.session import AdminSession
from layerfair.client.call import Call
from layerfair.client.transport import Confirmation, read_confirmation
from layerfair.errors import InvalidModelError
from layerfair.protocol.models import OPTIONS_HEADER, OPTIONS_SIZE_HEADER
from layerfair.tensors.model_file import map_checkpoint, write_model
from layerfair.tensors.schema_file import get_schema_path

_BLOCK_BYTES = 1 << 20
_MAX_HEADER_BYTES = 4096
# The server validates and stores the whole model before it responds.
_STALL_TIMEOUT_SECONDS = 120.0


def upload_model(
    session: AdminSession,
    path: Path | None,
    options: Mapping[str, object],
    route: str = "/v1/admin/model",
) -> Any:
    """Send the file, if any, and return the response. `path` may be the index of shards."""
    with tempfile.TemporaryDirectory() as directory, session.start_action() as request_id:
        path = _prepare_file(path, Path(directory, "model.safetensors"))
        attempt = partial(_send_file, f"{route}?request_id={request_id}", path, options)
        confirmation = session.transport.execute(f"PUT {route}", attempt, timeout=None)
        return session.transport.confirm_change(f"PUT {route}", confirmation)


def _prepare_file(path: Path | None, temporary_path: Path) -> Path:
    if path is None:
        temporary_path.touch()
        return temporary_path
    try:
        weights, metadata = map_checkpoint(path)
    except (OSError, ValueError) as error:
        raise InvalidModelError(f"cannot use model file {path}: {error}") from error
    if path.suffix == ".json" or get_schema_path(path).exists():
        write_model(weights, temporary_path, metadata)
        return temporary_path
    return path


def _send_file(target: str, path: Path, options: Mapping[str, object], call: Call) -> Confirmation:
    text = json.dumps(options)
    # Proxies limit a header to about 8 KB, and servers before 0.6.0 accept only the header.
    encoded_options = text.encode() if len(text) > _MAX_HEADER_BYTES else b""

    def iterate_blocks() -> Iterator[bytes]:
        if encoded_options:
            yield encoded_options
        with path.open("rb") as file:
            while block := file.read(_BLOCK_BYTES):
                yield block
                call.record_offset(file.tell())

    headers = {
        "Content-Length": str(len(encoded_options) + path.stat().st_size),
        **({OPTIONS_SIZE_HEADER: str(len(text))} if encoded_options else {OPTIONS_HEADER: text}),
    }
    with call.open_response(
        "PUT", target, headers, iterate_blocks(), _STALL_TIMEOUT_SECONDS
    ) as connection:
        return read_confirmation(connection)
