"""The record of a run: `history.jsonl`, and one file in `models/` for each digest received."""

import json
import threading
import time
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any

import numpy as np

from layerfair.errors import ConfigurationError
from layerfair.tensors import Weights
from layerfair.tensors.model_file import view_weights, write_model

FORMAT_VERSION = 1
UNKNOWN_OUTCOME = 0
_EVENTS_FILE_NAME = "history.jsonl"

Document = dict[str, Any]


@dataclass(frozen=True)
class Event:
    """One request and its response, which took effect at some time from `start` to `end`.

    `server_url` is None for a call of `Client`, which may make several requests. `status` is the
    HTTP status, or UNKNOWN_OUTCOME. `code` is that of the problem details.
    """

    kind: str
    member_id: str
    server_url: str | None
    start: float
    end: float
    request: Document
    status: int
    code: str = ""
    response: Document = field(default_factory=dict)

    def describe(self) -> str:
        return (
            f"{self.kind} request of {self.member_id} to {self.server_url or 'Client'} "
            f"from {self.start:.3f} to {self.end:.3f} (status {self.status} {self.code})"
        )


@dataclass(frozen=True)
class Fault:
    """A fault that was injected at `start`, and that the servers had recovered from at `end`.

    The servers in `isolated_urls` could not reach a majority during `isolation_interval`.
    """

    kind: str
    start: float
    end: float
    failed_urls: tuple[str, ...] = ()
    isolated_urls: tuple[str, ...] = ()
    isolation_interval: tuple[float, float] | None = None


@dataclass(frozen=True)
class Violation:
    """`check` is a row of the table in docs/verification.md, such as "P1.lost"."""

    check: str
    detail: str


@dataclass(frozen=True)
class History:
    """`header` has `server_urls`, and the `settings` and `member_count` of the first status."""

    directory: Path
    header: Document
    events: list[Event]
    faults: list[Fault]

    @cached_property
    def _events_by_kind(self) -> dict[str, list[Event]]:
        events_by_kind = defaultdict(list)
        for event in sorted(self.events, key=lambda event: event.end):
            events_by_kind[event.kind].append(event)
        return events_by_kind

    def select_events(self, kind: str, *statuses: int) -> list[Event]:
        """Return the events of `kind` in order of completion, optionally only with `statuses`."""
        return [e for e in self._events_by_kind[kind] if not statuses or e.status in statuses]

    @cached_property
    def final_reports(self) -> dict[int, Document]:
        """The highest revision received of each round's report, in order of rounds."""
        reports = [event.response for event in self.select_events("report", 200)]
        reports.sort(key=lambda report: (report["round_number"], report["revision"]))
        return {report["round_number"]: report for report in reports}

    @cached_property
    def replacement_versions(self) -> list[int]:
        """The versions with which an administrator replaced the model, in order."""
        return [n for n, report in self.final_reports.items() if report.get("is_replacement")]

    def load_weights(self, digest: str) -> Weights | None:
        path = _get_model_path(self.directory, digest)
        return view_weights(np.fromfile(path, np.uint8))[0] if path.exists() else None


class HistoryWriter:
    """Thread-safe. Each record is flushed, so an interrupted run can still be checked."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        try:
            (directory / "models").mkdir(parents=True, exist_ok=True)
            self._file = (directory / _EVENTS_FILE_NAME).open("x", buffering=1, encoding="utf-8")
        except OSError as error:
            raise ConfigurationError(f"cannot start a history in {directory}: {error}") from error
        self._lock = threading.Lock()
        self._clock_offset = time.time() - time.monotonic()

    def get_time(self) -> float:
        """Return a Unix time that is monotonic, so that it orders this history's events."""
        return self._clock_offset + time.monotonic()

    def write_header(self, header: Document) -> None:
        self._write_line({"format_version": FORMAT_VERSION} | header)

    def write_event(self, event: Event) -> Event:
        self._write_line({"event": vars(event)})
        return event

    def write_fault(self, fault: Fault) -> None:
        self._write_line({"fault": vars(fault)})

    def write_weights(self, digest: str, weights: Weights) -> None:
        path = _get_model_path(self.directory, digest)
        with self._lock:
            if not path.exists():
                write_model(weights, path)

    def close(self) -> None:
        self._file.close()

    def _write_line(self, document: Document) -> None:
        line = json.dumps(document, separators=(",", ":")) + "\n"
        with self._lock:
            self._file.write(line)


def load_history(directory: Path) -> History:
    path = directory / _EVENTS_FILE_NAME
    try:
        with path.open(encoding="utf-8") as file:
            return _parse_history(directory, map(json.loads, file))
    except (OSError, ValueError, TypeError) as error:
        raise ConfigurationError(f"cannot read the history {path}: {error}") from error


def _parse_history(directory: Path, documents: Iterable[Document]) -> History:
    header, *records = documents
    if header.get("format_version") != FORMAT_VERSION:
        raise ValueError(
            f"format_version is {header.get('format_version')!r}; expected {FORMAT_VERSION}"
        )
    events = [Event(**record["event"]) for record in records if "event" in record]
    faults = [Fault(**record["fault"]) for record in records if "fault" in record]
    return History(directory, header, events, faults)


def _get_model_path(directory: Path, digest: str) -> Path:
    # The digest comes from a server, so it must not select a directory.
    return directory / "models" / f"{Path(digest).name}.safetensors"
