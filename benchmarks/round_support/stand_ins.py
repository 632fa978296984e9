"""`--stand-ins`: makes a release, records the worker's progress, and saves its updates."""

import time
from pathlib import Path

import numpy as np

from layerfair.client import ApiError, Transport
from layerfair.protocol.stand_in_tasks import TASK_PATH, UPDATE_PATH
from round_support.errors import BenchmarkError
from round_support.records import Record, Run, append_record
from round_support.workload import FIRST_STAND_IN_ROUND, Workload

_POLL_SECONDS = 0.5
# A server reads the aggregator's state and lists all references for each task that it returns.
_TASK_POLL_SECONDS_PER_MEMBER = 0.002
# An older result is ignored.
_MAX_RESULT_AGE = 3

LABELS = {
    "overdue_count": "Overdue members",
    "represented_count": "Represented by a stand-in",
    "stand_in_age": "Age of that stand-in (versions)",
    "targets_count": "Members with targets, at the last poll",
    "publish_to_targets": "Previous publication to that count (s)",
    "targets_cpu": "Worker's CPU until then (core-s)",
    "publish_to_stand_in": "Previous publication to its stand-in (s)",
    "stand_in_cpu": "Worker's CPU until then, in all (core-s)",
    "worker_cpu": "Worker's CPU between publications (core-s)",
    "worker_memory_gb": "Worker's peak memory (GB)",
}


def get_update_path(directory: Path, base_version: int) -> Path:
    return directory / f"stand-in-{base_version}.safetensors"


def _get_task_poll_seconds(workload: Workload) -> float:
    return max(_POLL_SECONDS, _TASK_POLL_SECONDS_PER_MEMBER * workload.member_count)


def wait_for_result(workload: Workload, admin_kit: Path, timeout: float) -> None:
    """Return once the latest version's stand-in is stored, or at once if none is due."""
    deadline = time.monotonic() + timeout
    with Transport(admin_kit) as admin:
        while admin.request_bytes("GET", TASK_PATH, timeout=timeout):
            if time.monotonic() > deadline:
                raise BenchmarkError(f"timed out after {timeout:g} s waiting for a stand-in")
            time.sleep(_get_task_poll_seconds(workload))


def _save_update(admin: Transport, version: int, output_path: Path, timeout: float) -> bool:
    requested_at = time.time()
    try:
        content = admin.request_bytes("GET", UPDATE_PATH.format(version=version), timeout=timeout)
    except ApiError as error:
        if error.code != "not_found":
            raise
        return False
    get_update_path(output_path.parent, version).write_bytes(content)
    append_record(output_path, "stand_in", round_number=version + 1, time=requested_at)
    return True


def observe_worker(workload: Workload, admin_kit: Path, output_path: Path, timeout: float) -> None:
    """Release version 1, then poll until the last version is published."""
    version, saved_version, has_release = 0, FIRST_STAND_IN_ROUND - 2, False
    targets_count, complete_version, next_task_time = 0, 0, 0.0
    with Transport(admin_kit) as admin:
        while version < workload.round_count:
            time.sleep(_POLL_SECONDS)
            version = admin.get_status(timeout)["published_version"]
            if version and not has_release:
                admin.request_json(
                    "POST", "/v1/admin/releases", body={"version": 1}, timeout=timeout
                )
                has_release = True
            first_version = max(saved_version + 1, version - 1 - _MAX_RESULT_AGE)
            for base_version in range(first_version, min(version + 1, workload.round_count)):
                if _save_update(admin, base_version, output_path, timeout):
                    # Targets since the last poll belong to that task, and not to the next one.
                    saved_version, targets_count = base_version, None
            if version <= max(saved_version, complete_version) or time.time() < next_task_time:
                continue
            if task := admin.request_json("GET", TASK_PATH, timeout=timeout):
                count = len(task["target_ids"])
                if targets_count not in (None, count):
                    fields = {"time": time.time(), "count": count}
                    append_record(output_path, "targets", round_number=version + 1, **fields)
                targets_count = count
                if count == len(task["request"]["overdue_weights"]):
                    complete_version = version
            next_task_time = time.time() + _get_task_poll_seconds(workload)


def _measure_worker_cpu(samples: list[Record], start: float, stop: float) -> float | None:
    total = 0.0
    for name in {sample["server"] for sample in samples}:
        pairs = [(s["time"], s["worker_cpu_seconds"]) for s in samples if s["server"] == name]
        total += np.ptp(np.interp((start, stop), *np.array(pairs).T))
    return total if samples else None


def summarize_stand_ins(run: Run, round_number: int) -> Record:
    """The times are those of the task on the previous version, whose result this round can use."""
    report = run.get_record("report", round_number)
    if not (run.workload.has_stand_ins and (coverage := report["stand_in_coverage"])):
        return {}
    start = run.get_record("report", round_number - 1)["published_at"]
    stop = report["published_at"]
    samples = [sample for sample in run.records_by_kind["usage"] if "worker_cpu_seconds" in sample]
    memory_gb = [s["worker_memory_bytes"] / 1e9 for s in samples if start <= s["time"] <= stop]
    figures = {
        "overdue_count": coverage["overdue_member_count"],
        "represented_count": coverage["represented_member_count"],
        "missing_counts": coverage["missing_counts"],
        "worker_cpu": _measure_worker_cpu(samples, start, stop),
        "worker_memory_gb": max(memory_gb, default=None),
    }
    if stand_in := report["stand_in"]:
        figures["stand_in_age"] = round_number - 1 - stand_in["base_version"]
    for kind in ("targets", "stand_in"):
        for record in run.select_records(kind, round_number)[-1:]:
            figures[f"publish_to_{kind}"] = record["time"] - start
            figures[f"{kind}_cpu"] = _measure_worker_cpu(samples, start, record["time"])
            if kind == "targets":
                figures["targets_count"] = record["count"]
    return figures
