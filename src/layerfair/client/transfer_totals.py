"""The bytes that a member has transferred, which bound what it downloads to compare a candidate.

The file is neither locked nor synced, because a lost addition only shifts that bound.
"""

import struct
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from layerfair.client.progress import TransferProgress

_FILE_NAME = "transfer-totals-v1"
_LAYOUT = struct.Struct("<dd")


class TransferTotals(NamedTuple):
    training_bytes: float = 0
    """Downloads of versions, and uploads."""
    release_bytes: float = 0
    """Downloads of releases and candidates for comparisons."""


def read_totals(state_directory: Path) -> TransferTotals:
    with suppress(OSError, struct.error):
        return TransferTotals(*_LAYOUT.unpack((state_directory / _FILE_NAME).read_bytes()))
    return TransferTotals()


def add_transfer(state_directory: Path, transfer: TransferProgress) -> None:
    totals, path = list(read_totals(state_directory)), state_directory / _FILE_NAME
    totals[transfer.kind != "version"] += transfer.total_bytes
    # A reader must not see a truncated file.
    with suppress(OSError), path.open("r+b" if path.exists() else "wb") as file:
        file.write(_LAYOUT.pack(*totals))
