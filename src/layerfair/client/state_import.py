"""Carry a member's state between the kit and the user's state directory.

The kit's permissions decide which of the two is used, and they can change at any time. The source
is never written, and may still be in use, as by a training process beside a read-only deployment.
"""

import errno
import hashlib
import logging
import re
import shutil
from contextlib import suppress
from pathlib import Path

from layerfair._support.files import delete_file, inherit_owner, stage_file
from layerfair.client.staged_tensors import LOCAL_FILE_NAME, STAGED_FILE_NAME
from layerfair.client.state import (
    PRIVACY_FILE_NAME,
    PRIVATE_COUNT_KEY,
    StateFile,
    get_state_directory,
    lock_state,
    select_default_directory,
)
from layerfair.errors import ConfigurationError
from layerfair.protocol.kit import Kit
from layerfair.protocol.models import DEFAULT_MODEL, check_model_name

logger = logging.getLogger("layerfair.client")

BEST_LOCK_NAME = "best.lock"
CANDIDATE_LOCK_NAME = "local-candidate.lock"
VERSION_LOCK_NAME = "evaluated.lock"
# The files that a member loop deletes, by the prefix of their names.
_LOCK_NAME_BY_PREFIX = {
    "best-": BEST_LOCK_NAME,
    "evaluated-": VERSION_LOCK_NAME,
    "discarded-": VERSION_LOCK_NAME,
    "local-candidate-": CANDIDATE_LOCK_NAME,
    "local-winner-": CANDIDATE_LOCK_NAME,
    "update.safetensors": VERSION_LOCK_NAME,  # It has no lock of its own.
}
# Holds the modification time and digest of each file of the other directory, at its last import.
_RECORD_FILE_NAME = "imported.json"
_MARK_KEY_BY_FILE_NAME = {
    "client.json": "version",
    "release.json": "release",
    PRIVACY_FILE_NAME: PRIVATE_COUNT_KEY,
}
_TEMPORARY_SUFFIXES = (".lock", ".partial", ".staged")
_LOCK_TIMEOUT_SECONDS = 300.0
_ACCESS_ERRORS = (errno.EACCES, errno.EPERM, errno.EROFS)


def prepare_state_directory(
    kit: Kit, parent_directory: Path | None, model_name: str = DEFAULT_MODEL
) -> Path:
    """Like `get_state_directory`, but first import what changed in the other default directory."""
    check_model_name(model_name)
    if parent_directory is not None or kit.member_id is None:
        return get_state_directory(kit, parent_directory, model_name)
    directory, source = select_default_directory(kit, model_name)
    try:
        if source:
            _import_changed_files(source, directory)
    except (OSError, ConfigurationError) as error:
        message = f"cannot import the state in {source} into {directory}: {error}"
        cause = error.__cause__ or error
        if isinstance(cause, OSError) and cause.errno not in _ACCESS_ERRORS:
            raise ConfigurationError(message) from error
        logger.warning("%s", message)
    return directory


def _import_changed_files(source: Path, destination: Path) -> None:
    record_file = StateFile(destination, _RECORD_FILE_NAME)
    # The source's own record prevents a file that was deleted here from returning.
    records = [record_file.read(), StateFile(source, _RECORD_FILE_NAME).load()]
    version_difference = _get_loop_version(source) - _get_loop_version(destination)
    paths = sorted(source.iterdir())  # Staged tensors precede the update that commits them.
    for path in paths:
        is_temporary = path.name.startswith((".", "held-")) or path.suffix in _TEMPORARY_SUFFIXES
        if is_temporary or path.name == _RECORD_FILE_NAME or not path.is_file():
            continue
        modified_at = _get_modification_time(path)
        if any(record.get(path.name) == modified_at for record in records):
            continue
        with record_file.edit(_LOCK_TIMEOUT_SECONDS) as record:
            if record.get(path.name) != modified_at:
                with suppress(FileNotFoundError):  # A running loop has sent its update.
                    # A copy of the kit has new modification times.
                    key, digest = f"{path.name}:sha256", _compute_digest(path)
                    if digest not in (record.get(key), records[1].get(key)):
                        _import_file(path, destination, version_difference)
                    record[key] = digest
                record[path.name] = modified_at
    if version_difference >= 0:
        _delete_expired_copies(record_file, records[0].keys() - {path.name for path in paths})
        first_kept_version = min(_list_versions(source, "best"), default=0)
        for version in _list_versions(destination, "best"):
            if version < first_kept_version:
                with lock_state(destination / BEST_LOCK_NAME, _LOCK_TIMEOUT_SECONDS):
                    delete_file(destination / f"best-{version}.safetensors")


def _delete_expired_copies(record_file: StateFile, absent_names: set[str]) -> None:
    """Delete the unchanged copies of files that the source's loop has since deleted."""
    lock_names = {
        name: lock_name
        for name in absent_names
        for prefix, lock_name in _LOCK_NAME_BY_PREFIX.items()
        if name.startswith(prefix) and name.endswith(".safetensors")
    }
    if not lock_names:
        return
    with record_file.edit(_LOCK_TIMEOUT_SECONDS) as record:
        for name, lock_name in lock_names.items():
            path, digest = record_file.path.with_name(name), record.pop(f"{name}:sha256", None)
            record.pop(name, None)
            with (
                lock_state(path.with_name(lock_name), _LOCK_TIMEOUT_SECONDS),
                suppress(FileNotFoundError),
            ):
                if _compute_digest(path) == digest:
                    delete_file(path)


def _compute_digest(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def _list_versions(directory: Path, prefix_pattern: str) -> list[int]:
    matches = (re.match(rf"(?:{prefix_pattern})-(\d+)", path.name) for path in directory.glob("*"))
    return [int(match[1]) for match in matches if match]


def _get_loop_version(directory: Path) -> int:
    """Return the latest version of which a member loop saved tensors in `directory`, or -1."""
    return max(_list_versions(directory, "best|evaluated"), default=-1)


def _import_file(path: Path, destination: Path, version_difference: int) -> None:
    """Keep the higher mark and every revocation, and of any other file the later one.

    `version_difference` is the source's loop version minus the destination's. Modification times
    decide only if it is 0.
    """
    if key := _MARK_KEY_BY_FILE_NAME.get(path.name):
        source_state = StateFile(path.parent, path.name).load()
        with StateFile(destination, path.name).edit(_LOCK_TIMEOUT_SECONDS) as state:
            serials = {*state.get("revoked_serials", ()), *source_state.get("revoked_serials", ())}
            if source_state.get(key, -1) > state.get(key, -1):
                state.update(source_state)
            if serials:
                state["revoked_serials"] = sorted(serials)
        return
    replaced_names = {path.name, LOCAL_FILE_NAME if path.name == STAGED_FILE_NAME else path.name}
    replaced_at = max(_get_modification_time(destination / name) for name in replaced_names)
    if (version_difference, _get_modification_time(path)) > (0, replaced_at):
        if path.name == LOCAL_FILE_NAME and not path.with_name(STAGED_FILE_NAME).exists():
            delete_file(destination / STAGED_FILE_NAME)  # Its commit would replace this file.
        with stage_file(destination / path.name) as temporary_path:
            shutil.copy2(path, temporary_path)
            temporary_path.chmod(0o600)  # The source may be read-only through its mode.
            inherit_owner(temporary_path)


def _get_modification_time(path: Path) -> int:
    try:
        return path.stat().st_mtime_ns
    except FileNotFoundError:
        return -1
