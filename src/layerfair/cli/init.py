"""`layerfair init`."""

import shlex
from pathlib import Path
from typing import Annotated

import typer

from layerfair._support.quorum import get_minority_count
from layerfair.cli import provisioning_options as options
from layerfair.cli.sites import list_site_warnings


def initialize_deployment(
    model: Annotated[Path, typer.Option(help="The initial weights, as a safetensors file.")],
    members: options.Members,
    servers: options.Servers = None,
    directory: Annotated[Path, typer.Option(help="The output directory.")] = Path("deployment"),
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
    """Provision a deployment: certificates, server directories and kits.

    Without --server, it has one server at localhost.
    """
    from layerfair.cluster.provisioning import DeploymentPlan, provision_deployment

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
    plan = DeploymentPlan(
        model_path=model,
        servers=options.parse_servers(servers or ["localhost"]),
        member_ids=options.resolve_member_ids(members, id_column),
        settings={"rounds": rounds},
        layers=options.parse_layers(layers),
        buffers=buffers or (),
        frozen=frozen or (),
    )
    deployment = provision_deployment(directory, plan)
    server_count = len(plan.servers)
    typer.echo(
        f"Servers: {server_count}, of which {get_minority_count(server_count)} may fail. "
        "Copy each directory to its host and run `layerfair server DIRECTORY` there."
    )
    for server in plan.servers:
        typer.echo(f"  {deployment.servers_directory / server.name}  ->  {server.url}")
    typer.echo("Then create the cluster, once, from this machine:")
    typer.echo(f"  layerfair cluster activate --directory {shlex.quote(str(directory))}")
    typer.echo(f"Members: {len(plan.member_ids)}. Send each its own kit, privately.")
    typer.echo(f"  {deployment.members_directory}")
    typer.echo(f"Administrator kit:\n  {deployment.admin_kit}")
    typer.echo("Certificate authority. Keep it secret and off the servers; renewal needs it.")
    typer.echo(f"  {deployment.authority_directory}")
    if not servers:
        typer.echo("Note: only this machine can reach localhost. For others, pass --server HOST.")
    if server_count % 2 == 0:
        typer.echo(
            f"Note: {server_count} servers tolerate no more failures than {server_count - 1}."
        )
    for warning in list_site_warnings([(server.site, True) for server in plan.servers]):
        typer.echo(warning)
    if rounds.min_updates > len(plan.member_ids):
        typer.echo(
            f"Note: no round closes until there are min_updates = {rounds.min_updates} members."
        )
