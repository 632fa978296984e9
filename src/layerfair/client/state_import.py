"""Carry a member's state between the kit and the user's state directory.

The kit's permissions decide which of the two is used, and they can change at any time. The source
is never written, and may still be in use, as by a training process beside a read-only deployment.
"""

import errno
import logging
import shutil
from contextlib import suppress
from pathlib import Path

from layerfair._support.files import inherit_owner, stage_file
from layerfair.client.staged_tensors import LOCAL_FILE_NAME, STAGED_FILE_NAME
from layerfair.client.state import StateFile, get_state_directory, select_default_directory
from layerfair.errors import ConfigurationError
from layerfair.protocol.kit import Kit

logger = logging.getLogger("layerfair.client")

# Holds the modification time of each file of the other directory, when it was last imported.
_RECORD_FILE_NAME = "imported.json"
_MARK_KEY_BY_FILE_NAME = {"client.json": "version", "release.json": "release"}
_LOCK_TIMEOUT_SECONDS = 300.0
_ACCESS_ERRORS = (errno.EACCES, errno.EPERM, errno.EROFS)


def prepare_state_directory(kit: Kit, parent_directory: Path | None) -> Path:
    """Like `get_state_directory`, but first import what changed in the other default directory."""
    if parent_directory is not None or kit.member_id is None:
        return get_state_directory(kit, parent_directory)
    directory, source = select_default_directory(kit)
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
    for path in sorted(source.iterdir()):  # Staged tensors precede the update that commits them.
        is_temporary = path.name.startswith((".", "held-")) or path.suffix in (".lock", ".staged")
        if is_temporary or path.name == _RECORD_FILE_NAME or not path.is_file():
            continue
        modified_at = _get_modification_time(path)
        if any(record.get(path.name) == modified_at for record in records):
            continue
        with record_file.edit(_LOCK_TIMEOUT_SECONDS) as record:
            if record.get(path.name) != modified_at:
                with suppress(FileNotFoundError):  # A running loop has sent its update.
                    _import_file(path, destination)
                record[path.name] = modified_at


def _import_file(path: Path, destination: Path) -> None:
    """Keep the higher mark and every revocation, and of any other file the later one."""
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
    if _get_modification_time(path) > replaced_at:
        with stage_file(destination / path.name) as temporary_path:
            shutil.copy2(path, temporary_path)
            temporary_path.chmod(0o600)  # The source may be read-only through its mode.
            inherit_owner(temporary_path)


def _get_modification_time(path: Path) -> int:
    try:
        return path.stat().st_mtime_ns
    except FileNotFoundError:
        return -1
