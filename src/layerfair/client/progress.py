"""Transfer progress events."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal


@dataclass(frozen=True)
class TransferProgress:
    """`transferred_bytes` decreases when a transfer restarts on another server."""

    direction: Literal["download", "upload"]
    version: int
    transferred_bytes: int
    total_bytes: int


ProgressCallback = Callable[[TransferProgress], None]
