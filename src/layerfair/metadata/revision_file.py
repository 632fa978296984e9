"""A copy of a SQLite database's latest revision, which exposes lost commits.

SQLite silently ends its write-ahead log at the first damaged frame. The copy is written after each
durable commit and never synced, so an intact database is never behind it. Its creation is durable,
so a missing copy was deleted, and the database may be an old one.
"""

import os
from contextlib import suppress
from pathlib import Path

from layerfair._support.checksummed_json import add_checksum, read_json_file
from layerfair._support.files import replace_file
from layerfair._support.serialization import decode_json, encode_json

_FILE_BYTES = 128


def get_revision_path(database_path: Path) -> Path:
    return database_path.with_name(f"{database_path.stem}-revision-v1.json")


def _encode_revision(revision: int) -> bytes:
    return add_checksum(encode_json({"revision": revision})).ljust(_FILE_BYTES)


def create_revision_file(database_path: Path, revision: int) -> None:
    """Replace the file durably. No process may have the database open for commits."""
    replace_file(get_revision_path(database_path), _encode_revision(revision))


def save_revision(database_path: Path, revision: int) -> None:
    """The caller holds the write lock. A failure leaves an earlier revision, which is valid."""
    with suppress(OSError):
        descriptor = os.open(get_revision_path(database_path), os.O_WRONLY | os.O_CREAT, 0o600)
        with open(descriptor, "wb", 0) as file:
            file.write(_encode_revision(revision))


def read_saved_revision(database_path: Path) -> int | None:
    """Return None if the file is missing or damaged."""
    file = read_json_file(get_revision_path(database_path))
    if not (file and file.is_verified):
        return None
    return decode_json(dict[str, int], file.content)["revision"]
