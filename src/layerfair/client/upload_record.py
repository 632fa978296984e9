"""Which server holds the prefix of a slow upload, so that a later call or process resumes it.

The file is neither locked nor synced. Without it, the upload starts again.
"""

import json
from collections.abc import Iterable, Mapping
from contextlib import suppress
from dataclasses import asdict, dataclass
from pathlib import Path

from xxhash import xxh3_128

from layerfair._support.checksummed_json import add_checksum, read_json_file
from layerfair._support.files import inherit_owner
from layerfair.client.connection import Buffer

FILE_NAME = "upload.partial"


@dataclass(frozen=True)
class UploadRecord:
    update_id: str
    request_digest: str
    upload_id: str
    url: str
    offset: int
    sending_seconds: float


def compute_request_digest(headers: Mapping[str, str], blocks: Iterable[Buffer]) -> str:
    request_hash = xxh3_128(json.dumps(headers).encode())
    for block in blocks:
        request_hash.update(block)
    return request_hash.hexdigest()


def read_record(path: Path) -> UploadRecord | None:
    with suppress(OSError, TypeError):
        if (file := read_json_file(path)) and file.is_verified:
            return UploadRecord(**json.loads(file.content))
    return None


def write_record(path: Path, record: UploadRecord) -> None:
    temporary_path = path.with_name(f".{path.name}.new")
    with suppress(OSError):
        temporary_path.write_bytes(add_checksum(json.dumps(asdict(record)).encode()))
        inherit_owner(temporary_path)
        temporary_path.replace(path)


def delete_record(path: Path, update_id: str) -> None:
    if (record := read_record(path)) and record.update_id == update_id:
        with suppress(OSError):
            path.unlink()
