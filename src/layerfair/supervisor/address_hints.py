"""The addresses of all replacements that were prepared, whether or not their machines started.

They retire no machine. A server that reaches no peer asks them for the committed addresses.
"""

from collections.abc import Iterable
from pathlib import Path

from layerfair._support.checksummed_json import add_checksum, read_json_file
from layerfair._support.files import replace_file
from layerfair.config import AddressFile, ServerAddress, ServerConfig


def _get_hints_path(config: ServerConfig) -> Path:
    return config.directory / "address-hints-v1.json"


def read_address_hints(config: ServerConfig) -> tuple[ServerAddress, ...]:
    """Return nothing if the file is missing or damaged."""
    file = read_json_file(_get_hints_path(config))
    return (
        AddressFile.model_validate_json(file.content).servers if file and file.is_verified else ()
    )


def write_address_hints(config: ServerConfig, addresses: Iterable[ServerAddress]) -> None:
    hints = tuple(dict.fromkeys(address for address in addresses if address.generation))
    content = AddressFile(servers=hints).model_dump_json().encode()
    replace_file(_get_hints_path(config), add_checksum(content), 0o644)
