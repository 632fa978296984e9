"""The member's copy of its last version, release or candidate, to which steps are applied.

The copy is overwritten in place and never synced. That is safe because every model built from it
is checked against the published SHA-256, and a mismatch only causes a whole download.
"""

import logging
import os
import re
from contextlib import suppress
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from layerfair._support.files import create_directory
from layerfair.client.buffers import allocate_buffer
from layerfair.client.progress import ModelKind

logger = logging.getLogger("layerfair.client")
_DIGEST_LENGTH = 64


class HeldModel:
    """The file is the model's digest in hexadecimal, followed by the model's bytes."""

    def __init__(self, state_directory: Path, kind: ModelKind = "version") -> None:
        self.path = state_directory / f"held-{'model' if kind == 'version' else kind}-v1"

    def read_digest(self) -> str | None:
        with suppress(OSError), self.path.open("rb") as file:
            if re.fullmatch(rb"[0-9a-f]{64}", digest := file.read(_DIGEST_LENGTH)):
                return digest.decode()
        return None

    def read_content(self) -> NDArray[np.uint8]:
        """Return a writable copy, or raise OSError."""
        with self.path.open("rb") as file:
            content = allocate_buffer(max(0, os.fstat(file.fileno()).st_size - _DIGEST_LENGTH))
            file.seek(_DIGEST_LENGTH)
            file.readinto(content.data)
        return content

    def save_content(self, digest: str, content: NDArray[np.uint8]) -> None:
        try:
            create_directory(self.path.parent)
            self.path.touch(mode=0o600)
            with self.path.open("r+b") as file:
                file.writelines([digest.encode(), content.data])
                file.truncate()
        except OSError as error:
            logger.warning("cannot write %s, so downloads stay whole: %s", self.path, error)
            with suppress(OSError):
                self.path.unlink()
