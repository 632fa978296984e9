"""Record published statistics in the administrator kit, so that a restore undoes no publication.

A second result under the same name, or one that is not compared with the first, could disclose a
member's values by their difference.
"""

import os
from pathlib import Path

from layerfair._support.files import inherit_owner, replace_file
from layerfair._support.serialization import decode_stored_json, encode_json
from layerfair.admin.kit_record import list_record_directories, lock_records, write_to_records
from layerfair.admin.session import AdminSession
from layerfair.client.errors import ApiError
from layerfair.errors import ConfigurationError
from layerfair.protocol.kit import Kit
from layerfair.rounds.statistics import StoredPublication

_DIRECTORY_NAME = "statistics"


def _write_publication(kit_directory: Path, name: str, content: bytes) -> None:
    replace_file(kit_directory / _DIRECTORY_NAME / f"{name}.json", content, inherits_owner=True)
    inherit_owner(kit_directory / _DIRECTORY_NAME)


def save_publication(session: AdminSession, name: str) -> None:
    """Record it in the session's kit, and in the kits that are linked to that."""
    try:
        content = encode_json(session.get(f"/v1/admin/statistics/{name}/publication"))
    except ApiError as error:
        if error.status == 404:  # The servers run 0.5.0.
            return
        raise

    def write_file(directory: Path) -> bool:
        with lock_records(directory):
            _write_publication(directory, name, content)
        return True

    try:
        write_to_records(session.transport.kit, write_file)
    except (OSError, ConfigurationError) as error:
        raise ConfigurationError(
            f"statistics {name!r} are published, but that cannot be recorded: {error}. Take a new "
            "backup, because restoring an earlier one would undo the publication"
        ) from None


def _find_files(kit: Kit) -> dict[str, Path]:
    # Unlike Path.glob, os.path.isdir does not raise if the user's home is not accessible.
    directories = filter(os.path.isdir, reversed(list_record_directories(kit)))
    return {path.stem: path for d in directories for path in d.glob(f"{_DIRECTORY_NAME}/*.json")}


def read_publications(kit: Kit) -> list[StoredPublication]:
    paths = _find_files(kit).values()
    return [decode_stored_json(StoredPublication, path.read_bytes(), path) for path in paths]


def copy_publications(kit: Kit, staged_kit_directory: Path) -> None:
    """Give a successor's kit the records, since it may outlive `kit`."""
    for name, path in _find_files(kit).items():
        _write_publication(staged_kit_directory, name, path.read_bytes())
