"""Stream a response into a file, resuming on any server after a failure."""

import hashlib
import uuid
from collections.abc import Callable
from pathlib import Path

from layerfair._support.files import sync_descriptor
from layerfair.client.call import Call
from layerfair.client.errors import create_proxy_failure
from layerfair.client.transport import Transport

_BLOCK_BYTES = 1 << 20
# A server rebuilds an old model from its shards before it sends the first byte.
_STALL_TIMEOUT_SECONDS = 60.0


def stream_download(
    transport: Transport, target: str, size: int, write: Callable[[memoryview], object]
) -> str:
    """Pass each of the `size` bytes at `target` to `write` once, and return their SHA-256."""
    digest, buffer, offset = hashlib.sha256(), memoryview(bytearray(_BLOCK_BYTES)), 0
    request_id = uuid.uuid4().hex  # All attempts share one audit entry.

    def attempt_download(call: Call) -> None:
        nonlocal offset
        if offset == size:
            return
        with call.open_response(
            "GET",
            f"{target}?offset={offset}&request_id={request_id}",
            stall_timeout=_STALL_TIMEOUT_SECONDS,
        ) as connection:
            # Nothing else would notice a proxy's page, since an object has no published digest.
            response = connection.response
            is_binary = response.headers.get_content_type() == "application/octet-stream"
            if not is_binary or response.length not in (None, size - offset):
                raise create_proxy_failure(response.status, connection.read_body())
            while offset < size:
                write(block := buffer[: connection.read_into(buffer[: size - offset])])
                digest.update(block)
                call.record_offset(offset := offset + len(block))

    transport.execute(f"GET {target}", attempt_download, timeout=None)
    return digest.hexdigest()


def download_file(transport: Transport, target: str, size: int, path: Path) -> str:
    """Write the `size` bytes at `target` to `path` durably, and return their SHA-256 digest."""
    with path.open("wb") as file:
        digest = stream_download(transport, target, size, file.write)
        file.flush()
        sync_descriptor(file.fileno())
    return digest
