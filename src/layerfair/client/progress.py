"""Transfer progress events."""

import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal

from rich.filesize import decimal


@dataclass(frozen=True)
class TransferProgress:
    """Bytes on the network, after encoding.

    `transferred_bytes` decreases when a transfer restarts on another server.
    """

    direction: Literal["download", "upload"]
    version: int
    transferred_bytes: int
    total_bytes: int


ProgressCallback = Callable[[TransferProgress], None]


class ConsoleReporter:
    """Writes to stderr: one updating line on a terminal, and occasional lines in a log file."""

    def __init__(self, is_enabled: bool) -> None:
        self._is_enabled = is_enabled
        self._is_terminal = sys.stderr.isatty()
        self._interval = 0.2 if self._is_terminal else 15.0
        self._printed_at = time.monotonic()

    def print_message(self, message: str, end: str = "\n") -> None:
        self._printed_at = time.monotonic()
        if self._is_enabled:
            erase_line = "\r\x1b[K" if self._is_terminal else ""
            print(f"{erase_line}layerfair: {message}", end=end, file=sys.stderr, flush=True)

    def print_progress(self, progress: TransferProgress) -> None:
        is_complete = progress.transferred_bytes == progress.total_bytes
        if is_complete or time.monotonic() - self._printed_at > self._interval:
            self.print_message(
                f"version {progress.version}: {progress.direction} "
                f"{progress.transferred_bytes / progress.total_bytes:.0%} "
                f"of {decimal(progress.total_bytes)}",
                end="" if self._is_terminal and not is_complete else "\n",
            )
