"""Stream a response into a file, resuming on any server after a failure."""

import hashlib
import uuid
from pathlib import Path

from layerfair._support.files import sync_descriptor
from layerfair.client.call import Call
from layerfair.client.transport import Transport

_BLOCK_BYTES = 1 << 20
# A server rebuilds an old model from its shards before it sends the first byte.
_STALL_TIMEOUT_SECONDS = 60.0


def download_file(transport: Transport, target: str, size: int, path: Path) -> str:
    """Write the `size` bytes at `target` to `path` durably, and return their SHA-256 digest."""
    digest, buffer = hashlib.sha256(), memoryview(bytearray(_BLOCK_BYTES))
    request_id = uuid.uuid4().hex  # All attempts share one audit entry.
    with path.open("wb") as file:

        def attempt_download(call: Call) -> None:
            if file.tell() == size:
                return
            with call.open_response(
                "GET",
                f"{target}?offset={file.tell()}&request_id={request_id}",
                stall_timeout=_STALL_TIMEOUT_SECONDS,
            ) as connection:
                while file.tell() < size:
                    block = buffer[: connection.read_into(buffer[: size - file.tell()])]
                    file.write(block)
                    digest.update(block)
                    call.record_offset(file.tell())

        transport.execute(f"GET {target}", attempt_download, timeout=None)
        file.flush()
        sync_descriptor(file.fileno())
    return digest.hexdigest()
