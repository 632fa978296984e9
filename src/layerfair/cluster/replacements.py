"""The replacements that `cluster replace` has prepared, one file each in the administrator kit."""

from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

from layerfair._support.files import replace_file
from layerfair._support.serialization import decode_stored_json, encode_json

_DIRECTORY_NAME = "replacements"


@dataclass(frozen=True)
class Replacement:
    format_version: Literal[1]
    deployment_id: str
    generation: int
    urls: tuple[str, ...]
    """Every URL that the server has had. The last is the new machine's."""
    listen_hosts: dict[str, str] = field(default_factory=dict)
    """By URL, the `listen_host` that the directory had for an earlier machine."""


def get_replacement_path(kit_directory: Path, server_name: str) -> Path:
    return kit_directory / _DIRECTORY_NAME / f"{server_name}.json"


def read_replacements(kit_directory: Path) -> dict[str, Replacement]:
    """Return the latest replacement of each server, by name."""
    return {
        path.stem: decode_stored_json(Replacement, path.read_bytes(), path)
        for path in sorted((kit_directory / _DIRECTORY_NAME).glob("*.json"))
    }


def write_replacement(kit_directory: Path, server_name: str, replacement: Replacement) -> None:
    replace_file(get_replacement_path(kit_directory, server_name), encode_json(replacement))
