"""Copy a running deployment's state into a backup directory, and verify such a directory."""

import shutil
import time
import uuid
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, replace
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import TypeVar

from layerfair._support.files import create_directory, sync_path
from layerfair._support.serialization import decode_json
from layerfair.admin.access import save_access_list
from layerfair.admin.session import AdminSession, open_session
from layerfair.backup.encryption import encrypt_bytes, load_recipients, open_encrypted_file
from layerfair.backup.manifest import (
    CHECKSUMS_NAME,
    ENCRYPTED_SUFFIX,
    MANIFEST_NAME,
    OBJECTS_NAME,
    Backup,
    Manifest,
    complete_backup,
    compute_file_digest,
    encode_manifest,
    get_object_name,
    open_backup,
)
from layerfair.backup.seal_order import encode_backup_message
from layerfair.client.call import Call
from layerfair.client.errors import ApiError, AuthenticationError
from layerfair.client.file_download import download_file, stream_download
from layerfair.client.state import lock_file
from layerfair.cluster.locks import LOCK_FILE_NAME
from layerfair.cluster.provisioning import Deployment
from layerfair.deployment_id import read_deployment_id
from layerfair.errors import ConfigurationError, LayerfairError
from layerfair.protocol.kit import write_kit
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.rounds import keys
from layerfair.rounds.records import Published, get_record
from layerfair.storage.layout import ObjectReference
from layerfair.tls.certificates import load_authority
from layerfair.tls.signatures import sign_message

Result = TypeVar("Result")
ProgressCallback = Callable[[int, int], None]
"""Takes the processed and the total byte count."""

_INCOMPLETE_NAME = "INCOMPLETE"  # It lists the digests of the objects that were received.
_THREAD_COUNT = 4  # Below the default of member_concurrency, which also limits the administrator.
_SNAPSHOT_TIMEOUT_SECONDS = 120.0
_RELEASE_TIMEOUT_SECONDS = 10.0
# In seconds. They confirm a loss, and give the coordinator time to rebuild an archive segment.
_LOSS_RETRY_DELAYS = (0, 3, 7)


def map_objects(
    process: Callable[[ObjectReference], Result],
    references: Iterable[ObjectReference],
    on_progress: ProgressCallback,
) -> Iterator[Result]:
    references = list(references)
    processed_bytes, total_bytes = 0, sum(reference.size for reference in references)
    with ThreadPoolExecutor(_THREAD_COUNT) as executor:
        for reference, result in zip(references, executor.map(process, references), strict=True):
            processed_bytes += reference.size
            on_progress(processed_bytes, total_bytes)
            yield result


def _check_directory(directory: Path) -> None:
    names = {path.name for path in directory.iterdir()} - {LOCK_FILE_NAME}
    if CHECKSUMS_NAME in names:
        raise ConfigurationError(f"{directory} already holds a backup; choose another directory")
    if names and _INCOMPLETE_NAME not in names:
        raise ConfigurationError(f"{directory} is not empty; choose another directory")


@contextmanager
def _claim_directory(directory: Path) -> Iterator[None]:
    """Exclude other commands until the block has completed the backup, or failed."""
    create_directory(directory)
    _check_directory(directory)  # Before a lock file is created among other files.
    with ExitStack() as stack:
        try:
            stack.enter_context(lock_file(directory / LOCK_FILE_NAME, blocking=False))
        except BlockingIOError:
            raise ConfigurationError(
                f"another `layerfair backup create` is writing {directory}; "
                "wait for it, end its process or choose another directory"
            ) from None
        _check_directory(directory)
        (directory / _INCOMPLETE_NAME).touch()
        create_directory(directory / OBJECTS_NAME)
        yield
        (directory / _INCOMPLETE_NAME).unlink()
    # Whoever takes a lock from now on finds the complete backup.
    (directory / LOCK_FILE_NAME).unlink(missing_ok=True)


def _reserve_space(directory: Path, manifest: Manifest, suffix: str) -> None:
    """Delete what an interrupted attempt copied and this one does not need."""
    sizes = {directory / (get_object_name(r) + suffix): r.size for r in manifest.objects}
    for path in directory.glob(f"{MANIFEST_NAME}*"):
        path.unlink()
    for path in set((directory / OBJECTS_NAME).iterdir()) - sizes.keys():
        path.unlink()
    required_bytes = sum(size for path, size in sizes.items() if not path.exists())
    if (free_bytes := shutil.disk_usage(directory).free) < required_bytes:
        raise ConfigurationError(
            f"the backup needs {required_bytes} more bytes, and {directory} has {free_bytes} free"
        )


@dataclass(frozen=True)
class CopiedSnapshot:
    manifest: Manifest
    """Without the lost objects."""
    lost_object_ids: list[str]
    """The objects that the deployment itself can no longer read."""


@dataclass(frozen=True)
class SnapshotSource:
    """The snapshots of one backup or move. The servers hold the objects of the latest one."""

    session: AdminSession
    backup_id: str

    @property
    def _target(self) -> str:
        return f"/v1/admin/backups/{self.backup_id}"

    def download_object(
        self, reference: ObjectReference, path: Path, recipients: Sequence[str] = ()
    ) -> str:
        """Return the SHA-256 digest of the file, which is encrypted if there are `recipients`."""
        source = f"{self._target}/objects/{reference.object_id}"
        if not recipients:
            return download_file(self.session.transport, source, reference.size, path)
        with open_encrypted_file(path, recipients) as write:
            stream_download(self.session.transport, source, reference.size, write)
        return compute_file_digest(path)

    def copy_snapshot(
        self,
        select_objects: Callable[[Manifest], Iterable[ObjectReference]],
        copy_object: Callable[[ObjectReference], None],
        on_progress: ProgressCallback,
    ) -> CopiedSnapshot:
        """Take a snapshot, and pass its selected objects to `copy_object`, on several threads."""

        def copy_unless_lost(reference: ObjectReference) -> ObjectReference | None:
            try:
                copy_object(reference)
            except ApiError as error:
                if error.code != "object_lost":
                    raise
                return reference
            return None

        for delay in _LOSS_RETRY_DELAYS:
            time.sleep(delay)
            manifest = self.take_snapshot()
            results = map_objects(copy_unless_lost, select_objects(manifest), on_progress)
            if not (lost := set(filter(None, results))):
                return CopiedSnapshot(manifest, [])
        for name, snapshot in manifest.build_model_snapshots(includes_retired=False).items():
            published = get_record(snapshot, keys.PUBLISHED, Published)
            suffix = "" if name == DEFAULT_MODEL else f" of model {name!r}"
            for reference in lost & {published.model.reference, published.checkpoint}:
                raise LayerfairError(
                    f"version {published.version}{suffix} cannot be copied: object "
                    f"{reference.object_id} is lost or corrupt on more than a minority of servers"
                )
        objects = tuple(reference for reference in manifest.objects if reference not in lost)
        return CopiedSnapshot(replace(manifest, objects=objects), sorted(r.object_id for r in lost))

    def release_hold(self) -> None:
        with suppress(LayerfairError):  # The hold also expires by itself.
            transport = self.session.transport
            transport.request_bytes("DELETE", self._target, timeout=_RELEASE_TIMEOUT_SECONDS)

    def take_snapshot(self) -> Manifest:
        def attempt_snapshot(call: Call) -> Manifest:
            timeout, requested_at = _SNAPSHOT_TIMEOUT_SECONDS, time.time()
            with call.open_response("PUT", self._target, stall_timeout=timeout) as connection:
                manifest = decode_json(Manifest, connection.read_body())
            # Either clock may be ahead, and a restore refuses a backup that is dated in the future.
            return replace(manifest, created_at=min(manifest.created_at, requested_at))

        return self.session.transport.execute(f"PUT {self._target}", attempt_snapshot, timeout=None)


def create_backup(
    session: AdminSession,
    directory: Path,
    on_progress: ProgressCallback,
    recipients: Sequence[str] = (),
) -> CopiedSnapshot:
    """Copy a snapshot and its objects into the backup directory, encrypted to any `recipients`.

    Objects are immutable, so the intact copies of an interrupted attempt are reused.
    """
    recipients = load_recipients(recipients)
    with _claim_directory(directory):
        copied = _write_backup(session, directory, on_progress, recipients)
    # For the restore of an earlier backup. Servers before 0.3 have no list of credentials.
    with suppress(LayerfairError, OSError):
        save_access_list(session)
    return copied


def create_sealed_backup(
    deployment: Deployment,
    directory: Path,
    timeout: float,
    on_progress: ProgressCallback,
    recipients: Sequence[str] = (),
) -> CopiedSnapshot:
    """Back up a permanently sealed deployment, which accepts only its authority's signature."""
    recipients = load_recipients(recipients)
    authority = load_authority(deployment.authority_directory)
    message = encode_backup_message(read_deployment_id(deployment.load_server_configs()[0]))
    urls = [server.url for server in deployment.list_addresses()]
    with TemporaryDirectory() as name, _claim_directory(directory):
        signature = sign_message(authority, message)
        kit = write_kit(Path(name), None, urls, authority.certificate_pem, signature)
        with open_session(kit.directory, timeout) as session:
            session.transport.pool.probe_path = "/healthz"  # A sealed server is never ready.
            try:
                return _write_backup(session, directory, on_progress, recipients)
            except AuthenticationError:
                raise ConfigurationError(
                    f"the servers at {', '.join(urls)} are not sealed; omit --sealed"
                ) from None


def _write_backup(
    session: AdminSession, directory: Path, on_progress: ProgressCallback, recipients: Sequence[str]
) -> CopiedSnapshot:
    suffix = ENCRYPTED_SUFFIX if recipients else ""
    source, digests = SnapshotSource(session, uuid.uuid4().hex), dict[str, str]()
    received_lines = set((directory / _INCOMPLETE_NAME).read_text(errors="replace").splitlines())

    def get_name(reference: ObjectReference) -> str:
        return get_object_name(reference) + suffix

    def format_line(name: str, digest: str) -> str:
        return " ".join([digest, name, *recipients])

    def select_objects(manifest: Manifest) -> list[ObjectReference]:
        _reserve_space(directory, manifest, suffix)
        return [r for r in manifest.objects if get_name(r) not in digests]

    def copy_object(reference: ObjectReference) -> None:
        path = directory / (name := get_name(reference))
        if (
            path.exists()
            and format_line(name, digest := compute_file_digest(path)) in received_lines
        ):
            digests[name] = digest
            return
        partial_path = path.with_suffix(".part")
        try:
            digests[name] = source.download_object(reference, partial_path, recipients)
            with (directory / _INCOMPLETE_NAME).open("a") as file:
                file.write(f"{format_line(name, digests[name])}\n")
            partial_path.rename(path)
        finally:
            partial_path.unlink(missing_ok=True)

    try:
        copied = source.copy_snapshot(select_objects, copy_object, on_progress)
    finally:
        source.release_hold()
    sync_path(directory / OBJECTS_NAME)
    names, content = map(get_name, copied.manifest.objects), encode_manifest(copied.manifest)
    content = encrypt_bytes(content, recipients) if recipients else content
    complete_backup(directory, content, {name: digests[name] for name in names}, suffix)
    return copied


def verify_backup(directory: Path, on_progress: ProgressCallback) -> Backup:
    backup = open_backup(directory)
    list(map_objects(backup.get_verified_path, backup.manifest.objects, on_progress))
    for snapshot in backup.manifest.build_model_snapshots().values():
        model = get_record(snapshot, keys.PUBLISHED, Published).model
        if backup.digests.get(name := get_object_name(model.reference)) not in (None, model.digest):
            raise ConfigurationError(
                f"{directory / name} is not the model that the servers published. A proxy may have "
                "answered in their place while the backup was taken; take another backup"
            )
    return backup
