"""Which activations a deployment's authority has signed. It is stored beside the signing key."""

from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

from layerfair._support.files import replace_file
from layerfair._support.serialization import decode_stored_json, encode_json
from layerfair.cluster.locks import lock_directory


@dataclass(frozen=True)
class ActivationRecord:
    format_version: Literal[1] = 1
    nonces: dict[str, str] = field(default_factory=dict)
    """By server name, the prepared disk whose server may have received an activation."""
    has_run: bool = False
    superseded_urls: tuple[str, ...] = ()
    """The servers that this restore will seal, unless the operator has agreed to that already."""


def get_activation_path(authority_directory: Path, deployment_id: str) -> Path:
    return authority_directory / f"activation-{deployment_id}.json"


def read_activation_record(path: Path) -> ActivationRecord | None:
    """Return None if the file is missing. Releases before 0.5 wrote none."""
    return decode_stored_json(ActivationRecord, path.read_bytes(), path) if path.exists() else None


def write_activation_record(path: Path, record: ActivationRecord) -> None:
    replace_file(path, encode_json(record), inherits_owner=True)


def record_running_cluster(path: Path) -> None:
    """Prevent any later activation with this record, if its directory exists and is writable."""
    record = ActivationRecord(has_run=True)
    with suppress(OSError):
        if path.parent.is_dir() and read_activation_record(path) != record:
            with lock_directory(path.parent):
                write_activation_record(path, record)
