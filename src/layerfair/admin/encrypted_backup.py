"""Verify an encrypted backup, and decrypt it for a restore or a rehearsal."""

import hashlib
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from layerfair._support.files import create_directory, sync_path
from layerfair.admin.backup import ProgressCallback, map_objects, verify_backup
from layerfair.backup.encryption import Write, decrypt_file, load_identities
from layerfair.backup.manifest import (
    ENCRYPTED_SUFFIX,
    MANIFEST_NAME,
    OBJECTS_NAME,
    Backup,
    Manifest,
    decode_manifest,
    get_object_name,
    is_encrypted,
    read_digests,
    verify_file,
)
from layerfair.client.state import lock_file
from layerfair.errors import ConfigurationError
from layerfair.storage.layout import ObjectReference

_DECRYPTED_DIRECTORY_NAME = ".decrypted-backup"


def verify_encrypted_files(directory: Path) -> int:
    """Check the checksums, which needs no key. Return the number of files."""
    digests = read_digests(directory)
    for name in {MANIFEST_NAME + ENCRYPTED_SUFFIX, *digests}:
        verify_file(directory, name, digests)
    return len(digests)


class _EncryptedBackup:
    def __init__(self, directory: Path, identity_path: Path) -> None:
        self._directory, self._digests = directory, read_digests(directory)
        if not is_encrypted(self._digests):
            raise ConfigurationError(f"the backup in {directory} is not encrypted; omit --identity")
        self._identities = load_identities(identity_path)
        self._decrypt(MANIFEST_NAME, (content := bytearray()).extend)
        self.manifest = decode_manifest(bytes(content), directory)

    def _decrypt(self, name: str, write: Write) -> None:
        path = verify_file(self._directory, name + ENCRYPTED_SUFFIX, self._digests)
        decrypt_file(path, self._identities, write)

    def decrypt_object(self, reference: ObjectReference, write: Write = len) -> str:
        """Pass the plaintext to `write`, and return its SHA-256 digest."""
        name, digest, size = get_object_name(reference), hashlib.sha256(), 0

        def write_block(block: bytes | memoryview) -> None:
            nonlocal size
            size += len(block)
            digest.update(block)
            write(block)

        self._decrypt(name, write_block)
        if size != reference.size:
            raise ConfigurationError(
                f"the backup is damaged: {name} has {size} bytes, and should have {reference.size}"
            )
        return digest.hexdigest()


def verify_encrypted_backup(
    directory: Path, identity_path: Path, on_progress: ProgressCallback
) -> Manifest:
    """Decrypt every file, and store none."""
    backup = _EncryptedBackup(directory, identity_path)
    list(map_objects(backup.decrypt_object, backup.manifest.objects, on_progress))
    return backup.manifest


@contextmanager
def open_verified_backup(
    directory: Path,
    identity_path: Path | None,
    output_directory: Path,
    on_progress: ProgressCallback,
) -> Iterator[Backup]:
    """Yield the backup or, with an identity, a temporary plaintext copy in `output_directory`.

    The new deployment then takes that copy's objects as hard links.
    """
    if identity_path is None:
        yield verify_backup(directory, on_progress)
        return
    encrypted = _EncryptedBackup(directory, identity_path)
    copy_directory = output_directory / _DECRYPTED_DIRECTORY_NAME

    def copy_object(reference: ObjectReference) -> tuple[str, str]:
        with (path := copy_directory / (name := get_object_name(reference))).open("wb") as file:
            digest = encrypted.decrypt_object(reference, file.write)
        sync_path(path)
        return name, digest

    is_new = not output_directory.exists()
    create_directory(copy_directory)
    with lock_file(copy_directory / ".lock"):
        try:
            # A killed command's files may be linked into a deployment, so they are not overwritten.
            shutil.rmtree(copy_directory / OBJECTS_NAME, ignore_errors=True)
            create_directory(copy_directory / OBJECTS_NAME)
            digests = dict(map_objects(copy_object, encrypted.manifest.objects, on_progress))
            yield Backup(copy_directory, encrypted.manifest, digests)
        finally:
            shutil.rmtree(copy_directory)
            if is_new:
                with suppress(OSError):  # It is empty only after a failure.
                    output_directory.rmdir()
