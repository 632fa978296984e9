"""`layerfair demo`."""

import os
import signal
import sys
from typing import Annotated

import typer


def start_demo(
    servers: Annotated[
        int,
        typer.Option(help="More than one needs etcd. With 3 or more, a minority is killed."),
    ] = 1,
    rounds: Annotated[
        int | None, typer.Option(min=1, help="Round count.", show_default="the scenario's")
    ] = None,
    seed: Annotated[int, typer.Option(min=0, help="Seed of the synthetic data.")] = 0,
) -> None:
    """Train on real local servers, and compare fair aggregation with plain averaging."""
    from layerfair.demo.runner import run_demo

    # The servers have their own process groups, so only an orderly exit stops them.
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, lambda number, _: sys.exit(128 + number))
    os.environ["no_proxy"] = "*"  # All servers are on this machine.
    run_demo(servers, rounds, seed)
