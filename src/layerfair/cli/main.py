"""The `layerfair` command."""

import sys
from typing import Annotated

import typer

from layerfair.cli import (
    attachment,
    audit,
    backup,
    cluster,
    credential,
    demo,
    init,
    join,
    local_cluster,
    member,
    model,
    models,
    move,
    release,
    report,
    scorer,
    server,
    simulate,
    statistics,
    status,
    verify,
    worker,
)
from layerfair.errors import LayerfairError
from layerfair.protocol.credentials import redact_credentials

# These import the servers' code.
_LINUX_COMMANDS = {"backup", "demo", "init", "local-cluster", "move", "server"}

# Plain tracebacks: rich ones can print local variables, which include credentials.
app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)

app.command("demo")(demo.start_demo)
app.command("simulate")(simulate.simulate)
app.command("verify")(verify.verify_deployment)
app.command("init")(init.initialize_deployment)
app.command("server")(server.start_server)
app.command("worker")(worker.start_worker)
app.command("local-cluster")(local_cluster.run_local_cluster)
app.command("status")(status.show_status)
app.command("report")(report.show_report)
app.command("audit")(audit.show_audit_log)
app.command("join")(join.join_deployment)
app.command("preflight")(join.run_preflight)
app.add_typer(member.app, name="member")
app.add_typer(credential.app, name="credential")
app.add_typer(model.app, name="model")
app.add_typer(models.app, name="models")
app.add_typer(statistics.app, name="statistics")
app.add_typer(release.app, name="release")
app.add_typer(attachment.app, name="attachment")
app.add_typer(scorer.app, name="scorer")
app.add_typer(cluster.app, name="cluster")
app.add_typer(backup.app, name="backup")
app.add_typer(move.app, name="move")


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        typer.echo(f"layerfair {version('layerfair')}")
        raise typer.Exit


@app.callback()
def accept_global_options(
    context: typer.Context,
    show_version: Annotated[
        bool,
        typer.Option(
            "--version", callback=_print_version, is_eager=True, help="Print the version."
        ),
    ] = False,
) -> None:
    """Fair, fault-tolerant federated training."""
    if context.invoked_subcommand in _LINUX_COMMANDS and sys.platform != "linux":
        raise LayerfairError(
            f"`layerfair {context.invoked_subcommand}` needs Linux, and this platform is "
            f"{sys.platform}. Members can train here with a kit from their operator."
        )


def main() -> None:
    try:
        app(prog_name="layerfair")
    except (LayerfairError, OSError) as error:
        print(f"error: {redact_credentials(str(error))}", file=sys.stderr)
        sys.exit(1)
