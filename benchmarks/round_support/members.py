"""Load generation: real clients as threads of several processes.

Processes and machines synchronize only through the API. A round closes when `min_updates` updates
are acknowledged. It commits when all of its participants have evaluated the new version, which
each does after its download, so the commit separates the downloads from the next uploads.
"""

import multiprocessing
import multiprocessing.connection
import os
import threading
import time
import traceback
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import safetensors.numpy
from threadpoolctl import threadpool_limits

from layerfair import Client, Model
from layerfair._support.cpus import count_usable_cpus
from layerfair.client import TransferProgress, Transport
from layerfair.client.call import Call
from layerfair.client.held_model import HeldModel
from layerfair.protocol.encodings import DEFAULT_UPLOAD_ENCODING
from layerfair.tensors.quantization import MIN_QUANTIZED_SIZE
from round_support.errors import BenchmarkError
from round_support.records import append_record, create_output
from round_support.stand_ins import observe_worker, wait_for_result
from round_support.workload import Workload

_POLL_SECONDS = 0.2
_LONG_POLL_SECONDS = 30
_MAX_SINGLE_MEMBER_PROCESSES = 50
_CONNECTING_THREAD_COUNT = 16


@dataclass(frozen=True)
class LoadOptions:
    """`kit_directories` lists the kits of all members, in the same order on every machine."""

    kit_directories: list[Path]
    output_path: Path
    shard_index: int = 0
    shard_count: int = 1
    process_count: int | None = None
    start_at: float = 0.0
    timeout: float = 600.0
    close_delay: float = 0.0
    admin_kit: Path | None = None
    upload_dtype: str = DEFAULT_UPLOAD_ENCODING
    downloads: str = "steps"
    has_observer: bool = False
    reads_reports: bool = False
    max_transfer_count: int | None = None
    stand_in_wait_rounds: Sequence[int] = ()
    record_counts: Callable[[int], None] = lambda round_number: None
    """Called after each round, and with 0 before the first."""


def poll_until(get_value: Callable[[], Any], description: str, timeout: float) -> Any:
    """Return the first true result of `get_value`."""
    deadline = time.monotonic() + timeout
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise BenchmarkError(f"timed out after {timeout:g} s waiting for {description}")
        time.sleep(_POLL_SECONDS)
    return value


class _Member:
    def __init__(
        self,
        workload: Workload,
        options: LoadOptions,
        index: int,
        transfer_slots: threading.Semaphore,
    ) -> None:
        self.workload, self.options, self.index = workload, options, index
        self.transfer_slots = transfer_slots
        self.client = Client(
            options.kit_directories[index],
            on_progress=self._record_progress,
            upload_dtype=options.upload_dtype,
        )
        self.times: dict[str, float] = {}

    def _record_progress(self, progress: TransferProgress) -> None:
        self.times["byte_count"] = progress.total_bytes
        if progress.direction == "download":
            self.times.setdefault("first_byte_at", time.time())
        elif progress.transferred_bytes == progress.total_bytes:
            # After a failover, the latency still counts from the first complete attempt.
            self.times.setdefault("last_byte_at", time.time())

    def _append_record(self, kind: str, round_number: int, **fields: Any) -> None:
        append_record(
            self.options.output_path,
            kind,
            round_number=round_number,
            member_index=self.index,
            member_id=self.client.member_id,
            finished_at=time.time(),
            **self.times,
            **fields,
        )

    def upload_reference(self) -> None:
        reference = self.workload.generate_reference(self.index)
        self.client.upload_reference(reference, self.options.timeout)

    def upload_update(self, base: Model) -> None:
        self.times = {"started_at": time.time()}
        delta = self.workload.generate_delta(self.index, base.version + 1)
        evaluation = self.workload.generate_evaluation(self.index, base.version)
        self.times["first_byte_at"] = time.time()
        receipt = self.client.submit_update(
            base, delta, evaluation, f"round-{base.version + 1}", self.options.timeout
        )
        self._append_record("upload", receipt.round_number, update_id=receipt.update_id)

    def _wait_for_headers(self, base: Model, timeout: float) -> Model:
        """Return the next version without its weights, after a long poll like `fetch_model`'s."""
        version = base.version + 1
        query = f"after_version={base.version}&held_digest={base.digest}&wait={_LONG_POLL_SECONDS}"

        def request_digest(call: Call) -> str | None:
            with call.open_response(
                "HEAD",
                f"/v1/model?{query}",
                stall_timeout=2 * _LONG_POLL_SECONDS,
                is_long_poll=True,
            ) as connection:
                connection.read_body()
                return connection.response.headers.get("Layerfair-Digest")

        request = partial(self.client.transport.execute, "HEAD /v1/model", request_digest, timeout)
        model = Model(version, poll_until(request, f"version {version}", timeout), {})
        self.times = {"first_byte_at": time.time(), "byte_count": 0}
        return model

    def download_model(self, base: Model) -> None:
        self.times = {}
        if self.options.downloads == "whole":
            HeldModel(self.client.transport.state_directory).path.unlink(missing_ok=True)
        timeout = self.options.timeout + max(self.workload.arrival_seconds)
        if self.options.downloads == "headers" or self.options.max_transfer_count:
            model = self._wait_for_headers(base, timeout)
        if self.options.downloads != "headers":
            with self.transfer_slots:
                model = self.client.fetch_model(after_version=base.version, timeout=timeout)
        self._append_record("download", model.version, digest=model.digest)
        evaluation = self.workload.generate_evaluation(self.index, model.version)
        self.client.submit_evaluation(model, evaluation, self.options.timeout)

    def read_documents(self, version: int) -> None:
        """Time the requests for the status, and for the report of `version` if it has one."""
        paths = {"status": "/v1/status"} | ({"report": f"/v1/reports/{version}"} if version else {})
        for name, path in paths.items():
            self.times = {"started_at": time.time()}
            body = self.client.transport.request_bytes("GET", path, timeout=self.options.timeout)
            if self.client.member_id.encode() not in body and name == "status":
                raise BenchmarkError(f"{path} does not name member {self.client.member_id}")
            self._append_record(f"{name}_read", version + 1)

    def run_round(self, base: Model, start_at: float) -> None:
        time.sleep(max(0.0, start_at - time.time()))
        if self.options.reads_reports:
            with self.transfer_slots:
                self.read_documents(base.version)
        with self.transfer_slots:
            self.upload_update(base)
        self.download_model(base)


def _hold_initial_model(workload: Workload, digest: str, clients: list[Client]) -> None:
    """Give the clients version 0 without downloads, which would double a short run's time."""
    if workload.has_stand_ins:  # Only the servers' file has the program.
        clients[0].fetch_model()
        content = HeldModel(clients[0].transport.state_directory).read_content()
    else:
        weights = workload.generate_initial_weights()
        content = np.frombuffer(safetensors.numpy.save(weights), np.uint8)
    for client in clients:
        client.transport.state_directory.mkdir(parents=True, exist_ok=True)
        HeldModel(client.transport.state_directory).save_content(digest, content)


def _run_process(workload: Workload, options: LoadOptions, indices: range, barrier: Any) -> None:
    slots = threading.Semaphore(options.max_transfer_count or len(indices))
    members = {index: _Member(workload, options, index, slots) for index in indices}
    with ThreadPoolExecutor(_CONNECTING_THREAD_COUNT) as executor:
        statuses = list(
            executor.map(lambda member: member.client.get_status(options.timeout), members.values())
        )
        if workload.has_stand_ins:
            list(executor.map(_Member.upload_reference, members.values()))
    digest, client = statuses[0]["digest"], members[indices[0]].client
    # The client sends trained minus base weights. With a zero base it sends the generated values
    # whatever was published. The zeros are written, so that reading them costs what weights would.
    zeros = workload.split_layers(np.full(workload.parameter_count, 0, np.float32))
    names = frozenset(name for name, array in zeros.items() if array.size >= MIN_QUANTIZED_SIZE)

    if options.downloads == "steps":
        _hold_initial_model(workload, digest, [member.client for member in members.values()])
    if barrier.wait(options.timeout) == 0:
        options.record_counts(0)
    barrier.wait()
    executor = ThreadPoolExecutor(len(members))
    for round_number in range(1, workload.round_count + 1):
        base = Model(round_number - 1, digest, zeros, quantized_names=names)
        start_at = max(time.time(), options.start_at)
        futures = [
            executor.submit(members[index].run_round, base, start_at + delay)
            for index, delay in workload.draw_arrival_delays(round_number)
            if index in members
        ]
        for future in as_completed(futures):
            future.result()
        if barrier.wait() == 0:  # One process of each machine polls.
            _wait_for_commit(workload, options, client, round_number)
            options.record_counts(round_number)
            if round_number + 1 in options.stand_in_wait_rounds:
                wait_for_result(workload, options.admin_kit, options.timeout)
        barrier.wait()
        digest = client.get_status(options.timeout)["digest"]


def _wait_for_commit(
    workload: Workload, options: LoadOptions, client: Client, round_number: int
) -> None:
    """With `close_delay`, also wait for the pause, or the next round could close before it."""
    timeout = options.timeout + max(workload.arrival_seconds)
    needs_pause = options.close_delay and round_number < workload.round_count

    def is_committed() -> bool:
        status = client.get_status(timeout)
        is_pause_pending = needs_pause and not status["settings"]["paused"]
        return status["committed_version"] >= round_number and not is_pause_pending

    poll_until(is_committed, f"the commit of round {round_number}", timeout)


def _delay_closes(workload: Workload, options: LoadOptions, admin: Transport) -> None:
    """Keep the rounds paused until `close_delay` seconds after each round's last admission."""
    timeout = options.timeout + max(workload.arrival_seconds)

    def wait_for_status(field: str, minimum: int) -> None:
        poll_until(lambda: admin.get_status()[field] >= minimum, f"{field} >= {minimum}", timeout)

    for round_number in range(1, workload.round_count + 1):
        wait_for_status("update_count", workload.live_count)
        time.sleep(options.close_delay)
        _set_paused(admin, False)
        wait_for_status("open_round", round_number + 1)
        _set_paused(admin, round_number < workload.round_count)


def _download_whole_models(workload: Workload, options: LoadOptions) -> None:
    timeout = options.timeout + max(workload.arrival_seconds)
    with Client(options.admin_kit) as client:
        version = 0
        while version < workload.round_count:
            HeldModel(client.transport.state_directory).path.unlink(missing_ok=True)
            version = client.fetch_model(after_version=version, timeout=timeout).version
            append_record(
                options.output_path, "whole_download", round_number=version, finished_at=time.time()
            )


def _set_paused(admin: Transport, is_paused: bool) -> None:
    admin.request_json("PATCH", "/v1/admin/settings", body={"paused": is_paused})


def _exit_on_error(function: Callable[..., None], *arguments: Any) -> None:
    try:
        function(*arguments)
    except BaseException:
        traceback.print_exc()
        os._exit(1)  # A normal exit would join threads that wait for a round that cannot close.


def _check_deployment(workload: Workload, options: LoadOptions) -> None:
    with Client(options.kit_directories[options.shard_index]) as client:
        status = client.get_status(options.timeout)
    min_updates = status["settings"].get("min_updates", workload.live_count)
    if status["published_version"] != 0 or min_updates != workload.live_count:
        raise BenchmarkError(
            f"the deployment has version {status['published_version']} and {min_updates=}; "
            f"expected version 0 and min_updates={workload.live_count}"
        )


def run_members(workload: Workload, options: LoadOptions) -> None:
    """Run this shard's members through all rounds, and write their records."""
    _check_deployment(workload, options)
    create_output(options.output_path, workload)
    indices = range(options.shard_index, workload.member_count, options.shard_count)
    is_small = len(indices) <= _MAX_SINGLE_MEMBER_PROCESSES
    default_count = len(indices) if is_small else 2 * count_usable_cpus()
    process_count = min(len(indices), options.process_count or default_count)
    workload.build_update(0, 1)  # Builds the pools, which the forked processes then share.
    context = multiprocessing.get_context("fork")
    barrier = context.Barrier(process_count)
    tasks: list[tuple[Any, ...]] = [
        (_run_process, workload, options, indices[offset::process_count], barrier)
        for offset in range(process_count)
    ]
    if (options.close_delay or options.has_observer) and options.admin_kit is None:
        raise BenchmarkError("--close-delay and --observer require --admin-kit")
    if (workload.has_stand_ins or options.stand_in_wait_rounds) and options.admin_kit is None:
        raise BenchmarkError("--stand-ins and --await-stand-in require --admin-kit")
    if workload.has_stand_ins and options.shard_index == 0:
        arguments = (workload, options.admin_kit, options.output_path, options.timeout)
        tasks.append((observe_worker, *arguments))
    if options.has_observer and options.shard_index == 0:
        tasks.append((_download_whole_models, workload, options))
    if options.close_delay and options.shard_index == 0:
        with Transport(options.admin_kit) as admin:
            _set_paused(admin, True)
        tasks.append((_delay_closes, workload, options, Transport(options.admin_kit)))
    processes = [context.Process(target=_exit_on_error, args=task) for task in tasks]
    running = {}
    try:
        with threadpool_limits(1):
            for process in processes:
                process.start()
                running[process.sentinel] = process
        while running:
            for sentinel in multiprocessing.connection.wait(running):
                process = running.pop(sentinel)
                process.join()
                if process.exitcode:
                    raise BenchmarkError(f"a member process exited with code {process.exitcode}")
    finally:
        for process in running.values():
            process.kill()
