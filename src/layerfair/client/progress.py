"""Transfer progress events."""

import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal

from rich.filesize import decimal

from layerfair.protocol.evaluation import Evaluation

ModelKind = Literal["version", "release", "candidate"]


@dataclass(frozen=True)
class TransferProgress:
    """Bytes on the network, after encoding.

    `transferred_bytes` decreases when a transfer restarts on another server. `version` is the
    number of the version, release or candidate, according to `kind`.
    """

    direction: Literal["download", "upload"]
    version: int
    transferred_bytes: int
    total_bytes: int
    kind: ModelKind = "version"


ProgressCallback = Callable[[TransferProgress], None]


def _describe_evaluation(evaluation: Evaluation) -> str:
    if evaluation.sample_count == 0:
        return "no rows to evaluate"
    if evaluation.loss is None:
        return "the loss is NaN or infinite; reported as a failed evaluation"
    scores = [f"loss {evaluation.loss:.4g}"]
    if evaluation.accuracy is not None:
        scores.append(f"accuracy {evaluation.accuracy:.1%}")
    scores += [f"{name} {score:.4g}" for name, score in (evaluation.metrics or {}).items()]
    return ", ".join(scores)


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

    def print_evaluation(self, subject: str, evaluation: Evaluation) -> None:
        self.print_message(f"{subject}: {_describe_evaluation(evaluation)}")

    def print_progress(self, progress: TransferProgress) -> None:
        is_complete = progress.transferred_bytes == progress.total_bytes
        if is_complete or time.monotonic() - self._printed_at > self._interval:
            self.print_message(
                f"{progress.kind} {progress.version}: {progress.direction} "
                f"{progress.transferred_bytes / progress.total_bytes:.0%} "
                f"of {decimal(progress.total_bytes)}",
                end="" if self._is_terminal and not is_complete else "\n",
            )
