"""The directories of data that can be recomputed. They are emptied whenever a server starts."""

import hashlib
import os
import shutil
from collections.abc import Container
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from layerfair.storage.model_cache import ModelCache

_SHARED_MEMORY_DIRECTORY = Path("/dev/shm")
_MAX_SHARED_MEMORY_BYTES = 1 << 30


@dataclass(frozen=True)
class Scratch:
    data_directory: Path

    @property
    def root(self) -> Path:
        return self.data_directory / "scratch"

    @property
    def models(self) -> ModelCache:
        return ModelCache(self.root / "models")

    @property
    def uploads(self) -> Path:
        return self.root / "uploads"

    @cached_property
    def tile_directories(self) -> tuple[Path, Path]:
        """Where fetched tiles are kept between passes: on disk, or else in shared memory."""
        name = hashlib.sha256(bytes(self.data_directory)).hexdigest()[:16]
        return self.root / "decoded", _SHARED_MEMORY_DIRECTORY / f"layerfair-{name}"

    def select_tile_directory(self, size: int, reserved_bytes: int) -> Path | None:
        """Return a directory with room for `size` bytes. The disk keeps twice the reserve."""
        on_disk, in_memory = self.tile_directories
        if shutil.disk_usage(on_disk).free > 2 * reserved_bytes + size:
            return on_disk
        with suppress(OSError):
            used_bytes = sum(512 * path.stat().st_blocks for path in in_memory.glob("*"))
            free_bytes = shutil.disk_usage(in_memory.parent).free
            if size < min(_MAX_SHARED_MEMORY_BYTES - used_bytes, free_bytes // 2):
                in_memory.mkdir(mode=0o700, exist_ok=True)
                return in_memory if in_memory in self.list_tile_directories() else None
        return None

    def list_tile_directories(self) -> list[Path]:
        """Return those that exist. Another user may have created the one in shared memory."""
        existing = filter(os.path.isdir, self.tile_directories)
        return [path for path in existing if path.lstat().st_uid == os.geteuid()]

    @property
    def jobs(self) -> Path:
        return self.root / "jobs"

    def delete_decoded_except(self, object_ids: Container[str]) -> None:
        for path in [p for directory in self.list_tile_directories() for p in directory.iterdir()]:
            if path.name not in object_ids:
                path.unlink(missing_ok=True)

    def reset(self) -> None:
        for directory in (self.root, *self.list_tile_directories()):
            shutil.rmtree(directory, ignore_errors=True)
        for directory in (self.models.directory, self.uploads, self.tile_directories[0], self.jobs):
            directory.mkdir(parents=True, exist_ok=True)
