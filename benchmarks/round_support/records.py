"""Output files: one JSON record per line, so that an interrupted run keeps its records."""

import json
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from round_support.errors import BenchmarkError
from round_support.workload import Workload

FORMAT_VERSION = 2
Record = dict[str, Any]


def append_record(path: Path, kind: str, **fields: Any) -> None:
    """Append with one write, which concurrent processes do not interleave."""
    line = json.dumps({"kind": kind, **fields}, separators=(",", ":")) + "\n"
    with path.open("ab", buffering=0) as file:
        file.write(line.encode())


def create_output(path: Path, workload: Workload | None = None) -> None:
    path.write_bytes(b"")
    fields = None if workload is None else asdict(workload)
    append_record(path, "header", format_version=FORMAT_VERSION, workload=fields)


@dataclass(frozen=True)
class Run:
    """The records of all machines."""

    workload: Workload
    records_by_kind: dict[str, list[Record]]

    def select_records(self, kind: str, round_number: int) -> list[Record]:
        return [r for r in self.records_by_kind[kind] if r["round_number"] == round_number]

    def get_record(self, kind: str, round_number: int) -> Record:
        records = self.select_records(kind, round_number)
        if len(records) != 1:
            raise BenchmarkError(
                f"round {round_number} has {len(records)} {kind} records, expected 1; "
                "pass the output file of every shard once"
            )
        return records[0]

    @property
    def round_numbers(self) -> range:
        """The rounds up to the last one that has a report."""
        reports = self.records_by_kind["report"]
        return range(1, 1 + max((report["round_number"] for report in reports), default=0))


def load_run(paths: Iterable[Path]) -> Run:
    records_by_kind = defaultdict(list)
    for path in paths:
        for line in path.read_text().splitlines():
            record = json.loads(line)
            records_by_kind[record["kind"]].append(record)
    headers = records_by_kind["header"]
    if (versions := {header["format_version"] for header in headers}) != {FORMAT_VERSION}:
        raise BenchmarkError(f"the files have format_version {versions}, expected {FORMAT_VERSION}")
    workloads = {Workload(**header["workload"]) for header in headers if header["workload"]}
    if len(workloads) != 1:
        raise BenchmarkError(f"the files must describe one workload, found {workloads or 'none'}")
    return Run(workloads.pop(), records_by_kind)
