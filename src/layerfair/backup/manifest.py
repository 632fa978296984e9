"""A backup directory: `backup.json`, `objects/`, and `SHA256SUMS`, which is written last."""

import hashlib
import json
import re
from collections.abc import Mapping
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, Literal

from layerfair._support.files import replace_file
from layerfair._support.serialization import decode_stored_json, encode_json
from layerfair.config import RoundSettings, ServerAddress
from layerfair.errors import ConfigurationError
from layerfair.metadata import Entry, Range, Snapshot
from layerfair.rounds.models import list_model_names, select_model
from layerfair.rounds.records import apply_overrides
from layerfair.rounds.upgrade import pin_older_versions, upgrade_entry
from layerfair.storage.layout import ObjectReference

MANIFEST_NAME = "backup.json"
CHECKSUMS_NAME = "SHA256SUMS"
OBJECTS_NAME = "objects"
ENCRYPTED_SUFFIX = ".age"  # In an encrypted backup, of every file but the checksums.
FORMAT_VERSION: Literal[6] = 6


@dataclass(frozen=True)
class Manifest:
    """One snapshot of the metadata, and the objects that it references."""

    format_version: Literal[1, 2, 3, 4, 5, 6]
    created_at: float
    published_version: int
    ca_certificate: str
    model_schema: str
    configured_settings: dict[str, Any]
    objects: tuple[ObjectReference, ...]
    entries: tuple[tuple[str, str, int], ...]
    """(key, value, revision). Revisions give the order in which evaluations arrived.

    From format version 6, a large attachment's value is a pointer to one of `objects`.
    """
    servers: tuple[ServerAddress, ...] = ()
    """The addresses and revoked certificates. Empty before format version 3."""

    def build_snapshot(self) -> Snapshot:
        entries = [Entry(key, value.encode(), revision) for key, value, revision in self.entries]
        return Snapshot(0, {Range("", is_prefix=True): entries})

    def build_model_snapshots(self, includes_retired: bool = True) -> dict[str, Snapshot]:
        """Return each model's view of the snapshot, by name."""
        snapshot = self.build_snapshot()
        names = list_model_names(snapshot, includes_retired)
        return {name: select_model(snapshot, name) for name in names}


def build_snapshot(values: Mapping[str, bytes]) -> Snapshot:
    return Snapshot(0, {Range("", is_prefix=True): [Entry(*item, 0) for item in values.items()]})


def encode_manifest(manifest: Manifest) -> bytes:
    """Encode `manifest` such that the release that took the snapshot can read it."""
    if manifest.format_version >= 3:
        return encode_json(manifest)
    fields = json.loads(encode_json(manifest))
    del fields["servers"]
    return encode_json(fields)


def get_object_name(reference: ObjectReference) -> str:
    if not re.fullmatch(r"[\w-]+", reference.object_id, re.ASCII):
        raise ConfigurationError(f"{reference.object_id!r} is not a valid object ID")
    return f"{OBJECTS_NAME}/{reference.object_id}"


def compute_file_digest(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def complete_backup(
    directory: Path, manifest_content: bytes, digests: Mapping[str, str], suffix: str = ""
) -> None:
    """Write the manifest and then the checksums, which mark the backup as complete.

    `digests` has the name of every object, and those files must be durable.
    """
    replace_file(directory / (manifest_name := MANIFEST_NAME + suffix), manifest_content)
    digests = {manifest_name: hashlib.sha256(manifest_content).hexdigest(), **digests}
    lines = (f"{digest}  {name}\n" for name, digest in digests.items())
    replace_file(directory / CHECKSUMS_NAME, "".join(lines).encode())


@dataclass(frozen=True)
class Backup:
    directory: Path
    manifest: Manifest
    digests: dict[str, str]

    def get_verified_path(self, reference: ObjectReference) -> Path:
        return verify_file(self.directory, get_object_name(reference), self.digests)


def verify_file(directory: Path, name: str, digests: Mapping[str, str]) -> Path:
    path = directory / name
    if not path.is_file():
        raise ConfigurationError(f"the backup is damaged: {path} is missing")
    if (digest := compute_file_digest(path)) != digests.get(name):
        raise ConfigurationError(
            f"the backup is damaged: {path} has SHA-256 {digest}, "
            f"and {CHECKSUMS_NAME} lists {digests.get(name)}"
        )
    return path


def read_digests(directory: Path) -> dict[str, str]:
    if not (directory / CHECKSUMS_NAME).is_file():
        raise ConfigurationError(
            f"{directory} is not a complete backup: {CHECKSUMS_NAME} is missing"
        )
    lines = (directory / CHECKSUMS_NAME).read_text(errors="replace").splitlines()
    return {name: digest for digest, _, name in (line.partition("  ") for line in lines)}


def is_encrypted(digests: Mapping[str, str]) -> bool:
    return MANIFEST_NAME + ENCRYPTED_SUFFIX in digests


def open_backup(directory: Path) -> Backup:
    """Verify and read the manifest. Objects are verified when their path is requested."""
    if is_encrypted(digests := read_digests(directory)):
        raise ConfigurationError(
            f"the backup in {directory} is encrypted; pass --identity with a private key's file"
        )
    content = verify_file(directory, MANIFEST_NAME, digests).read_bytes()
    return Backup(directory, decode_manifest(content, directory), digests)


def decode_manifest(content: bytes, directory: Path) -> Manifest:
    """Return the manifest in the current format."""
    manifest = decode_stored_json(Manifest, content, f"the backup in {directory}")
    pinned = {}
    if manifest.format_version == 2:
        snapshot = manifest.build_snapshot()
        settings = apply_overrides(snapshot, RoundSettings(**manifest.configured_settings))
        pinned = pin_older_versions(snapshot, settings.retained_versions)
    entries = tuple(
        (*upgrade_entry(key, pinned[key].decode() if key in pinned else value), revision)
        for key, value, revision in manifest.entries
    )
    return replace(manifest, format_version=FORMAT_VERSION, entries=entries)
