"""`layerfair join` and `layerfair preflight`, which members run."""

from dataclasses import asdict
from pathlib import Path
from typing import Annotated

import typer

from layerfair.cli.output import print_json, print_table
from layerfair.cli.session_options import (
    READ_TIMEOUT_SECONDS,
    WRITE_TIMEOUT_SECONDS,
    AsJson,
    Timeout,
)
from layerfair.errors import LayerfairError


def join_deployment(
    invitation_path: Annotated[Path, typer.Argument(metavar="INVITATION")],
    kit_directory: Annotated[
        Path, typer.Option("--output", file_okay=False, help="Receives your kit.")
    ] = Path("kit"),
    wait_seconds: Annotated[
        float, typer.Option("--wait", min=0, help="Fail unless approved within these seconds.")
    ] = 0.0,
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """Create your kit from an invitation. Run it again to see whether it is approved."""
    from layerfair.client import joining

    result = joining.join_deployment(invitation_path, kit_directory, retry_timeout=timeout)
    typer.echo(f"The kit of {result.member_id} is in {kit_directory}. Keep it secret.")
    if not result.is_approved:
        typer.echo(f"It awaits approval. Tell the operator its fingerprint: {result.fingerprint}")
    if wait_seconds and not result.is_approved:
        result = joining.join_deployment(
            invitation_path, kit_directory, wait_seconds=wait_seconds, retry_timeout=timeout
        )
        if not result.is_approved:
            raise LayerfairError(f"the operator has not approved the kit within {wait_seconds:g} s")
    if result.is_approved:
        typer.echo("It is approved. `layerfair preflight` checks this machine.")


def run_preflight(
    kit: Annotated[Path, typer.Option(envvar="LAYERFAIR_KIT", help="Your kit.")] = Path("kit"),
    state_directory: Annotated[
        Path | None, typer.Option(help="As in your training script.", show_default="KIT/state")
    ] = None,
    as_json: AsJson = False,
    timeout: Timeout = READ_TIMEOUT_SECONDS,
) -> None:
    """As a member, check your kit, its credential, the servers and your disk."""
    from layerfair.client import preflight

    checks = preflight.run_preflight(kit, state_directory=state_directory, retry_timeout=timeout)
    if as_json:
        print_json(list(map(asdict, checks)))
    else:
        print_table(["Check", "Outcome", "Detail"], ([c.name, c.outcome, c.detail] for c in checks))
    if failures := [check for check in checks if check.outcome == "failed"]:
        raise LayerfairError(f"the {failures[0].name} check failed: {failures[0].detail}")
