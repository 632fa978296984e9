"""Times and verifies whole rounds. `local` runs everything on this machine.

On separate machines, with the same workload options for `model` and `members`:

1. `model` writes the initial model. Provision a new deployment from it, with min_updates equal to
   --live, a short round_seconds and a long evaluation_timeout, start each server with setsid, and
   run `layerfair cluster activate`.
2. `monitor` runs on each server, and `members --shard I/N` on each load machine.
3. `export` copies the reports and models. `verify` checks those, and `summarize` reads all files.

Round 1 has no history, and from round 3 on all live members hold the previous version.

With --stand-ins, also on `monitor`, the servers need PyTorch. The members rotate until all have
attended, and the last ones stay. The others are overdue from their fourth missed round, which is
round 5 at the earliest. Shard 0 releases version 1, and saves each stand-in update beside its
--output as stand-in-VERSION.safetensors. `verify` needs those files in its --directory, and
replays them as rows; it does not compute them again.
"""

import argparse
import json
import multiprocessing
import os
import signal
import sys
import tempfile
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import asdict, fields, replace
from functools import partial
from pathlib import Path

import psutil
from round_support import monitor, probes
from round_support.arguments import build_parser
from round_support.counts import record_counts
from round_support.errors import BenchmarkError
from round_support.export import REPORTS_NAME, export_run
from round_support.members import LoadOptions, run_members
from round_support.records import Record, Run, create_output, load_run
from round_support.summary import print_summary, summarize_round
from round_support.verification import verify_run
from round_support.workload import Workload

from layerfair import LayerfairError
from layerfair._support.stop_signals import catch_signals
from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings
from layerfair.tensors.model_file import write_model


def build_workload(arguments: argparse.Namespace) -> Workload:
    values = {field.name: getattr(arguments, field.name) for field in fields(Workload)}
    return Workload(**values | {"live_count": arguments.live_count or arguments.member_count})


def build_load_options(arguments: argparse.Namespace, **values: object) -> LoadOptions:
    names = [field.name for field in fields(LoadOptions) if field.name in arguments]
    return LoadOptions(**{name: getattr(arguments, name) for name in names} | values)


def write_initial_model(workload: Workload, path: Path) -> None:
    if workload.has_stand_ins:
        from round_support.stand_in_model import write_program_model

        write_program_model(workload, path)
    else:
        write_model(workload.generate_initial_weights(), path)


@contextmanager
def repeat_after_signal(action: Callable[[], None]) -> Iterator[None]:
    """After SIGTERM or SIGINT, call `action` from a thread until the block ends."""
    has_ended = threading.Event()

    def watch_flag() -> None:
        while not has_ended.wait(0.1):
            if stop_flag.signal_number:
                action()

    with catch_signals(signal.SIGTERM, signal.SIGINT) as stop_flag:
        threading.Thread(target=watch_flag, daemon=True).start()
        try:
            yield
        finally:
            has_ended.set()


def kill_children() -> None:
    for child in psutil.Process().children(recursive=True):
        with suppress(psutil.Error):
            child.kill()


def monitor_servers(arguments: argparse.Namespace, group_ids: dict[str, int]) -> None:
    """Run until SIGTERM or SIGINT, or until the servers have exited."""
    stop_event, path = threading.Event(), arguments.monitor_path
    create_output(path)
    if arguments.kill_round:
        plan = monitor.KillPlan(
            arguments.kill_round,
            arguments.kill_count,
            arguments.kill_delay,
            arguments.kill_seconds,
            arguments.kill_servers,
            arguments.admin_kit,
        )
        threading.Thread(
            target=monitor.kill_at_close, args=(plan, group_ids, path), daemon=True
        ).start()
    with repeat_after_signal(stop_event.set), ThreadPoolExecutor(len(group_ids)) as executor:
        options = (path, stop_event, arguments.has_stand_ins)
        list(executor.map(lambda s: monitor.sample_usage(*s, *options), group_ids.items()))


def summarize_run(run: Run, json_path: Path | None) -> None:
    rounds = [summarize_round(run, round_number) for round_number in run.round_numbers]
    print_summary(rounds)
    if json_path:
        document = {"workload": asdict(run.workload), "rounds": rounds}
        json_path.write_text(json.dumps(document, indent=2) + "\n")
    if len(rounds) < run.workload.round_count:
        raise BenchmarkError(f"only {len(rounds)} of {run.workload.round_count} rounds finished")


def print_verification(result: Record) -> None:
    count = result["represented_count"]
    stand_in = f"a stand-in row for {count}, " if count else ""
    print(
        f"Version {result['version']} matches the float64 reference: {result['history_count']} "
        f"members in history, {stand_in}"
        f"largest error {result['error_ratio']:.2f} of the tolerance, "
        f"lowest cosine {result['min_cosine']:.1e} with a decoded update and "
        f"{result['min_unrounded_cosine']:.1e} with an unrounded one",
        flush=True,
    )


def run_local_cluster(arguments: argparse.Namespace, directory: Path) -> Run:
    workload = build_workload(arguments)
    write_initial_model(workload, directory / "0.safetensors")
    rounds = RoundSettings(
        round_seconds=0.05,
        min_updates=workload.live_count,
        step_encoding=arguments.step_encoding,
        evaluation_timeout=arguments.timeout,
        strategy=arguments.strategy,
    )
    member_ids = workload.member_ids
    with LocalCluster.create(
        directory / "cluster", directory / "0.safetensors", arguments.servers, member_ids, rounds
    ) as cluster:
        arguments.admin_kit, arguments.monitor_path = cluster.admin_kit, directory / "servers.jsonl"
        options = build_load_options(
            arguments,
            kit_directories=[cluster.member_kits[member_id] for member_id in member_ids],
            output_path=directory / "members.jsonl",
        )
        if arguments.servers > 1:
            counter = partial(record_counts, cluster.servers, options.output_path)
            options = replace(options, record_counts=counter)
        group_ids = {server.config.address.name: server.pid for server in cluster.servers}
        process = multiprocessing.get_context("fork").Process(
            target=monitor_servers, args=(arguments, group_ids)
        )
        process.start()
        # Sampling memory takes half a core, so it may run outside the cores that taskset selects.
        os.sched_setaffinity(process.pid, range(os.cpu_count()))
        restarts = nullcontext()
        if arguments.restart_seconds is not None:
            restarts = monitor.restart_killed_servers(
                cluster.servers,
                arguments.restart_seconds,
                arguments.kill_round,
                arguments.monitor_path,
            )
        try:
            with restarts:
                run_members(workload, options)
        finally:
            process.terminate()
            process.join()
        export_run(workload, cluster.admin_kit, directory)
    run = load_run([options.output_path, arguments.monitor_path, directory / REPORTS_NAME])
    if arguments.kill_round and not run.records_by_kind["kill"]:
        raise BenchmarkError(f"no server was killed at the close of round {arguments.kill_round}")
    return run


def run_local(arguments: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory(prefix="layerfair-round-") as temporary_directory:
        directory = arguments.directory or Path(temporary_directory)
        directory.mkdir(parents=True, exist_ok=True)
        run = run_local_cluster(arguments, directory)
        summarize_run(run, arguments.json)
        for result in verify_run(run, arguments.strategy, directory):
            print_verification(result)


def run_shard(arguments: argparse.Namespace) -> None:
    workload = build_workload(arguments)
    kits = sorted(path.parent for path in arguments.kits.glob("*/kit.json"))
    if len(kits) < workload.member_count:
        raise BenchmarkError(
            f"{arguments.kits} holds {len(kits)} kits, expected {workload.member_count}"
        )
    index, count = arguments.shard
    options = build_load_options(
        arguments, kit_directories=kits, shard_index=index, shard_count=count
    )
    run_members(workload, options)


def run_command(arguments: argparse.Namespace) -> None:
    match arguments.command:
        case "local":
            with repeat_after_signal(kill_children):  # The run then fails, and deletes its files.
                run_local(arguments)
        case "model":
            write_initial_model(build_workload(arguments), arguments.output)
        case "members":
            with repeat_after_signal(kill_children):
                run_shard(arguments)
        case "monitor":
            monitor.check_group_leader(arguments.pid)
            if arguments.kill_round and not arguments.admin_kit:
                raise BenchmarkError(f"--kill-round {arguments.kill_round} requires --admin-kit")
            monitor_servers(arguments, {arguments.name: arguments.pid})
        case "summarize":
            summarize_run(load_run(arguments.files), arguments.json)
        case "export":
            export_run(build_workload(arguments), arguments.admin_kit, arguments.directory)
        case "verify":
            run = load_run([arguments.directory / REPORTS_NAME])
            for result in verify_run(run, arguments.strategy, arguments.directory):
                print_verification(result)
        case "network":
            rates = probes.measure_network(
                arguments.addresses, arguments.index, arguments.seconds, arguments.streams
            )
            print(json.dumps(rates))
        case "disk":
            rates = probes.measure_disk(arguments.directory, arguments.gigabytes, arguments.writers)
            print(json.dumps(rates))


if __name__ == "__main__":
    try:
        run_command(build_parser(__doc__).parse_args())
    except (BenchmarkError, LayerfairError, OSError) as error:
        sys.exit(f"error: {error}")
