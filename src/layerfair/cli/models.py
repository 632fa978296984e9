"""`layerfair models`."""

from pathlib import Path
from typing import Annotated

import typer

from layerfair._support.text import format_count
from layerfair.cli import provisioning_options as options
from layerfair.cli.assignments import parse_assignments
from layerfair.cli.output import print_json, print_table
from layerfair.cli.session_options import (
    READ_TIMEOUT_SECONDS,
    WRITE_TIMEOUT_SECONDS,
    AsJson,
    KitDirectory,
    Timeout,
    connect,
)
from layerfair.errors import ConfigurationError
from layerfair.protocol.models import MODELS_PATH, check_model_name

app = typer.Typer(
    no_args_is_help=True,
    help="Add, list and retire models. Other commands select one with --model.",
)

Name = Annotated[str, typer.Argument(metavar="NAME", callback=check_model_name)]
MemberIds = Annotated[
    list[str] | None, typer.Option("--member", help="An eligible member's ID. Repeat it for more.")
]
MemberFile = Annotated[
    Path | None,
    typer.Option("--members", help="A list of the eligible members, as for `layerfair init`."),
]


def _read_member_ids(member_ids: list[str] | None, path: Path | None) -> list[str] | None:
    if path is None:
        return member_ids or None
    from layerfair.cluster.member_list import read_member_list

    return [*(member_ids or ()), *read_member_list(path)]


def _parse_source(text: str, includes_history: bool) -> dict[str, object]:
    name, separator, version = text.partition(":")
    if separator and not version.isdecimal():
        raise ConfigurationError(f"--from is {text!r}; expected MODEL or MODEL:VERSION")
    return {
        "model_name": check_model_name(name),
        "version": int(version) if separator else None,
        "includes_history": includes_history,
    }


@app.command("list")
def list_models(
    kit: KitDirectory = None, as_json: AsJson = False, timeout: Timeout = READ_TIMEOUT_SECONDS
) -> None:
    """List the models. A member kit also works, and lists those that the member may train."""
    with connect(kit, timeout, is_member_allowed=True) as session:
        models, is_member = session.get(MODELS_PATH)["models"], session.transport.kit.member_id
    if as_json:
        print_json(models)
        return
    rows = (
        [
            *(model[key] for key in ("name", "state", "published_version", "committed_version")),
            None if is_member else "all" if (ids := model["member_ids"]) is None else len(ids),
            model["champion_name"],
        ]
        for model in models
    )
    print_table(["Model", "State", ">Version", ">Committed", ">Members", "Challenges"], rows)


@app.command("add")
def add_model(
    name: Name,
    path: Annotated[
        Path | None, typer.Argument(metavar="[FILE]", help="The weights, as for `layerfair init`.")
    ] = None,
    source: Annotated[
        str | None,
        typer.Option("--from", metavar="MODEL[:VERSION]", help="Copy this version, not a file."),
    ] = None,
    includes_history: Annotated[
        bool,
        typer.Option(
            "--with-history", help="Also copy the stored updates, which protect absent members."
        ),
    ] = False,
    champion_name: Annotated[
        str | None,
        typer.Option("--challenges", metavar="MODEL", help="Compare it with this model's release."),
    ] = None,
    assignments: Annotated[
        list[str] | None,
        typer.Option("--set", metavar="NAME=VALUE", help="A setting of `layerfair cluster set`."),
    ] = None,
    member_ids: MemberIds = None,
    member_file: MemberFile = None,
    layers: options.Layers = None,
    buffers: options.Buffers = None,
    frozen: options.Frozen = None,
    kit: KitDirectory = None,
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """Add a model with its own rounds, for the same servers and kits. The others keep training.

    All members are eligible unless some are named. The settings start from layerfair.toml.
    """
    from layerfair.admin.model_upload import upload_model

    if (path is None) == (source is None):
        raise ConfigurationError("pass either FILE or --from")
    if includes_history and source is None:
        raise ConfigurationError("--with-history needs --from")
    settings = parse_assignments(assignments)
    request = {
        "source": _parse_source(source, includes_history) if source else None,
        "champion_name": champion_name,
        "member_ids": _read_member_ids(member_ids, member_file),
        "settings": {key.replace("-", "_"): value for key, value in settings.items()},
        "layers": options.parse_layers(layers),
        "buffers": buffers,
        "frozen": frozen,
    }
    with connect(kit, timeout) as session:
        result = upload_model(session, path, request, f"/v1/admin/models/{name}")
    history = f", with {format_count(result['copied_update_count'], 'stored update')}"
    typer.echo(
        f"Model {name} starts at version {result['first_version']} (SHA-256 {result['digest']}) "
        f"for {format_count(result['eligible_member_count'], 'member')}"
        f"{history if includes_history else ''}.\n"
        f'Members select it with model_name="{name}", and commands with --model {name}.'
    )


@app.command("members")
def set_eligible_members(
    name: Name,
    member_ids: MemberIds = None,
    member_file: MemberFile = None,
    includes_all: Annotated[bool, typer.Option("--all", help="Every member, also later.")] = False,
    kit: KitDirectory = None,
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """Set a model's eligible members. Any other loses its pending update and history there."""
    if ((eligible_ids := _read_member_ids(member_ids, member_file)) is None) != includes_all:
        raise ConfigurationError("pass either --all, or --member or --members")
    with connect(kit, timeout) as session:
        session.apply("PUT", f"/v1/admin/models/{name}/members", {"member_ids": eligible_ids})
    count = (
        "all members" if eligible_ids is None else format_count(len(set(eligible_ids)), "member")
    )
    typer.echo(f"Model {name} is available to {count}.")


@app.command("retire")
def retire_model(
    name: Name, kit: KitDirectory = None, timeout: Timeout = WRITE_TIMEOUT_SECONDS
) -> None:
    """End a model's training for ever, and reject its uncommitted updates.

    Its reports, receipts, release, pinned versions and last committed version stay.
    """
    with connect(kit, timeout) as session:
        session.apply("POST", f"/v1/admin/models/{name}/retire")
    typer.echo(f"Model {name} is retired. Its name cannot be used again.")
