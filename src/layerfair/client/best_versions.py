"""The recent version with the lowest loss on a member's own rows, kept in its state directory.

A version is deleted once a later one is at least as good. The kept files therefore have increasing
losses, the oldest is the best, and its successor is on disk when it leaves the window.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field
from os import PathLike
from pathlib import Path
from typing import Any

from numpy.typing import NDArray

from layerfair._support.files import stage_file
from layerfair.client.state import get_state_directory, lock_file
from layerfair.errors import ConfigurationError
from layerfair.protocol.kit import load_kit
from layerfair.tensors import Weights
from layerfair.tensors.model_file import map_weights, write_model

_FORMAT_VERSION = "2"
_LOCK_NAME = "best.lock"


@dataclass(frozen=True)
class BestVersion:
    """`weights` are those that gave `loss`, local tensors included."""

    version: int
    loss: float
    weights: Weights = field(repr=False)


@dataclass(frozen=True)
class _KeptFile:
    path: Path
    version: int
    loss: float
    shapes: dict[str, tuple[int, ...]]


def keep_version(
    state_directory: Path,
    version: int,
    loss: float,
    weights: Mapping[str, NDArray[Any]],
    window_size: int,
) -> None:
    """Save a version, and delete those that cannot be the best of `window_size` versions."""
    shapes = {name: array.shape for name, array in weights.items()}
    metadata = {"format_version": _FORMAT_VERSION, "version": str(version), "loss": repr(loss)}
    with lock_file(state_directory / _LOCK_NAME):
        # One staging name for all versions, so that interrupted writes do not accumulate.
        staged_path = state_directory / "best.staged"
        with stage_file(staged_path) as temporary_path:
            write_model(weights, temporary_path, metadata)
        staged_path.replace(state_directory / f"best-{version}.safetensors")
        for kept in _list_kept_files(state_directory):
            is_candidate = kept.version > version - window_size and kept.shapes == shapes
            if kept.version != version and not (is_candidate and kept.loss < loss):
                kept.path.unlink()


def load_best_version(
    kit_directory: str | PathLike[str], state_directory: str | PathLike[str] | None = None
) -> BestVersion:
    """Return the best version that a member loop with `keep_best_of` kept. Contacts no server."""
    directory = find_state_directory(kit_directory, state_directory)
    with lock_file(directory / _LOCK_NAME):
        if not (kept_files := _list_kept_files(directory)):
            raise ConfigurationError(
                f"{directory} holds no evaluated version; run the member loop with keep_best_of "
                "and this state_directory"
            )
        best = min(kept_files, key=lambda kept: kept.loss)
        weights = {name: array.copy() for name, array in map_weights(best.path)[0].items()}
    return BestVersion(best.version, best.loss, weights)


def find_state_directory(
    kit_directory: str | PathLike[str], state_directory: str | PathLike[str] | None
) -> Path:
    """Return the directory in which a Client with these arguments keeps its state."""
    parent_directory = None if state_directory is None else Path(state_directory)
    return get_state_directory(load_kit(kit_directory), parent_directory)


def _list_kept_files(directory: Path) -> list[_KeptFile]:
    return [_read_kept_file(path) for path in directory.glob("best-*.safetensors")]


def _read_kept_file(path: Path) -> _KeptFile:
    try:
        header = map_weights(path)[1]
        metadata = header.metadata
        if (format_version := metadata["format_version"]) != _FORMAT_VERSION:
            raise ValueError(f"format_version is {format_version}, expected {_FORMAT_VERSION}")
        shapes = {name: location.shape for name, location in header.locations.items()}
        return _KeptFile(path, int(metadata["version"]), float(metadata["loss"]), shapes)
    except (OSError, ValueError, KeyError) as error:
        raise ConfigurationError(
            f"cannot read the kept version {path}: {error}; delete the file"
        ) from error
