"""`layerfair model`."""

import os
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from layerfair._support.files import sync_path
from layerfair._support.text import format_count
from layerfair.cli import provisioning_options as options
from layerfair.cli.output import format_size, print_json
from layerfair.cli.release_status import format_release_status
from layerfair.cli.session_options import (
    READ_TIMEOUT_SECONDS,
    WRITE_TIMEOUT_SECONDS,
    AsJson,
    KitDirectory,
    ModelName,
    Timeout,
    connect,
)
from layerfair.cli.version_table import print_versions
from layerfair.errors import ConfigurationError, LayerfairError
from layerfair.protocol.models import DEFAULT_MODEL

if TYPE_CHECKING:
    from layerfair.admin.session import AdminSession

app = typer.Typer(
    no_args_is_help=True,
    help="List, export, release, pin and roll back versions, or replace the model.",
)

_POLL_SECONDS = 0.1
_OTHER_FORMAT_SUFFIXES = (".pt", ".pth", ".ckpt", ".npz", ".h5", ".keras", ".onnx")

Version = Annotated[int, typer.Argument(min=0)]


@app.command("list")
def list_versions(
    model_name: ModelName = DEFAULT_MODEL,
    kit: KitDirectory = None,
    as_json: AsJson = False,
    timeout: Timeout = READ_TIMEOUT_SECONDS,
) -> None:
    """List the retained versions, and show the current release."""
    with connect(kit, timeout, model_name=model_name) as session:
        versions = session.list_versions()
        if as_json:
            print_json(versions)
            return
        status = session.get("/v1/status")
    from layerfair.protocol.status import ReleaseStatus

    print_versions(versions, status["discarded_versions"])
    releases = ReleaseStatus.model_validate(status["releases"])
    typer.echo("\n" + format_release_status(releases, status["member_count"]), nl=False)


def _find_best_release(session: "AdminSession") -> dict[str, Any] | None:
    """Return the current release, unless releases have stalled and a version is better."""
    status = session.get("/v1/status")
    release: dict[str, Any] | None = status["releases"]["current"]
    is_automatic = status["settings"]["release_approval"] == "automatic"
    if not (release and status["releases"]["is_stalled"] and is_automatic):
        return release
    typer.echo(f"Releases have stalled since release {release['number']}.")
    versions = session.list_versions()
    if (best := next((entry for entry in versions if entry["is_best"]), None)) is None:
        return release
    if release["version"] < (status["replacement_version"] or 0) <= best["version"]:
        return None
    return None if best["is_better_than_release"] else release


def _find_version(session: "AdminSession", version: int | None, is_best: bool) -> dict[str, Any]:
    versions = session.list_versions()
    if is_best:
        if best := next((entry for entry in versions if entry["is_best"]), None):
            return best
        raise ConfigurationError(
            "--best needs a release, or a recent version that is committed and evaluated"
        )
    retained = {entry["version"]: entry for entry in versions}
    aborted_versions = {entry["version"] for entry in versions if entry.get("is_aborted")}
    if version is None:
        version = max(retained.keys() - aborted_versions or retained)
    if version in aborted_versions:
        typer.echo(f"Warning: version {version} includes updates that were then rejected.")
    if version not in retained:
        raise ConfigurationError(
            f"version {version} is not retained; the latest is {max(retained)}, "
            "and `layerfair model list` shows the others"
        )
    return retained[version]


@app.command("export")
def export_model(
    version: Annotated[int | None, typer.Argument(min=0, show_default="the latest")] = None,
    is_best: Annotated[
        bool,
        typer.Option(
            "--best",
            help="Export the current release. With none, or a stalled and worse one, the best "
            "recent version.",
        ),
    ] = False,
    output_path: Annotated[
        Path | None,
        typer.Option("--output", "-o", dir_okay=False, show_default="model-VERSION.safetensors"),
    ] = None,
    force: Annotated[bool, typer.Option("--force", help="Replace an existing file.")] = False,
    model_name: ModelName = DEFAULT_MODEL,
    kit: KitDirectory = None,
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """Save a version or the release as a safetensors file, verified against its digest."""
    from layerfair.client.file_download import download_file
    from layerfair.tensors.model_file import save_missing_metadata, save_transformers_copy

    if is_best and version is not None:
        raise ConfigurationError(f"--best and the version {version} exclude each other")
    if output_path and output_path.suffix in _OTHER_FORMAT_SUFFIXES:
        raise ConfigurationError(
            f"--output is {output_path}, but an export is a safetensors file; name it "
            f"{output_path.with_suffix('.safetensors')} and read it with safetensors' load_file"
        )
    with connect(kit, timeout, model_name=model_name) as session:
        if is_best and (entry := _find_best_release(session)):
            kind, number, stem = "release", entry["number"], "release"
        else:
            entry = _find_version(session, version, is_best)
            kind, number, stem = "version", entry["version"], "model"
        path = output_path or Path(f"{stem}-{number}.safetensors")
        if path.exists() and not force:
            raise ConfigurationError(f"{path} already exists; pass --force to replace it")
        if not path.parent.is_dir():
            raise ConfigurationError(f"the directory of --output does not exist: {path.parent}")
        size, expected_digest = entry["size_bytes"], entry["digest"]
        partial_path = path.with_name(f".{path.name}.{os.getpid()}")
        metadata = session.get(f"/v1/admin/versions/{entry['version']}/schema")["metadata"]
        latest_version = session.transport.get_status()["published_version"]
        latest_metadata = session.get(f"/v1/admin/versions/{latest_version}/schema")["metadata"]
        try:
            target = f"/v1/admin/{kind}s/{number}/model"
            digest = download_file(session.transport, target, size, partial_path)
            if digest != expected_digest:
                raise LayerfairError(f"received SHA-256 {digest}, expected {expected_digest}")
            partial_path.replace(path)
            sync_path(path.parent)
        finally:
            partial_path.unlink(missing_ok=True)
    typer.echo(f"Wrote {kind} {number} to {path} ({format_size(size)}, SHA-256 {digest}).")
    if schema_path := save_missing_metadata(path, digest, metadata, metadata != latest_metadata):
        typer.echo(f"Keep {schema_path} beside it: it has the model's layers and buffers.")
    if copy_path := save_transformers_copy(path):
        typer.echo(
            "Transformers 4 refuses this version's header, which has no `format` entry. "
            f"{copy_path} has the same tensors, with that entry."
        )


@app.command("release")
def release_model(
    version: Annotated[int | None, typer.Argument(min=0, show_default=False)] = None,
    candidate: Annotated[
        int | None, typer.Option(min=1, help="Release this candidate, which awaits approval.")
    ] = None,
    model_name: ModelName = DEFAULT_MODEL,
    kit: KitDirectory = None,
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """Make a retained version the next release, which members deploy. Training is not affected."""
    if (version is None) == (candidate is None):
        raise ConfigurationError("pass either VERSION or --candidate")
    body = {"version": version} if candidate is None else {"candidate": candidate}
    with connect(kit, timeout, model_name=model_name) as session:
        release = session.apply("POST", "/v1/admin/releases", body)
    source = f"Version {version}" if candidate is None else f"Candidate {candidate}"
    typer.echo(f"{source} is release {release['number']} (SHA-256 {release['digest']}).")


@app.command("pin")
def pin_version(
    version: Version,
    model_name: ModelName = DEFAULT_MODEL,
    kit: KitDirectory = None,
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """Keep a version until it is unpinned."""
    with connect(kit, timeout, model_name=model_name) as session:
        session.apply("PUT", f"/v1/admin/versions/{version}/pin")
    typer.echo(f"Version {version} is pinned.")


@app.command("unpin")
def unpin_version(
    version: Version,
    model_name: ModelName = DEFAULT_MODEL,
    kit: KitDirectory = None,
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """Let a version expire. One that is older than retained_versions is deleted at once."""
    with connect(kit, timeout, model_name=model_name) as session:
        session.apply("DELETE", f"/v1/admin/versions/{version}/pin")
    typer.echo(f"Version {version} is not pinned.")


@app.command("replace")
def replace_model(
    path: Annotated[
        Path, typer.Argument(metavar="FILE", help="The new weights, as for `layerfair init`.")
    ],
    layers: options.Layers = None,
    buffers: options.Buffers = None,
    frozen: options.Frozen = None,
    model_name: ModelName = DEFAULT_MODEL,
    kit: KitDirectory = None,
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """Publish a model with other tensors as the next version, rejecting updates for the old one.

    Members keep their kits. A tensor that keeps its name keeps its layer, and stays a buffer or
    frozen, unless the option or the file says otherwise.
    """
    from layerfair.admin.model_upload import upload_model
    from layerfair.admin.promotion import wait_for_version

    patterns = {"layers": options.parse_layers(layers), "buffers": buffers, "frozen": frozen}
    with connect(kit, timeout, model_name=model_name) as session:
        result = upload_model(session, path, patterns)
        version = result["new_version"]
        typer.echo(
            f"Stored {path} for version {version}: "
            f"{format_count(result['tensor_count'], 'tensor')} "
            f"({result['frozen_tensor_count']} frozen), "
            f"{format_count(result['trainable_layer_count'], 'trainable layer')}."
        )
        wait_for_version(session, version, typer.echo)
    typer.echo(
        f"Version {version} is published (SHA-256 {result['digest']}). "
        "Members need the new model definition, and keep their kits."
    )


def _is_release_change_pending(status: dict[str, Any], version: int) -> bool:
    """Return whether the publication of the rollback to `version` will replace the release."""
    release = status["releases"]["current"]
    is_automatic = status["settings"]["release_approval"] == "automatic"
    return bool(
        status["pending_rollback"] and is_automatic and release and release["version"] > version
    )


@app.command("rollback")
def roll_back_model(
    version: Version,
    model_name: ModelName = DEFAULT_MODEL,
    kit: KitDirectory = None,
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """Publish an earlier version's weights as a new version, rejecting the open round's updates."""
    with connect(kit, timeout, model_name=model_name) as session:
        session.apply("POST", "/v1/admin/rollback", {"version": version})
        typer.echo(
            f"The open round closes now, and will publish the weights of version {version} as a "
            "new version. `layerfair status` shows its progress."
        )
        deadline = time.monotonic() + timeout
        while _is_release_change_pending(status := session.get("/v1/status"), version):
            if time.monotonic() > deadline:
                typer.echo(f"Version {version} becomes the release once that is published.")
                return
            time.sleep(_POLL_SECONDS)
    release = status["releases"]["current"]
    if release and release["version"] > version:
        typer.echo(
            f"Members still deploy release {release['number']} (version {release['version']}). "
            f"To replace it, run `layerfair model release {version}`."
        )
