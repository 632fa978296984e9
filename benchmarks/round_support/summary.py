"""Per-round figures from the records of all machines. Durations are in seconds."""

from collections import defaultdict
from typing import Any

import numpy as np
from rich.console import Console
from rich.table import Table

from round_support import stand_ins
from round_support.counts import summarize_counts
from round_support.errors import BenchmarkError
from round_support.records import Record, Run

_LABELS = {
    "update_count": "Updates",
    "upload_mb": "Upload of a member, mean (MB)",
    "download_mb": "Download of a member, mean (MB)",
    "ack_p50": "Last byte to acknowledgement, p50 (s)",
    "ack_p99": "Last byte to acknowledgement, p99 (s)",
    "ack_max": "Last byte to acknowledgement, max (s)",
    "status_p99": "Status, p99 (s)",
    "report_p99": "Report, p99 (s)",
    "ingest": "First byte to last acknowledgement (s)",
    "ingest_gb_per_second": "Ingest (GB/s)",
    "last_ack_to_close": "Last acknowledgement to close (s)",
    "close_to_publish": "Close to publication (s)",
    "close_to_first_byte": "Close to first response with the version (s)",
    "close_to_first_download": "Close to a member's first verified download (s)",
    "close_to_whole_download": "Close to a verified whole download (s)",
    "all_downloads": "First response to last complete download (s)",
    "download_gb_per_second": "Download (GB/s)",
    "whole_round": "Whole round (s)",
    "server_cpu": "CPU, all servers (core-s)",
    "peak_memory_gb": "Peak memory, largest server (GB)",
    "etcd_requests_per_update": "Requests to etcd, per update",
    "raft_entry_count": "Raft entries",
    "new_connection_count": "New connections for metadata",
}


def _summarize_usage(run: Run, start: float, stop: float) -> Record:
    samples_by_server = defaultdict(list)
    for record in run.records_by_kind["usage"]:
        sample = (record["time"], record["cpu_seconds"], record["memory_bytes"])
        samples_by_server[record["server"]].append(sample)
    servers = {}
    for name, samples in sorted(samples_by_server.items()):
        times, cpu_seconds, memory_bytes = np.array(samples).T
        if times[-1] >= start:
            # The window includes the sample after `stop`, so that a short round has one.
            window = slice(np.searchsorted(times, start), np.searchsorted(times, stop) + 1)
            servers[name] = {
                "cpu": np.ptp(np.interp((start, stop), times, cpu_seconds)),
                "peak_memory_gb": memory_bytes[window].max() / 1e9,
            }
    if not servers:
        return {}
    return {
        "server_cpu": sum(server["cpu"] for server in servers.values()),
        "peak_memory_gb": max(server["peak_memory_gb"] for server in servers.values()),
        "servers": servers,
    }


def _get_read_p99(run: Run, kind: str, round_number: int) -> float | None:
    seconds = [r["finished_at"] - r["started_at"] for r in run.select_records(kind, round_number)]
    return np.quantile(seconds, 0.99, method="higher") if seconds else None


def _check_report(run: Run, report: Record, uploads: list[Record], downloads: list[Record]) -> None:
    """Check the report against what members sent and received."""
    workload, round_number = run.workload, report["round_number"]
    acknowledged = [
        (
            upload["member_id"],
            f"round-{round_number}",
            round_number - 1,
            workload.generate_evaluation(upload["member_index"], round_number - 1).loss,
        )
        for upload in uploads
    ]
    listed = [
        (u["member_id"], u["update_id"], u["base_version"], u["loss"]) for u in report["updates"]
    ]
    if sorted(listed) != sorted(acknowledged) or len(listed) != workload.live_count:
        raise BenchmarkError(
            f"round {round_number} lists {len(listed)} updates and acknowledged {len(uploads)}, "
            f"expected {workload.live_count}; differences: {[*{*listed} ^ {*acknowledged}][:3]}"
        )
    digests = [download["digest"] for download in downloads]
    if digests != [report["digest"]] * workload.live_count:
        raise BenchmarkError(
            f"version {round_number}: expected {workload.live_count} downloads with digest "
            f"{report['digest']}, found {len(digests)} with {set(digests)}"
        )


def summarize_round(run: Run, round_number: int) -> Record:
    report = run.get_record("report", round_number)
    uploads = run.select_records("upload", round_number)
    downloads = run.select_records("download", round_number)
    _check_report(run, report, uploads, downloads)
    closed_at = report["closed_at"]
    upload_mb, download_mb = (
        np.mean([r["byte_count"] for r in rs]) / 1e6 for rs in (uploads, downloads)
    )
    latencies = [upload["finished_at"] - upload["last_byte_at"] for upload in uploads]
    started_at = min(upload["started_at"] for upload in uploads)
    last_ack_at = max(upload["finished_at"] for upload in uploads)
    ingest = last_ack_at - min(upload["first_byte_at"] for upload in uploads)
    first_response_at = min(download["first_byte_at"] for download in downloads)
    download_times = [download["finished_at"] for download in downloads]
    all_downloads = max(download_times) - first_response_at
    finished_at = max(*download_times, report["committed_at"])
    return {
        "round_number": round_number,
        "update_count": len(uploads),
        "upload_mb": upload_mb,
        "download_mb": download_mb,
        "ack_p50": np.quantile(latencies, 0.5),
        "ack_p99": np.quantile(latencies, 0.99, method="higher"),
        "ack_max": max(latencies),
        "status_p99": _get_read_p99(run, "status_read", round_number),
        "report_p99": _get_read_p99(run, "report_read", round_number),
        "ingest": ingest,
        "ingest_gb_per_second": len(uploads) * upload_mb / 1e3 / ingest,
        "last_ack_to_close": closed_at - last_ack_at,
        "close_to_publish": report["published_at"] - closed_at,
        "close_to_first_byte": first_response_at - closed_at,
        "close_to_first_download": min(download_times) - closed_at if download_mb else None,
        "close_to_whole_download": min(
            (
                r["finished_at"] - closed_at
                for r in run.select_records("whole_download", round_number)
            ),
            default=None,
        ),
        "all_downloads": all_downloads,
        "download_gb_per_second": len(downloads) * download_mb / 1e3 / all_downloads,
        "whole_round": finished_at - started_at,
        **_summarize_usage(run, started_at, finished_at),
        **summarize_counts(run, round_number),
        **stand_ins.summarize_stand_ins(run, round_number),
        "stages": report["timings"],
        "kills": [
            kill | {"seconds_after_close": kill["time"] - closed_at}
            for kill in run.select_records("kill", round_number)
        ],
        "restarts": [
            restart | {"seconds_after_close": restart["time"] - closed_at}
            for restart in run.select_records("restart", round_number)
        ],
    }


def print_summary(rounds: list[Record]) -> None:
    table = Table("", *(f"Round {figures['round_number']}" for figures in rounds), box=None)
    for column in table.columns[1:]:
        column.justify = "right"

    def add_row(label: str, values: list[Any]) -> None:
        cells = [f"{v:.2f}" if isinstance(v, float) else "-" if v is None else v for v in values]
        table.add_row(label, *map(str, cells))

    has_overdue = any("overdue_count" in figures for figures in rounds)
    for key, label in (_LABELS | (stand_ins.LABELS if has_overdue else {})).items():
        add_row(label, [figures.get(key) for figures in rounds])
    for stage in dict.fromkeys(stage for figures in rounds for stage in figures["stages"]):
        add_row(f"Server stage {stage} (s)", [figures["stages"].get(stage) for figures in rounds])
    Console(width=50 + 10 * len(rounds), markup=False).print(table)
    for figures in rounds:
        if counts := figures.get("missing_counts"):
            print(
                f"Overdue members without a stand-in in round {figures['round_number']}: {counts}"
            )
    for kill in (kill for figures in rounds for kill in figures["kills"]):
        print(
            f"Killed {kill['server']}{' (coordinator)' if kill['is_coordinator'] else ''} "
            f"{kill['seconds_after_close']:.2f} s after round {kill['round_number']} closed"
        )
    for restart in (restart for figures in rounds for restart in figures["restarts"]):
        print(
            f"{restart['server']} was ready again {restart['seconds_after_close']:.2f} s "
            f"after round {restart['round_number']} closed"
        )
