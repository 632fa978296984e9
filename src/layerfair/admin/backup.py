"""Copy a running deployment's state into a backup directory, and verify such a directory."""

import shutil
import uuid
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from layerfair._support.files import create_directory, sync_path
from layerfair._support.serialization import decode_json
from layerfair.admin.downloads import download_file
from layerfair.admin.session import AdminSession
from layerfair.backup.manifest import (
    CHECKSUMS_NAME,
    OBJECTS_NAME,
    Backup,
    Manifest,
    complete_backup,
    compute_file_digest,
    get_object_name,
    open_backup,
)
from layerfair.client.call import Call
from layerfair.errors import ConfigurationError, LayerfairError
from layerfair.storage.layout import ObjectReference

Result = TypeVar("Result")
ProgressCallback = Callable[[int, int], None]
"""Takes the processed and the total byte count."""

_INCOMPLETE_NAME = "INCOMPLETE"
_THREAD_COUNT = 4  # Below the default of member_concurrency, which also limits the administrator.
_SNAPSHOT_TIMEOUT_SECONDS = 120.0
_RELEASE_TIMEOUT_SECONDS = 10.0


def _map_objects(
    process: Callable[[ObjectReference], Result],
    references: Iterable[ObjectReference],
    on_progress: ProgressCallback,
) -> Iterator[tuple[str, Result]]:
    references = list(references)
    processed_bytes, total_bytes = 0, sum(reference.size for reference in references)
    with ThreadPoolExecutor(_THREAD_COUNT) as executor:
        for reference, result in zip(references, executor.map(process, references), strict=True):
            processed_bytes += reference.size
            on_progress(processed_bytes, total_bytes)
            yield get_object_name(reference), result


def _prepare_directory(directory: Path) -> None:
    if (directory / CHECKSUMS_NAME).exists():
        raise ConfigurationError(f"{directory} already holds a backup; choose another directory")
    create_directory(directory)
    if any(directory.iterdir()) and not (directory / _INCOMPLETE_NAME).exists():
        raise ConfigurationError(f"{directory} is not empty; choose another directory")
    (directory / _INCOMPLETE_NAME).touch()
    create_directory(directory / OBJECTS_NAME)


def _reserve_space(directory: Path, manifest: Manifest) -> None:
    """Delete what an interrupted attempt copied and this one does not need."""
    sizes = {
        directory / get_object_name(reference): reference.size for reference in manifest.objects
    }
    for path in set((directory / OBJECTS_NAME).iterdir()) - sizes.keys():
        path.unlink()
    required_bytes = sum(size for path, size in sizes.items() if not path.exists())
    if (free_bytes := shutil.disk_usage(directory).free) < required_bytes:
        raise ConfigurationError(
            f"the backup needs {required_bytes} more bytes, and {directory} has {free_bytes} free"
        )


def create_backup(
    session: AdminSession, directory: Path, on_progress: ProgressCallback
) -> Manifest:
    """Copy a snapshot and its objects into the backup directory.

    Objects are immutable, so those that an interrupted attempt has copied are reused.
    """
    _prepare_directory(directory)
    target = f"/v1/admin/backups/{uuid.uuid4().hex}"

    def take_snapshot(call: Call) -> bytes:
        with call.open_response("PUT", target, stall_timeout=_SNAPSHOT_TIMEOUT_SECONDS) as reply:
            return reply.read_body()

    def copy_object(reference: ObjectReference) -> str:
        path = directory / get_object_name(reference)
        if path.exists():
            return compute_file_digest(path)
        source, partial_path = f"{target}/objects/{reference.object_id}", path.with_suffix(".part")
        digest = download_file(session, source, reference.size, partial_path)
        partial_path.rename(path)
        return digest

    content = session.transport.execute(f"PUT {target}", take_snapshot, timeout=None)
    try:
        manifest = decode_json(Manifest, content)
        _reserve_space(directory, manifest)
        digests = dict(_map_objects(copy_object, manifest.objects, on_progress))
    finally:
        with suppress(LayerfairError):  # The hold also expires by itself.
            session.transport.request_bytes("DELETE", target, timeout=_RELEASE_TIMEOUT_SECONDS)
    sync_path(directory / OBJECTS_NAME)
    complete_backup(directory, content, digests)
    (directory / _INCOMPLETE_NAME).unlink()
    return manifest


def verify_backup(directory: Path, on_progress: ProgressCallback) -> Backup:
    backup = open_backup(directory)
    list(_map_objects(backup.get_verified_path, backup.manifest.objects, on_progress))
    return backup
