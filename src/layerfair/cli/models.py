"""`layerfair models`."""

from pathlib import Path
from typing import Annotated, Any

import typer

from layerfair._support.text import format_count
from layerfair.cli import provisioning_options as options
from layerfair.cli.assignments import parse_assignments
from layerfair.cli.output import format_score, print_json, print_table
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
    help="Add, list, compare, promote and retire models. Other commands select one with --model.",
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
        typer.Option("--from", metavar="MODEL[:VERSION]", help="Copy a committed version."),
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
    from layerfair.admin.access import save_access_list

    if ((eligible_ids := _read_member_ids(member_ids, member_file)) is None) != includes_all:
        raise ConfigurationError("pass either --all, or --member or --members")
    with connect(kit, timeout) as session:
        session.apply("PUT", f"/v1/admin/models/{name}/members", {"member_ids": eligible_ids})
        save_access_list(session)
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
    from layerfair.admin.access import save_access_list

    with connect(kit, timeout) as session:
        session.apply("POST", f"/v1/admin/models/{name}/retire")
        save_access_list(session)
    typer.echo(f"Model {name} is retired. Its name cannot be used again.")


def _print_comparison(name: str, comparison: dict[str, Any]) -> None:
    champion_name = comparison["champion_name"]
    typer.echo(
        f"Release of {name}: {comparison['challenger_release'] or 'none'}. "
        f"Release of {champion_name}: {comparison['champion_release'] or 'none'}. "
        f"{comparison['compared_member_count']} of "
        f"{format_count(comparison['eligible_member_count'], 'member')} have compared them."
    )
    if (result := comparison["result"]) is None:
        return
    rows = (
        [
            label,
            result[key]["member_count"],
            *(format_score(result[key][column]) for column in ("challenger", "champion")),
            f"{result[key]['gain']:+.4f}",
            format_score(result[key]["standard_error"]),
        ]
        for label, key in (("Worst 10%", "worst_decile"), ("All", "all_members"))
    )
    headers = [">Members", f">{name}", f">{champion_name}", ">Gain", ">Standard error"]
    print_table([result["metric"], *headers], rows)
    if harmed_ids := comparison.get("harmed_member_ids"):
        typer.echo(f"{name} is clearly worse for {', '.join(harmed_ids)}, as last compared.")
    for model_name, role in ((name, "challenger"), (champion_name, "champion")):
        if count := result[f"{role}_failure_count"]:
            members = format_count(count, "member")
            typer.echo(f"The loss of {model_name} is NaN or infinite for {members}.")


@app.command("compare")
def compare_models(
    name: Name,
    kit: KitDirectory = None,
    as_json: AsJson = False,
    timeout: Timeout = READ_TIMEOUT_SECONDS,
) -> None:
    """Show the members' scores of a challenger's release and its champion's, on the same rows."""
    with connect(kit, timeout, model_name=name) as session:
        comparison = session.get("/v1/admin/comparison")
    if as_json:
        print_json(comparison)
    else:
        _print_comparison(name, comparison)


@app.command("promote")
def promote_challenger(
    name: Name,
    force: Annotated[
        bool, typer.Option("--force", help="Also if the comparison does not support it.")
    ] = False,
    kit: KitDirectory = None,
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """Replace the champion's model and its release by the challenger's release."""
    from layerfair.admin.promotion import find_objection, promote_release

    with connect(kit, timeout, model_name=name) as challenger:
        _print_comparison(name, comparison := challenger.get("/v1/admin/comparison"))
        if (number := comparison["challenger_release"]) is None:
            raise ConfigurationError(f"model {name} has no release yet")
        if not force and (objection := find_objection(comparison)):
            raise ConfigurationError(f"{objection}; pass --force to promote it anyway")
        promotion = {"challenger_name": name, "comparison": comparison}
        with connect(kit, timeout, model_name=comparison["champion_name"]) as champion:
            release = promote_release(challenger, champion, promotion, typer.echo)
            theirs, ours = (s.get("/v1/admin/settings")["settings"] for s in (champion, challenger))
        states = {model["name"]: model["state"] for model in challenger.get(MODELS_PATH)["models"]}
    typer.echo(
        f"Release {release['number']} of {comparison['champion_name']} has the weights of release "
        f"{number} of {name}, and its training continues from them."
        + (f" {name} trains until it is retired." if states[name] == "training" else "")
    )
    if differences := [f"{k}={v}" for k, v in ours.items() if k != "paused" and theirs[k] != v]:
        typer.echo(
            "To adopt its settings too, run: layerfair cluster set "
            f"--model {comparison['champion_name']} {' '.join(differences)}"
        )
