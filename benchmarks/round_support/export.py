"""Copies a finished run's reports and models from the servers, for `summarize` and `verify`."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from layerfair import Client
from round_support.errors import BenchmarkError
from round_support.records import append_record, create_output
from round_support.workload import Workload

REPORTS_NAME = "reports.jsonl"


def export_run(workload: Workload, admin_kit: Path, directory: Path) -> None:
    def export_model(version: int) -> None:
        command = [sys.executable, "-m", "layerfair.cli", "model", "export", str(version)]
        options = ["--kit", admin_kit, "--output", directory / f"{version}.safetensors"]
        subprocess.run([*command, *options], check=True, stdout=subprocess.DEVNULL)

    directory.mkdir(parents=True, exist_ok=True)
    create_output(directory / REPORTS_NAME, workload)
    versions = range(1, workload.round_count + 1)
    with Client(admin_kit) as client:
        for version in versions:
            if (report := client.get_report(version)) is None:
                raise BenchmarkError(f"round {version} is not committed")
            del report["members"]
            append_record(directory / REPORTS_NAME, "report", **report)
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(export_model, versions))
