"""The recent version with the lowest loss on a member's own rows, kept in its state directory.

Every version of the window is kept, because a rollback can discard any later and better one.
"""

import logging
import os
import re
from collections.abc import Mapping
from contextlib import nullcontext
from dataclasses import dataclass, field
from os import PathLike
from pathlib import Path
from typing import Any

from numpy.typing import NDArray

from layerfair.client.saved_weights import read_saved_weights, save_weights
from layerfair.client.state import lock_state
from layerfair.client.state_import import BEST_LOCK_NAME, prepare_state_directory
from layerfair.client.transport import Transport
from layerfair.errors import ConfigurationError, LayerfairError
from layerfair.protocol.kit import load_kit
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.tensors import Weights

logger = logging.getLogger("layerfair.client")

_FORMAT_VERSION = "2"
_STATUS_TIMEOUT_SECONDS = 5.0
_FILE_NAME = re.compile(r"best-(\d+)(\.discarded)?\.safetensors")


@dataclass(frozen=True)
class BestVersion:
    """`weights` are those that gave `loss`, local tensors included."""

    version: int
    loss: float
    weights: Weights = field(repr=False)


def keep_version(
    state_directory: Path,
    version: int,
    loss: float,
    weights: Mapping[str, NDArray[Any]],
    window_size: int,
) -> None:
    """Save a version, and delete those before the latest `window_size` versions."""
    with lock_state(state_directory / BEST_LOCK_NAME):
        path = state_directory / f"best-{version}.safetensors"
        save_weights(path, weights, _FORMAT_VERSION, {"version": str(version), "loss": repr(loss)})
        for kept_version, kept_path in _list_kept_files(state_directory):
            if kept_version <= version - window_size:
                kept_path.unlink()


def _has_complete_lineage(status: Mapping[str, Any] | None) -> bool:
    """A pending replacement's `replacement_version` hides the previous replacement."""
    return bool(status and (status.get("replacement_version") or 0) <= status["published_version"])


def _is_discarded(version: int, status: Mapping[str, Any]) -> bool:
    ranges = list(status.get("discarded_versions", ()))
    if rollback := status.get("pending_rollback"):
        ranges.append((rollback["version"] + 1, rollback["new_version"] - 1))
    if (first_version := status.get("replacement_version") or 0) <= status["published_version"]:
        ranges.append((0, first_version - 1))
    ranges.append((0, (status.get("published_replacement_version") or 0) - 1))
    return any(first <= version <= last for first, last in ranges)


def delete_discarded_versions(state_directory: Path, status: Mapping[str, Any]) -> None:
    """Exclude the kept versions that a restore, a rollback or a replacement has discarded.

    Their files are renamed until they leave the window, because a rollback can recover them.
    """
    with lock_state(state_directory / BEST_LOCK_NAME):
        for version, path in _list_kept_files(state_directory, _has_complete_lineage(status)):
            marker = ".discarded" if _is_discarded(version, status) else ""
            if path.name != (name := f"best-{version}{marker}.safetensors"):
                path.replace(path.with_name(name))


def load_best_version(
    kit_directory: str | PathLike[str],
    state_directory: str | PathLike[str] | None = None,
    model_name: str = DEFAULT_MODEL,
) -> BestVersion:
    """Return the best version that a member loop with `keep_best_of` kept, and is not discarded.

    If no server answers within 5 s, only the rollbacks that this member already knows count.
    """
    with Transport(
        kit_directory, state_directory=state_directory, model_name=model_name
    ) as transport:
        directory, status = transport.state_directory, None
        try:
            status = transport.get_status(_STATUS_TIMEOUT_SECONDS)
        except LayerfairError as error:
            logger.warning("cannot check whether a kept version has been discarded: %s", error)
    if status and os.access(directory, os.W_OK):
        delete_discarded_versions(directory, status)
    return read_best_version(directory, status)


def read_best_version(
    state_directory: Path, status: Mapping[str, Any] | None = None
) -> BestVersion:
    """Return the version with the lowest loss, and of equal ones the latest."""
    is_writable = os.access(state_directory, os.W_OK)
    with lock_state(state_directory / BEST_LOCK_NAME) if is_writable else nullcontext():
        paths = dict(_list_kept_files(state_directory, _has_complete_lineage(status)))
        losses = {
            version: float(read_saved_weights(path, _FORMAT_VERSION)[1]["loss"])
            for version, path in sorted(paths.items(), reverse=True)
            if not (status and _is_discarded(version, status))
        }
        if not losses:
            raise ConfigurationError(
                f"{state_directory} holds no evaluated version, or a rollback discarded them; run "
                "the member loop with keep_best_of and this state_directory, or load the release"
            )
        best = min(losses, key=losses.__getitem__)
        weights = read_saved_weights(paths[best], _FORMAT_VERSION)[0]
        return BestVersion(best, losses[best], {n: a.copy() for n, a in weights.items()})


def find_state_directory(
    kit_directory: str | PathLike[str],
    state_directory: str | PathLike[str] | None,
    model_name: str = DEFAULT_MODEL,
) -> Path:
    """Return the directory in which a Client with these arguments keeps its state."""
    parent_directory = None if state_directory is None else Path(state_directory)
    return prepare_state_directory(load_kit(kit_directory), parent_directory, model_name)


def _list_kept_files(state_directory: Path, with_discarded: bool = True) -> list[tuple[int, Path]]:
    """Return the versions and paths. No file is read, so a damaged one stops no member loop."""
    matches = (_FILE_NAME.fullmatch(path.name) for path in state_directory.glob("best-*"))
    return sorted(
        (int(match[1]), state_directory / match[0])
        for match in matches
        if match and (with_discarded or not match[2])
    )
