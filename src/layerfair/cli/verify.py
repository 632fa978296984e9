"""`layerfair verify`."""

import json
import signal
import sys
import time
from collections import Counter
from dataclasses import asdict
from functools import partial
from itertools import islice
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from layerfair._support.stop_signals import catch_signals
from layerfair._support.text import format_count
from layerfair.cli.session_options import ModelName
from layerfair.errors import ConfigurationError
from layerfair.protocol.models import DEFAULT_MODEL, MODELS_PATH

if TYPE_CHECKING:
    from layerfair.verification import CheckResult

_EXAMPLES_PER_CHECK = 3
_POLL_SECONDS = 0.1
_PROGRESS_INTERVAL_SECONDS = 10.0


def verify_deployment(
    directory: Annotated[
        Path | None,
        typer.Argument(
            help="A new test deployment's directory, with the kits under members/. "
            "Omit it to check an existing history again."
        ),
    ] = None,
    history_directory: Annotated[
        Path, typer.Option("--history", help="The directory of the recorded history.")
    ] = Path("history"),
    seconds: Annotated[
        float, typer.Option(min=1, help="How long the members run. Ctrl-C ends the run earlier.")
    ] = 60,
    member_count: Annotated[
        int, typer.Option("--members", min=2, help="The most member kits to use.")
    ] = 32,
    seed: Annotated[int, typer.Option(help="Seeds the members' choices.")] = 0,
    model_name: ModelName = DEFAULT_MODEL,
    as_json: Annotated[bool, typer.Option("--json", help="Print the result as JSON.")] = False,
) -> None:
    """Run simulated members against a test deployment, and check every promise.

    Inject faults while it runs. The exit status is 1 if a promise was violated.
    """
    from layerfair.verification import check_history, load_history

    if directory is not None:
        kits = sorted(path.parent for path in directory.glob("members/*/kit.json"))
        if not kits:
            raise ConfigurationError(f"{directory / 'members'} holds no member kit")
        kits = list(islice(filter(partial(_is_eligible, model_name), kits), member_count))
        if not kits:
            raise ConfigurationError(
                f"no kit in {directory / 'members'} is eligible for model {model_name!r}"
            )
        _run_workload(kits, history_directory, seconds, seed, model_name)
    result = check_history(load_history(history_directory))
    typer.echo(json.dumps(asdict(result)) if as_json else _format_result(result))
    if result.violations:
        raise typer.Exit(1)


def _is_eligible(model_name: str, kit_directory: Path) -> bool:
    from layerfair.client.transport import Transport

    if model_name == DEFAULT_MODEL:
        return True
    with Transport(kit_directory) as transport:
        models = transport.request_json("GET", MODELS_PATH, required_keys=["models"])["models"]
    return any(model["name"] == model_name for model in models)


def _run_workload(
    kits: list[Path], history_directory: Path, seconds: float, seed: int, model_name: str
) -> None:
    from layerfair.verification import Workload

    with Workload(kits, history_directory, seed, model_name=model_name) as workload:
        deadline = time.monotonic() + seconds
        progress_time = time.monotonic() + _PROGRESS_INTERVAL_SECONDS
        with catch_signals(signal.SIGINT) as stop_flag:
            while not stop_flag.signal_number and time.monotonic() < deadline:
                time.sleep(_POLL_SECONDS)
                if time.monotonic() < min(progress_time, deadline):
                    continue
                progress_time += _PROGRESS_INTERVAL_SECONDS
                print(
                    f"version {workload.latest_version}, "
                    f"{workload.acknowledgement_count} updates acknowledged",
                    file=sys.stderr,
                )
        print("Finishing the last round, and reading all receipts and reports.", file=sys.stderr)


def _format_result(result: "CheckResult") -> str:
    receipts = ", ".join(f"{count} {state}" for state, count in result.receipt_counts.items())
    lines = [
        f"Requests:        {sum(result.response_counts.values())}",
        f"Updates:         {receipts or 'none'}",
        f"Rounds replayed: {result.replayed_round_count}",
        f"Longest gap between acknowledgements: {result.longest_gap_seconds:.1f} s",
    ]
    for check, count in Counter(violation.check for violation in result.violations).items():
        details = [violation.detail for violation in result.violations if violation.check == check]
        lines.append(f"{check}: {format_count(count, 'violation')}")
        lines += [f"  {detail}" for detail in details[:_EXAMPLES_PER_CHECK]]
    return "\n".join(lines if result.violations else [*lines, "No violation."])
