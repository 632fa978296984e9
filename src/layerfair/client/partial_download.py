"""An unfinished download, which later calls and processes resume. See journal/member-links.md.

Its file is neither locked nor synced. Processes that share it write equal bytes at equal offsets,
another download replaces the file instead of rewriting it, and every model is checked against
the published SHA-256.
"""

import hashlib
import json
import logging
import os
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import asdict, dataclass
from email.message import Message
from pathlib import Path
from typing import BinaryIO, Self

from layerfair._support.checksummed_json import add_checksum
from layerfair._support.files import create_directory, inherit_owner
from layerfair.client.buffers import allocate_buffer
from layerfair.protocol.encodings import BASE_DIGEST_HEADER, STEP_MEDIA_TYPE

logger = logging.getLogger("layerfair.client")

# A transfer that ends sooner is not saved, because repeating it costs little.
SAVE_DELAY_SECONDS = 1.0
_MAX_HEADER_BYTES = 4096


@dataclass(frozen=True)
class Representation:
    """A response body: the model `digest`, or the steps to it from `base_digest`."""

    path: str
    held_digests: list[str]
    digest: str
    base_digest: str | None
    entity_tag: str
    size: int

    @classmethod
    def from_headers(cls, path: str, held_digests: list[str], headers: Message) -> Self:
        digest, base_digest = headers["Layerfair-Digest"], None
        if headers.get_content_type() == STEP_MEDIA_TYPE:
            base_digest = headers[BASE_DIGEST_HEADER] or next(iter(held_digests), "")
        # A proxy that compresses the body marks the tag as weak.
        entity_tag = headers.get("ETag", f'"{digest}"').removeprefix("W/")
        size = int(headers["Layerfair-Size"] or headers["Content-Length"])
        return cls(path, held_digests, digest, base_digest, entity_tag, size)

    def encode_header(self) -> bytes:
        return add_checksum(json.dumps(asdict(self)).encode()) + b"\n"


class PartialDownload:
    """The first `offset` bytes of `representation`. The file holds its header, and then those."""

    def __init__(self, representation: Representation, file_path: Path) -> None:
        self.representation = representation
        self.has_steps = representation.base_digest is not None
        self.content = allocate_buffer(representation.size)
        self.offset = 0
        self.hasher = hashlib.sha256()
        self.headers = Message()
        """Of the latest response."""
        self.is_from_file = False
        self._file_path = file_path
        self._file: BinaryIO | None = None
        self._saved_offset = 0
        self._can_save = True
        self._created_at = time.monotonic()

    @property
    def remaining_size(self) -> int:
        return self.representation.size - self.offset

    def advance_offset(self, byte_count: int) -> None:
        """Accept the next `byte_count` bytes of `content`."""
        if not self.has_steps:
            self.hasher.update(self.content.data[self.offset : self.offset + byte_count])
        self.offset += byte_count

    @contextmanager
    def save_progress(self) -> Iterator[Callable[[], None]]:
        """Yield a function to call after each block. An unfinished download is saved at the end."""

        def save_if_slow() -> None:
            if time.monotonic() - self._created_at >= SAVE_DELAY_SECONDS:
                self._save_content()

        try:
            yield save_if_slow
        finally:
            self._save_content()
            self._close_file()

    def _save_content(self) -> None:
        if not (self._can_save and self.offset and self.remaining_size):
            return
        try:
            self._file = self._file or self._open_file()
            self._file.write(self.content.data[self._saved_offset : self.offset])
            self._file.flush()
            self._saved_offset = self.offset
        except OSError as error:
            logger.warning(
                "cannot write %s, so a restart would repeat this download: %s",
                self._file_path,
                error,
            )
            self._can_save = False
            self._close_file()
            delete_partial_file(self._file_path)  # The other state needs the space of a full disk.

    def _open_file(self) -> BinaryIO:
        """Return the file, positioned at `_saved_offset`. Replace that of another download."""
        header = self.representation.encode_header()
        with suppress(FileNotFoundError):
            self._file = self._file_path.open("r+b")
            if self._file.read(len(header)) == header:
                self._saved_offset = min(self.offset, self._file.seek(0, os.SEEK_END) - len(header))
                self._file.seek(len(header) + self._saved_offset)
                return self._file
            self._close_file()
            self._file_path.unlink()
        create_directory(self._file_path.parent)
        self._file = open(  # noqa: SIM115
            self._file_path, "xb", opener=lambda path, flags: os.open(path, flags, 0o600)
        )
        inherit_owner(self._file_path)
        self._file.write(header)
        self._saved_offset = 0
        return self._file

    def _close_file(self) -> None:
        file, self._file = self._file, None
        if file:
            with suppress(OSError):
                file.close()


def load_partial_download(file_path: Path) -> PartialDownload | None:
    """Return None if the file is missing, unreadable, or has a damaged header."""
    with suppress(OSError, ValueError, TypeError, KeyError), file_path.open("rb") as file:
        fields = dict(json.loads(header := file.readline(_MAX_HEADER_BYTES)))
        del fields["checksum"]
        if (representation := Representation(**fields)).encode_header() == header:
            partial = PartialDownload(representation, file_path)
            partial.is_from_file = True
            # Without the last byte, so that a server always confirms the download.
            partial.advance_offset(file.readinto(partial.content.data[:-1]))
            return partial
    return None


def delete_partial_file(file_path: Path) -> None:
    with suppress(OSError):  # Windows cannot delete a file that another process has open.
        file_path.unlink()
