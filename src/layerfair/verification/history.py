"""The record of a run: `history.jsonl`, and the tensors in `models/`, `steps/` and `updates/`."""

import hashlib
import json
import threading
import time
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any, Literal

import numpy as np

from layerfair.client import Model
from layerfair.errors import ConfigurationError
from layerfair.tensors import Weights
from layerfair.tensors.model_file import view_weights, write_model

FORMAT_VERSION = 2
UNKNOWN_OUTCOME = 0
_EVENTS_FILE_NAME = "history.jsonl"
_NAMES_KEY = "frozen_and_quantized_names"

Document = dict[str, Any]
ReleaseKind = Literal["release", "candidate"]
RELEASE_KINDS: tuple[ReleaseKind, ...] = ("release", "candidate")


@dataclass(frozen=True)
class ReceivedModel:
    version: int
    digest: str
    weights: Weights = field(repr=False)
    frozen_names: frozenset[str] = field(repr=False)
    quantized_names: frozenset[str] = field(repr=False)
    client_model: Model | None = field(default=None, repr=False)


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
    No majority was healthy during `outage_interval`.
    """

    kind: str
    start: float
    end: float
    failed_urls: tuple[str, ...] = ()
    isolated_urls: tuple[str, ...] = ()
    isolation_interval: tuple[float, float] | None = None
    outage_interval: tuple[float, float] | None = None


@dataclass(frozen=True)
class Violation:
    """`check` is a row of the table in journal/history-checker.md, such as "P1.lost"."""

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

    @cached_property
    def received_digests(self) -> dict[int, str]:
        """The digest of each version that a member downloaded."""
        responses = [event.response for event in self.select_events("model", 200)]
        return {response["version"]: response["digest"] for response in responses}

    def load_model(self, version: int) -> ReceivedModel | None:
        """Return None if no member received `version` intact."""
        path = _get_model_path(self.directory, digest := self.received_digests.get(version, ""))
        if not path.exists():
            return None
        weights, header = view_weights(np.fromfile(path, np.uint8))
        frozen_names, quantized_names = map(frozenset, json.loads(header.metadata[_NAMES_KEY]))
        return ReceivedModel(version, digest, weights, frozen_names, quantized_names)

    def load_direction(self, version: int) -> Weights | None:
        """Return the direction in the step file of `version`, or None if no member received it."""
        return _load_tensors(_get_step_path(self.directory, version))

    def read_update(self, digest: str) -> bytes:
        """Return the file for which `HistoryWriter.write_update` returned `digest`."""
        return _get_update_path(self.directory, digest).read_bytes()

    def load_stand_in(self, base_version: int) -> Weights | None:
        """Return the decoded stand-in update on `base_version`, or None if no worker sent one."""
        return _load_tensors(_get_stand_in_path(self.directory, base_version))


class HistoryWriter:
    """Thread-safe. Each record is flushed, so an interrupted run can still be checked."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        try:
            for name in ("models", "steps", "updates"):
                (directory / name).mkdir(parents=True, exist_ok=True)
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

    def write_model(self, model: ReceivedModel) -> None:
        names = json.dumps([sorted(model.frozen_names), sorted(model.quantized_names)])
        path = _get_model_path(self.directory, model.digest)
        self._write_tensors(path, model.weights, {_NAMES_KEY: names})

    def write_direction(self, version: int, direction: Weights) -> None:
        self._write_tensors(_get_step_path(self.directory, version), direction, {})

    def write_update(self, content: bytes) -> str:
        """Store an update file that no seed reproduces, and return its SHA-256 digest."""
        digest = hashlib.sha256(content).hexdigest()
        with self._lock:
            _get_update_path(self.directory, digest).write_bytes(content)
        return digest

    def write_stand_in(self, base_version: int, delta: Weights) -> None:
        """A worker computes another one only if the servers have not stored the earlier one."""
        write_model(delta, _get_stand_in_path(self.directory, base_version), {})

    def close(self) -> None:
        self._file.close()

    def _write_tensors(self, path: Path, tensors: Weights, metadata: dict[str, str]) -> None:
        with self._lock:
            if not path.exists():
                write_model(tensors, path, metadata)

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


def _load_tensors(path: Path) -> Weights | None:
    return view_weights(np.fromfile(path, np.uint8))[0] if path.exists() else None


def _get_stand_in_path(directory: Path, base_version: int) -> Path:
    return directory / "steps" / f"stand-in-{base_version}.safetensors"


def _get_update_path(directory: Path, digest: str) -> Path:
    return directory / "updates" / f"{digest}.safetensors"


def _get_step_path(directory: Path, version: int) -> Path:
    return directory / "steps" / f"{version}.safetensors"


def _get_model_path(directory: Path, digest: str) -> Path:
    # The digest comes from a server, so it must not select a directory.
    return directory / "models" / f"{Path(digest).name}.safetensors"
