"""The directories of data that can be recomputed. They are emptied whenever a server starts."""

import shutil
import tempfile
from collections.abc import Container
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.storage.model_cache import ModelCache


@dataclass(frozen=True)
class Scratch:
    data_directory: Path
    model_name: str = DEFAULT_MODEL
    """The models share `uploads` and `tiles`. Each has its own other directories."""

    @property
    def root(self) -> Path:
        return self.data_directory / "scratch"

    @property
    def _model_root(self) -> Path:
        is_default = self.model_name == DEFAULT_MODEL
        return self.root if is_default else self.root / f"model-{self.model_name}"

    @property
    def models(self) -> ModelCache:
        return ModelCache(self._model_root / "models")

    @property
    def uploads(self) -> Path:
        return self.root / "uploads"

    @property
    def finished_uploads(self) -> Path:
        return self._model_root / "finished-uploads"

    @property
    def tiles(self) -> Path:
        """Where fetched tiles are kept between passes."""
        return self.root / "decoded"

    @property
    def sketches(self) -> Path:
        return self._model_root / "sketches"

    @property
    def jobs(self) -> Path:
        return self._model_root / "jobs"

    def delete_decoded_except(self, object_ids: Container[str]) -> None:
        for path in list(self.tiles.iterdir()):
            if path.name not in object_ids:
                path.unlink(missing_ok=True)

    @property
    def _directories(self) -> tuple[Path, ...]:
        return (
            self.models.directory,
            self.uploads,
            self.finished_uploads,
            self.tiles,
            self.sketches,
            self.jobs,
        )

    def create_directories(self) -> None:
        for directory in (self.root, self._model_root, *self._directories):
            directory.mkdir(0o700, exist_ok=True)

    def delete_model_files(self) -> None:
        for directory in (self.models.directory, self.finished_uploads, self.sketches, self.jobs):
            for path in list(directory.glob("*")):
                path.unlink(missing_ok=True)

    def probe_directories(self) -> None:
        """Create those that are missing, and raise OSError unless a file can be created in each."""
        self.create_directories()
        for directory in (self.root, *self._directories):
            tempfile.TemporaryFile(dir=directory, buffering=0).close()

    def reset(self) -> None:
        shutil.rmtree(self.root, ignore_errors=True)
        with suppress(OSError):  # The health probes report a full disk, and try again.
            self.probe_directories()
