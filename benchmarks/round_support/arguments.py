"""The command line of `benchmarks/round.py`."""

from argparse import ArgumentParser, ArgumentTypeError, RawDescriptionHelpFormatter
from pathlib import Path
from typing import Any

from layerfair.protocol.encodings import DEFAULT_STEP_ENCODING
from round_support.members import LoadOptions
from round_support.workload import Workload


def parse_count(text: str) -> int:
    if not (float(text) >= 1 and float(text).is_integer()):
        raise ArgumentTypeError(f"expected a positive integer, received {text}")
    return int(float(text))


def parse_shard(text: str) -> tuple[int, int]:
    index, count = map(int, text.split("/"))
    if not 0 <= index < count:
        raise ArgumentTypeError(f"expected I/N with 0 <= I < N, received {text}")
    return index, count


def parse_addresses(text: str) -> list[tuple[str, int]]:
    pairs = (address.rsplit(":", 1) for address in text.split(","))
    return [(host, int(port)) for host, port in pairs]


def _add_option(
    parser: ArgumentParser, flag: str, parse: Any, default: Any, text: str, **options: Any
) -> None:
    """A `default` of Ellipsis makes the option required."""
    suffix = "" if default in (None, ..., ()) else f" (default: {default})"
    parser.add_argument(
        flag, type=parse, default=default, required=default is ..., help=text + suffix, **options
    )


def _add_stand_ins_flag(parser: ArgumentParser, text: str) -> None:
    parser.add_argument("--stand-ins", action="store_true", dest="has_stand_ins", help=text)


def _add_workload_options(parser: ArgumentParser) -> None:
    for flag, field, parse, text in (
        ("--members", "member_count", parse_count, "enrolled members"),
        ("--rounds", "round_count", parse_count, "rounds"),
        ("--parameters", "parameter_count", parse_count, "float32 parameters, such as 25e6"),
        ("--layers", "layer_count", parse_count, "layers of one tensor each"),
        ("--layer-sizes", "layer_sizes", str, "uneven, even, or relative sizes such as 8,1,1"),
        ("--seed", "seed", int, "seed of the model and all updates"),
    ):
        _add_option(parser, flag, parse, getattr(Workload, field), text, dest=field)
    text = "updates per round; the other members are absent (default: all)"
    _add_option(parser, "--live", parse_count, None, text, dest="live_count")
    text = "whether the live members change after round 2"
    _add_option(
        parser, "--attendance", str, Workload.attendance, text, choices=("fixed", "rotating")
    )
    text = "period of the uploads of round 1, 2, ...; half of them start in its last minute"
    _add_option(parser, "--arrival-seconds", float, Workload.arrival_seconds, text, nargs="+")
    _add_stand_ins_flag(parser, "use an MLP with a program, and let members become overdue")


def _add_load_options(parser: ArgumentParser) -> None:
    _add_workload_options(parser)
    text = "member processes (default: one per member up to 50, otherwise two per core)"
    _add_option(parser, "--processes", parse_count, None, text, dest="process_count")
    _add_option(parser, "--close-delay", float, 0, "seconds from the last update to the close")
    _add_option(parser, "--upload-dtype", str, LoadOptions.upload_dtype, "encoding of updates")
    choices = ("steps", "whole", "headers")
    _add_option(parser, "--downloads", str, choices[0], "what members request", choices=choices)
    text = "simultaneous transfers of a member process, to bound its memory (default: no limit)"
    _add_option(parser, "--transfers", parse_count, None, text, dest="max_transfer_count")
    parser.add_argument(
        "--observer",
        action="store_true",
        dest="has_observer",
        help="also time a whole download of each version",
    )
    parser.add_argument(
        "--read-reports",
        action="store_true",
        dest="reads_reports",
        help="each member reads the status and the previous report before its upload",
    )
    text = "rounds whose uploads start only when the previous version's stand-in is stored"
    options = {"nargs": "+", "dest": "stand_in_wait_rounds"}
    _add_option(parser, "--await-stand-in", parse_count, (), text, **options)
    _add_option(parser, "--timeout", float, LoadOptions.timeout, "seconds for any one wait")


def _add_kill_options(parser: ArgumentParser) -> None:
    _add_option(parser, "--kill-round", parse_count, None, "send SIGKILL when this round closes")
    _add_option(parser, "--kill-count", int, 1, "servers to kill, starting at the coordinator")
    _add_option(parser, "--kill-delay", float, 0, "seconds from the close to the first kill")
    _add_option(
        parser, "--kill-seconds", float, 0, "time from the first of those kills to the last"
    )
    _add_option(parser, "--kill-servers", str, (), "names of more servers to kill", nargs="+")


def build_parser(description: str) -> ArgumentParser:
    parser = ArgumentParser(description=description, formatter_class=RawDescriptionHelpFormatter)
    add_command = parser.add_subparsers(dest="command", required=True).add_parser

    local = add_command("local", help="start a local cluster, then time and verify its rounds")
    _add_option(local, "--servers", parse_count, 5, "servers")
    _add_load_options(local)
    _add_kill_options(local)
    _add_option(local, "--restart-seconds", float, None, "restart a killed server after this delay")
    _add_option(local, "--step-encoding", str, DEFAULT_STEP_ENCODING, "encoding of steps")
    _add_option(local, "--directory", Path, None, "keep data, logs and records in this directory")

    model = add_command("model", help="write the initial model")
    _add_workload_options(model)
    _add_option(model, "--output", Path, ..., "safetensors file")

    members = add_command("members", help="run one machine's members against a new deployment")
    _add_load_options(members)
    _add_option(members, "--kits", Path, ..., "directory that holds all member kits")
    _add_option(members, "--shard", parse_shard, "0/1", "I/N: this is machine I of N, from 0")
    _add_option(members, "--output", Path, ..., "file of records", dest="output_path")
    _add_option(members, "--start-at", float, 0, "earliest Unix time of the first upload")

    monitor = add_command("monitor", help="record a server's CPU and memory until SIGTERM")
    _add_option(monitor, "--pid", parse_count, ..., "leader of the server's process group")
    _add_option(monitor, "--name", str, ..., "the server's name, as in /v1/status")
    _add_option(monitor, "--output", Path, ..., "file of records", dest="monitor_path")
    _add_kill_options(monitor)
    _add_stand_ins_flag(monitor, "also record the stand-in worker's share")

    summarize = add_command("summarize", help="print the figures of each round")
    verify = add_command("verify", help="compare every version with a float64 computation")

    network = add_command("network", help="measure all-to-all TCP throughput; run on all machines")
    _add_option(network, "--addresses", parse_addresses, ..., "HOST:PORT,HOST:PORT,...")
    _add_option(network, "--index", int, ..., "index of the address to listen on, from 0")
    _add_option(network, "--seconds", float, 10, "duration")
    _add_option(network, "--streams", parse_count, 2, "connections to each other machine")

    disk = add_command("disk", help="measure the write rate with fsync")
    _add_option(disk, "--directory", Path, ..., "directory on the disk to measure")
    _add_option(disk, "--gigabytes", float, 4, "amount to write")
    _add_option(disk, "--writers", parse_count, 8, "threads")

    for command in (members, monitor):
        text = "for --close-delay, --observer, --stand-ins and --kill-round"
        _add_option(command, "--admin-kit", Path, None, text)
    export = add_command("export", help="copy a finished run's reports and models")
    _add_workload_options(export)
    _add_option(export, "--admin-kit", Path, ..., "the administrator's kit")
    for command in (export, verify):
        _add_option(command, "--directory", Path, ..., "directory of the reports and models")
    text = "output of members and monitor, and the reports.jsonl of export"
    summarize.add_argument("files", type=Path, nargs="+", help=text)
    for command in (local, summarize):
        _add_option(command, "--json", Path, None, "also write the figures to this file")
    for command in (local, verify):
        choices = ("projected", "min-norm")
        _add_option(command, "--strategy", str, choices[0], "servers' strategy", choices=choices)
    return parser
