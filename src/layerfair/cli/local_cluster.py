"""`layerfair local-cluster`."""

import json
import shlex
import signal
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, NoReturn

import typer

from layerfair._support.stop_signals import StopFlag, catch_signals
from layerfair.cli import provisioning_options as options
from layerfair.errors import ConfigurationError

if TYPE_CHECKING:
    from layerfair.cluster.local import LocalCluster

POLL_INTERVAL_SECONDS = 0.1


def _run_until_signal(cluster: "LocalCluster", stop_flag: StopFlag) -> NoReturn:
    from layerfair._support.files import replace_file

    cluster.on_wait = lambda: stop_flag.exit_if_set(0)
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
            stop_flag.exit_if_set(0)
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
    from layerfair.supervisor.activation import has_metadata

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
        if not any(has_metadata(server.config) for server in cluster.servers):
            typer.echo(
                "No server has data. If this deployment has never run, create its cluster now "
                f"with: layerfair cluster activate --directory {shlex.quote(str(directory))}"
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
    with catch_signals(signal.SIGINT, signal.SIGTERM, signal.SIGHUP) as stop_flag:
        _run_until_signal(cluster, stop_flag)
