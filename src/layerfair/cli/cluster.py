"""`layerfair cluster`."""

import shlex
from pathlib import Path
from typing import Annotated, Any

import typer

from layerfair._support.quorum import get_minority_count
from layerfair.cli import machines
from layerfair.cli.assignments import parse_assignments
from layerfair.cli.output import print_json, print_table
from layerfair.cli.session_options import (
    WRITE_TIMEOUT_SECONDS,
    AsJson,
    KitDirectory,
    ModelName,
    Timeout,
    connect,
)
from layerfair.protocol.models import DEFAULT_MODEL

app = typer.Typer(no_args_is_help=True, help="Change settings and maintain servers.")


def _print_wait(problem: str) -> None:
    typer.echo(f"Waiting: {problem}", err=True)


def _patch_settings(
    kit: Path | None, model_name: str, timeout: float, patch: dict[str, Any]
) -> Any:
    from layerfair.admin.settings import patch_settings

    with connect(kit, timeout, model_name=model_name) as session:
        return patch_settings(session, patch)


@app.command("activate")
def activate_servers(
    directory: machines.DeploymentDirectory = Path("deployment"),
    timeout: Annotated[float, typer.Option(min=0, help="Seconds until it fails.")] = 600,
    never_started: Annotated[
        bool,
        typer.Option(
            "--never-started",
            help="For a directory from before 0.5: state that none of its servers has ever run.",
        ),
    ] = False,
    seals_running: Annotated[
        bool,
        typer.Option(
            "--seal-running",
            help="After a restore: permanently seal old servers that still run.",
        ),
    ] = False,
) -> None:
    """Create the cluster from its running servers, once after `init` or a restore.

    If it is interrupted, run it again.
    """
    from layerfair.cluster.activation import activate_cluster
    from layerfair.cluster.provisioning import Deployment

    deployment = Deployment(directory)
    activate_cluster(deployment, timeout, _print_wait, never_started, seals_running)
    typer.echo(
        "The cluster is active. A server that starts later joins it. Wait until all are healthy "
        f"with: layerfair cluster wait --kit {shlex.quote(str(deployment.admin_kit))}"
    )


@app.command("pause")
def pause_training(
    model_name: ModelName = DEFAULT_MODEL,
    kit: KitDirectory = None,
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """Keep the open round open. Uploads, downloads and a round that has closed continue."""
    _patch_settings(kit, model_name, timeout, {"paused": True})
    typer.echo("Training is paused: no round closes until `layerfair cluster resume`.")


@app.command("resume")
def resume_training(
    model_name: ModelName = DEFAULT_MODEL,
    kit: KitDirectory = None,
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """Let rounds close again."""
    _patch_settings(kit, model_name, timeout, {"paused": None})
    typer.echo("Training is running.")


@app.command("set")
def set_settings(
    assignments: Annotated[
        list[str] | None,
        typer.Argument(
            metavar="[NAME=VALUE]...",
            help="Such as round_seconds=300. NAME=default returns to layerfair.toml's value.",
        ),
    ] = None,
    model_name: ModelName = DEFAULT_MODEL,
    kit: KitDirectory = None,
    as_json: AsJson = False,
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """Change round settings while running, and show all of them."""
    values = parse_assignments(assignments)
    patch = {name.replace("-", "_"): value for name, value in values.items()}
    result = _patch_settings(kit, model_name, timeout, patch)
    if as_json:
        print_json(result)
        return
    rows = (
        [name, value, "override" if name in result["overrides"] else "configured"]
        for name, value in result["settings"].items()
    )
    print_table(["Setting", "Value", "Source"], rows)


@app.command("reject-round")
def reject_round(
    number: Annotated[int, typer.Argument(min=1, metavar="ROUND")],
    model_name: ModelName = DEFAULT_MODEL,
    kit: KitDirectory = None,
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """Reject the updates of a closed round whose computation keeps failing."""
    with connect(kit, timeout, model_name=model_name) as session:
        session.apply("POST", f"/v1/admin/rounds/{number}/reject")
    typer.echo(
        f"Round {number} is rejected: it applies no update and no rollback, and publishes the "
        "current weights unchanged."
    )


@app.command("wait")
def wait_for_health(
    kit: KitDirectory = None,
    timeout: Annotated[float, typer.Option(min=0, help="Seconds until it fails.")] = 3600,
) -> None:
    """Wait until every server is healthy and repaired, so that the next one can be stopped."""
    from layerfair.admin.health import wait_until_healthy

    with connect(kit, timeout) as session:
        server_count = wait_until_healthy(session, timeout, _print_wait)
    if spare_count := get_minority_count(server_count):
        typer.echo(f"All {server_count} servers are healthy; {spare_count} can be stopped.")
    else:
        typer.echo("Every server is healthy. Stopping one delays rounds until it runs again.")


@app.command("rotate-admin")
def rotate_administrator(
    kit: KitDirectory = None, timeout: Timeout = WRITE_TIMEOUT_SECONDS
) -> None:
    """Replace the credential in this administrator kit. If it is interrupted, run it again."""
    from layerfair.admin.kits import rotate_administrator_credential

    with connect(kit, timeout) as session:
        rotate_administrator_credential(session)
    typer.echo(
        "The old credential no longer works. Update its copies from\n"
        f"  {session.transport.kit.directory / 'credential'}"
    )


app.command("replace")(machines.replace_server)
app.command("renew-certificates")(machines.renew_certificates)
