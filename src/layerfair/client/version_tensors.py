"""The local tensors with which the member evaluated each recent version, before it trained on it.

A release of that version loads with them, and a restore or a rollback reverts to them. The result
of the training on version N is in the next `evaluated` file or, if a restore came between the two,
in `discarded-N`, from which a later rollback can recover it.
"""

import logging
import math
from collections.abc import Callable, Iterable, Mapping
from itertools import accumulate, count
from pathlib import Path
from typing import Any

import numpy as np

from layerfair.client.api import Client
from layerfair.client.download import Model
from layerfair.client.lineage import read_lineage, record_update_round
from layerfair.client.local_model import LocalModel
from layerfair.client.outbox import get_update_id
from layerfair.client.saved_weights import read_saved_weights, save_weights
from layerfair.client.staged_tensors import commit_staged_tensors
from layerfair.client.state import StateFile, lock_state
from layerfair.client.state_import import VERSION_LOCK_NAME
from layerfair.client.update_builder import Arrays
from layerfair.errors import ConfigurationError
from layerfair.tensors import Weights

logger = logging.getLogger("layerfair.client")

_FORMAT_VERSION = "1"
# Names the `evaluated` files, so that a deleted one is not taken for a version that was skipped.
_INDEX_FILE_NAME = "saved-versions.json"
_MIN_FILE_COUNT, _MAX_FILE_COUNT, _MAX_TOTAL_BYTES = 3, 500, 1 << 30


def track_local_tensors(
    client: Client, local_model: LocalModel, model: Model, may_substitute: bool
) -> None:
    """Revert the training of discarded rounds, and save the tensors with which `model` is used."""
    if not (current := local_model.get_local_weights()):
        return
    directory, status = client.transport.state_directory, client.get_status()
    record_applied_updates(client, model.version, status)
    initial = local_model.get_initial_local_weights()
    saved = find_undiscarded_tensors(
        directory, model.version, status, initial_weights=initial, may_substitute=may_substitute
    )
    if saved and (earlier := local_model.select_loadable_weights(saved)):
        path = _save_discarded_tensors(directory, current)
        if not _has_same_values(earlier, current):
            logger.warning(
                "version %d discards the rounds in which the local tensors were last trained, so "
                "they return to their values in the restored version; the later ones are in %s",
                model.version,
                path,
            )
            local_model.stage_local_weights(earlier)
            commit_staged_tensors(directory)
    _save_version_tensors(directory, model, local_model.get_local_weights(), status)


def record_applied_updates(
    client: Client,
    version: int,
    status: Mapping[str, Any],
    get_timeout: Callable[[], float | None] = lambda: None,
) -> None:
    """Record the rounds of the updates that seem discarded. A backup's restore renumbers them."""
    directory = client.transport.state_directory
    lineage = read_lineage(directory, version, status)
    for path in reversed(_list_expected_paths(directory)):
        if lineage.includes_trained_state(base_version := _get_version(path)):
            return
        if not lineage.is_update_discarded(base_version):
            continue
        # A member that is revoked and added again replaces its rejected update under the next ID.
        update_ids = (get_update_id(base_version, path.stem.split("-")[2], n) for n in count(1))
        receipts = (client.get_receipt(update_id, get_timeout()) for update_id in update_ids)
        receipt = next(r for r in receipts if not r or r.state != "rejected")
        if receipt and receipt.round_number <= version:
            number, restores = receipt.round_number, dict(status.get("restores", ()))
            # Only a backup's uncommitted round both restores a version and applies updates.
            while number in restores:
                number = restores[number]
            record_update_round(directory, base_version, number, get_timeout() or math.inf)


def _save_discarded_tensors(directory: Path, local_weights: Arrays) -> Path:
    with lock_state(directory / VERSION_LOCK_NAME):
        path = (
            directory / f"discarded-{_get_version(_list_expected_paths(directory)[-1])}.safetensors"
        )
        if not path.exists():  # After an interrupted revert, `local_weights` are the earlier ones.
            save_weights(path, local_weights, _FORMAT_VERSION, {})
        _delete_oldest_files(_list_paths(directory, "discarded"), None)
    return path


def _save_version_tensors(
    directory: Path, model: Model, local_weights: Arrays, status: Mapping[str, Any]
) -> None:
    """Save those of the first evaluation, which is the one that counts, and delete the oldest."""
    release = (status.get("releases") or {}).get("current") or {}
    with lock_state(directory / VERSION_LOCK_NAME):
        path = directory / f"evaluated-{model.version}-{model.digest}.safetensors"
        if path not in _list_expected_paths(directory):
            save_weights(path, local_weights, _FORMAT_VERSION, {})
        expected_paths = _list_expected_paths(directory)
        expired_paths = _delete_oldest_files(_list_paths(directory), release.get("version"))
        names = [item.name for item in expected_paths if item not in expired_paths]
        with StateFile(directory, _INDEX_FILE_NAME).edit() as state:
            state["names"] = names[-_MAX_FILE_COUNT:]


def _count_kept_files(sizes: list[int]) -> int:
    """Return how many files fit the limits. `sizes` starts with the newest."""
    fitting_count = sum(total <= _MAX_TOTAL_BYTES for total in accumulate(sizes))
    return max(_MIN_FILE_COUNT, min(_MAX_FILE_COUNT, fitting_count))


def _delete_oldest_files(paths: list[Path], released_version: int | None) -> list[Path]:
    oldest = paths[: -_count_kept_files([path.stat().st_size for path in reversed(paths)])]
    deleted = [path for path in oldest if _get_version(path) != released_version]
    for path in deleted:
        path.unlink()
    return deleted


def _find_first_unexpired_version(paths: list[Path]) -> int:
    """Return the version from which every file is kept. None has expired while another fits."""
    sizes = [path.stat().st_size for path in reversed(paths)]
    kept_count = _count_kept_files([*sizes, *sizes[-1:]])
    return _get_version(paths[-kept_count]) if kept_count <= len(paths) else 0


def find_version_tensors(
    directory: Path, version: int, digest: str, timeout: float = math.inf
) -> Weights | None:
    """Return those of `version`. A restored version has the digest of an earlier one."""
    with lock_state(directory / VERSION_LOCK_NAME, timeout):
        paths = [path for path in _list_paths(directory) if path.stem.endswith(digest)]
        return _read_first(sorted(paths, key=lambda path: abs(_get_version(path) - version)))


def find_undiscarded_tensors(
    directory: Path,
    version: int,
    status: Mapping[str, Any],
    timeout: float = math.inf,
    *,
    initial_weights: Arrays | None = None,
    may_substitute: bool = False,
) -> Weights | None:
    """Return the tensors that `version`'s ancestors trained, or None if those are the latest.

    Without such a training, they are the member's first ones, overridden by `initial_weights`.
    Raises ConfigurationError if their file is missing or damaged, unless `may_substitute`.
    """
    with lock_state(directory / VERSION_LOCK_NAME, timeout):
        evaluated = {_get_version(path): path for path in _list_expected_paths(directory)}
        if (last_version := max(evaluated, default=version)) >= version:
            return None
        discarded = {_get_version(path): path for path in _list_paths(directory, "discarded")}
        lineage = read_lineage(directory, version, status)
        if last_version not in discarded and lineage.includes_trained_state(last_version):
            return None
        versions = sorted(evaluated.keys() | discarded.keys(), reverse=True)
        ancestors = list(filter(lineage.includes_evaluated_state, versions))

        def list_exact_paths(ancestor: int) -> list[Path | None]:
            if not lineage.includes_trained_state(ancestor):
                return [evaluated.get(ancestor)]
            later = min((other for other in evaluated if other > ancestor), default=version)
            is_kept = read_lineage(directory, later, status).includes_trained_state(ancestor)
            return [discarded.get(ancestor), evaluated.get(later) if is_kept else None]

        paths = list(evaluated.values())
        expired = range(
            max(ancestors, default=-1) + 1, _find_first_unexpired_version(_list_paths(directory))
        )
        if not any(max(r.start, expired.start) < min(r.stop, expired.stop) for r in lineage.ranges):
            exact = _read_first(list_exact_paths(ancestors[0]) if ancestors else paths[:1])
            if exact:
                return exact if ancestors else {**exact, **(initial_weights or {})}
        if not may_substitute:
            raise ConfigurationError(
                f"version {version} discards the rounds that last trained the local tensors, and "
                f"their earlier values in {directory} have expired, were deleted or are damaged. "
                "Restore that directory from a backup made before those rounds, or run the member "
                "loop with substitute_local_tensors=True, which uses the nearest saved values"
            )
        logger.warning("version %d gets the nearest local tensors that are still saved", version)
        earlier = [path for a in ancestors for path in (*list_exact_paths(a), evaluated.get(a))]
        # Without a file of an ancestor, the oldest one has the least discarded training.
        return _read_first([*earlier, *paths])


def _has_same_values(first: Arrays, second: Arrays) -> bool:
    return all(np.array_equal(array, second[name]) for name, array in first.items())


def _read_first(paths: Iterable[Path | None]) -> Weights | None:
    for path in filter(None, paths):
        try:
            return {n: a.copy() for n, a in read_saved_weights(path, _FORMAT_VERSION)[0].items()}
        except ConfigurationError as error:
            logger.warning("skipping earlier local tensors: %s", error)
    return None


def _get_version(path: Path) -> int:
    return int(path.stem.split("-")[1])


def _list_expected_paths(directory: Path) -> list[Path]:
    """Return the paths of the `evaluated` files that have not expired, even if they are missing."""
    names = StateFile(directory, _INDEX_FILE_NAME).read().get("names", ())
    return sorted({*_list_paths(directory), *map(directory.joinpath, names)}, key=_get_version)


def _list_paths(directory: Path, kind: str = "evaluated") -> list[Path]:
    return sorted(directory.glob(f"{kind}-*.safetensors"), key=_get_version)
