"""`layerfair demo`."""

import os
import signal
from typing import Annotated

import typer

from layerfair._support.stop_signals import catch_signals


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

    os.environ["no_proxy"] = "*"  # All servers are on this machine.
    # The servers have their own process groups, so only an orderly exit stops them.
    with catch_signals(signal.SIGINT, signal.SIGTERM, signal.SIGHUP) as stop_flag:
        run_demo(servers, rounds, seed, stop_flag.exit_if_set)
