"""The recent version with the lowest loss on a member's own rows, kept in its state directory.

A version is deleted once a later one is at least as good. The kept files therefore have increasing
losses, the oldest is the best, and its successor is on disk when it leaves the window.
"""

import logging
from collections.abc import Mapping
from dataclasses import dataclass, field
from os import PathLike
from pathlib import Path
from typing import Any, NamedTuple

from numpy.typing import NDArray

from layerfair.client.saved_weights import read_saved_weights, save_weights
from layerfair.client.state import get_state_directory, lock_file
from layerfair.client.transport import Transport
from layerfair.errors import ConfigurationError, LayerfairError
from layerfair.protocol.kit import load_kit
from layerfair.tensors import Weights

logger = logging.getLogger("layerfair.client")

_FORMAT_VERSION = "2"
_LOCK_NAME = "best.lock"
_STATUS_TIMEOUT_SECONDS = 5.0


@dataclass(frozen=True)
class BestVersion:
    """`weights` are those that gave `loss`, local tensors included."""

    version: int
    loss: float
    weights: Weights = field(repr=False)


class _KeptFile(NamedTuple):
    loss: float
    version: int
    path: Path


def keep_version(
    state_directory: Path,
    version: int,
    loss: float,
    weights: Mapping[str, NDArray[Any]],
    window_size: int,
) -> None:
    """Save a version, and delete those that cannot be the best of `window_size` versions."""
    with lock_file(state_directory / _LOCK_NAME):
        path = state_directory / f"best-{version}.safetensors"
        save_weights(path, weights, _FORMAT_VERSION, {"version": str(version), "loss": repr(loss)})
        for kept in _list_kept_files(state_directory):
            is_eligible = kept.version > version - window_size and kept.loss < loss
            if kept.version != version and not is_eligible:
                kept.path.unlink()


def delete_discarded_versions(state_directory: Path, status: Mapping[str, Any]) -> None:
    """Delete the kept versions that a restore, a rollback or a replacement has discarded."""
    ranges = list(status.get("discarded_versions", ()))
    if rollback := status.get("pending_rollback"):
        ranges.append((rollback["version"] + 1, rollback["new_version"] - 1))
    if (first_version := status.get("replacement_version") or 0) <= status["published_version"]:
        ranges.append((0, first_version - 1))
    with lock_file(state_directory / _LOCK_NAME):
        for kept in _list_kept_files(state_directory):
            if any(first <= kept.version <= last for first, last in ranges):
                kept.path.unlink()


def load_best_version(
    kit_directory: str | PathLike[str], state_directory: str | PathLike[str] | None = None
) -> BestVersion:
    """Return the best version that a member loop with `keep_best_of` kept, and is not discarded.

    If no server answers within 5 s, only the rollbacks that this member already knows count.
    """
    with Transport(kit_directory, state_directory=state_directory) as transport:
        directory = transport.state_directory
        try:
            status = transport.get_status(_STATUS_TIMEOUT_SECONDS)
        except LayerfairError as error:
            logger.warning("cannot check whether a kept version has been discarded: %s", error)
        else:
            delete_discarded_versions(directory, status)
    return read_best_version(directory)


def read_best_version(state_directory: Path) -> BestVersion:
    with lock_file(state_directory / _LOCK_NAME):
        if not (kept_files := _list_kept_files(state_directory)):
            raise ConfigurationError(
                f"{state_directory} holds no evaluated version, or a rollback discarded them; run "
                "the member loop with keep_best_of and this state_directory, or load the release"
            )
        best = min(kept_files)
        weights = read_saved_weights(best.path, _FORMAT_VERSION)[0]
        return BestVersion(best.version, best.loss, {n: a.copy() for n, a in weights.items()})


def find_state_directory(
    kit_directory: str | PathLike[str], state_directory: str | PathLike[str] | None
) -> Path:
    """Return the directory in which a Client with these arguments keeps its state."""
    parent_directory = None if state_directory is None else Path(state_directory)
    return get_state_directory(load_kit(kit_directory), parent_directory)


def _list_kept_files(directory: Path) -> list[_KeptFile]:
    paths = directory.glob("best-*.safetensors")
    metadata = {path: read_saved_weights(path, _FORMAT_VERSION)[1] for path in paths}
    return [_KeptFile(float(m["loss"]), int(m["version"]), path) for path, m in metadata.items()]
