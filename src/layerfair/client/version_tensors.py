"""The local tensors with which the member evaluated each recent version, before it trained on it.

A release of that version loads with them, and a restore or a rollback reverts to them.
"""

import logging
import math
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np

from layerfair.client.api import Client
from layerfair.client.download import Model
from layerfair.client.local_model import LocalModel
from layerfair.client.saved_weights import read_saved_weights, save_weights
from layerfair.client.staged_tensors import commit_staged_tensors
from layerfair.client.state import lock_state
from layerfair.client.update_builder import Arrays
from layerfair.errors import ConfigurationError
from layerfair.tensors import Weights

logger = logging.getLogger("layerfair.client")

_FORMAT_VERSION = "1"
_LOCK_NAME = "evaluated.lock"
_DISCARDED_FILE_NAME = "discarded.safetensors"
_MIN_FILE_COUNT, _MAX_FILE_COUNT, _MAX_TOTAL_BYTES = 3, 500, 1 << 30


def track_local_tensors(client: Client, local_model: LocalModel, model: Model) -> None:
    """Revert the training of discarded rounds, and save the tensors with which `model` is used."""
    if not (current := local_model.get_local_weights()):
        return
    directory, status = client.transport.state_directory, client.get_status()
    earlier = find_undiscarded_tensors(directory, model.version, model.digest, status)
    if earlier and has_same_layout(earlier, current) and not _has_same_values(earlier, current):
        with lock_state(directory / _LOCK_NAME):
            save_weights(path := directory / _DISCARDED_FILE_NAME, current, _FORMAT_VERSION, {})
        logger.warning(
            "version %d discards the rounds in which the local tensors were last trained, so they "
            "return to their earlier values; the later ones are in %s",
            model.version,
            path,
        )
        local_model.stage_local_weights(earlier)
        commit_staged_tensors(directory)
    _save_version_tensors(directory, model, local_model.get_local_weights(), status)


def _save_version_tensors(
    directory: Path, model: Model, local_weights: Arrays, status: Mapping[str, Any]
) -> None:
    """Save those of the first evaluation, which is the one that counts, and delete the oldest."""
    release = (status.get("releases") or {}).get("current") or {}
    with lock_state(directory / _LOCK_NAME):
        path = directory / f"evaluated-{model.version}-{model.digest}.safetensors"
        if not path.exists():
            save_weights(path, local_weights, _FORMAT_VERSION, {})
        total_bytes = 0
        for index, path in enumerate(reversed(_list_paths(directory))):
            total_bytes += path.stat().st_size
            is_excess = index >= _MAX_FILE_COUNT or total_bytes > _MAX_TOTAL_BYTES
            is_released = _get_version(path) == release.get("version")
            if is_excess and index >= _MIN_FILE_COUNT and not is_released:
                path.unlink()


def find_version_tensors(
    directory: Path, version: int, digest: str, timeout: float = math.inf
) -> Weights | None:
    """Return those of `version`. A restored version has the digest of an earlier one."""
    with lock_state(directory / _LOCK_NAME, timeout):
        paths = [path for path in _list_paths(directory) if path.stem.endswith(digest)]
        return _read_first(sorted(paths, key=lambda path: abs(_get_version(path) - version)))


def find_undiscarded_tensors(
    directory: Path, version: int, digest: str, status: Mapping[str, Any], timeout: float = math.inf
) -> Weights | None:
    """If the latest training was in a round that `version` discards, return the tensors before."""
    with lock_state(directory / _LOCK_NAME, timeout):
        paths = _list_paths(directory)
        for first, last in status.get("discarded_versions", ()) if paths else ():
            # The first discarded round trained the version before `first`.
            if first - 1 <= _get_version(paths[-1]) <= last < version:
                paths = [path for path in paths if _get_version(path) >= first - 1]
                # A rollback to a version that was itself discarded shows only in the digest.
                return _read_first(sorted(paths, key=lambda path: not path.stem.endswith(digest)))
    return None


def has_same_layout(first: Arrays, second: Arrays) -> bool:
    return {n: a.shape for n, a in first.items()} == {n: a.shape for n, a in second.items()}


def _has_same_values(first: Arrays, second: Arrays) -> bool:
    return all(np.array_equal(array, second[name]) for name, array in first.items())


def _read_first(paths: list[Path]) -> Weights | None:
    for path in paths:
        try:
            return {n: a.copy() for n, a in read_saved_weights(path, _FORMAT_VERSION)[0].items()}
        except ConfigurationError as error:
            logger.warning("skipping earlier local tensors: %s", error)
    return None


def _get_version(path: Path) -> int:
    return int(path.name.split("-")[1])


def _list_paths(directory: Path) -> list[Path]:
    return sorted(directory.glob("evaluated-*-*.safetensors"), key=_get_version)
