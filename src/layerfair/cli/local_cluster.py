"""`layerfair local-cluster`."""

import json
import shlex
import signal
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, NoReturn

import typer

from layerfair.cli import provisioning_options as options
from layerfair.errors import ConfigurationError

if TYPE_CHECKING:
    from layerfair.cluster.local import LocalCluster

# By name, because Windows imports this module too and has no SIGHUP.
_STOP_SIGNALS = [item for item in signal.Signals if item.name in ("SIGINT", "SIGTERM", "SIGHUP")]
POLL_INTERVAL_SECONDS = 0.1


def _exit_on_signal(*_: object) -> NoReturn:
    for signal_number in _STOP_SIGNALS:  # A second signal must not interrupt the shutdown.
        signal.signal(signal_number, signal.SIG_IGN)
    raise SystemExit(0)


def _run_until_signal(cluster: "LocalCluster") -> NoReturn:
    from layerfair._support.files import replace_file

    for signal_number in _STOP_SIGNALS:
        if signal_number != signal.SIGHUP or signal.getsignal(signal_number) != signal.SIG_IGN:
            signal.signal(signal_number, _exit_on_signal)
    description_path = cluster.directory / "cluster.json"
    description_path.unlink(missing_ok=True)
    with cluster:
        replace_file(description_path, json.dumps(cluster.describe(), indent=2).encode(), 0o644)
        for server in cluster.servers:
            typer.echo(f"{server.config.address.name}  {server.url}  log: {server.log_path}")
        typer.echo(f"Inspect it with: layerfair status --kit {shlex.quote(str(cluster.admin_kit))}")
        typer.echo(f"Ready. Kits are listed in {description_path}. Press Ctrl-C to stop.")
        running = list(cluster.servers)
        while True:
            time.sleep(POLL_INTERVAL_SECONDS)
            for server in [server for server in running if not server.is_running()]:
                running.remove(server)
                server.kill()  # Once the process group is empty, its ID may be reused.
                typer.echo(f"{server.config.address.name} exited; see {server.log_path}", err=True)


def run_local_cluster(
    directory: Annotated[
        Path, typer.Option(help="Holds the whole cluster. An existing cluster is resumed.")
    ],
    model: Annotated[
        Path | None, typer.Option(help="The initial weights, as a safetensors file.")
    ] = None,
    servers: Annotated[int | None, typer.Option(help="Server count.", show_default="1")] = None,
    members: options.Members = "10",
    id_column: options.IdColumn = None,
    layers: options.Layers = None,
    buffers: options.Buffers = None,
    frozen: options.Frozen = None,
    round_seconds: options.RoundSeconds = None,
    evaluation_timeout: options.EvaluationTimeout = None,
    min_updates: options.MinUpdates = None,
    max_staleness: options.MaxStaleness = None,
    retained_versions: options.RetainedVersions = None,
    strategy: options.Strategy = None,
    step_encoding: options.StepEncoding = None,
    release_interval: options.ReleaseInterval = None,
    release_approval: options.ReleaseApproval = None,
    primary_metric: options.PrimaryMetric = None,
    alert_rate: options.AlertRate = None,
) -> None:
    """Provision a deployment and run all of its servers on this machine."""
    from layerfair.cluster.local import LocalCluster
    from layerfair.cluster.provisioning import Deployment

    rounds = options.parse_round_settings(
        round_seconds=round_seconds,
        evaluation_timeout=evaluation_timeout,
        min_updates=min_updates,
        max_staleness=max_staleness,
        retained_versions=retained_versions,
        strategy=strategy,
        step_encoding=step_encoding,
        release_interval=release_interval,
        release_approval=release_approval,
        primary_metric=primary_metric,
        alert_rate=alert_rate,
    )
    if Deployment(directory).servers_directory.exists():
        cluster = LocalCluster.open(directory)
        if servers not in (None, len(cluster.servers)):
            raise ConfigurationError(
                f"--servers is {servers}, but {directory} holds a cluster of {len(cluster.servers)}"
            )
        typer.echo(
            f"Resuming the cluster in {directory} with its own model, members and settings. "
            "Change them with `layerfair member` and `layerfair cluster set`."
        )
    elif model is None:
        raise ConfigurationError(f"--model is required, because {directory} holds no cluster yet")
    else:
        cluster = LocalCluster.create(
            directory,
            model,
            server_count=1 if servers is None else servers,
            member_ids=options.resolve_member_ids(members, id_column),
            rounds=rounds,
            layers=options.parse_layers(layers),
            buffers=buffers or (),
            frozen=frozen or (),
        )
    _run_until_signal(cluster)
