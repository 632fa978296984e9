"""Export a retained release as a directory: weights, attachments, report, decision and card."""

from __future__ import annotations

import hashlib
import json
import tempfile
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING, Any

from layerfair._support.files import sync_path
from layerfair._support.text import format_ranges
from layerfair.client.attachments import download_attachments
from layerfair.client.errors import ApiError, NoReleaseError
from layerfair.client.file_download import download_file
from layerfair.client.model_card import render_model_card
from layerfair.client.transport import Transport
from layerfair.errors import ConfigurationError, LayerfairError
from layerfair.protocol import attachments as names
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.tensors.model_file import map_weights, save_transformers_copy

if TYPE_CHECKING:  # It needs pydantic, which a member's commands do not load.
    from layerfair.protocol.releases import RetainedRelease


def list_releases(transport: Transport) -> list[RetainedRelease]:
    """Return the releases whose weights are stored. The last one is the current release."""
    document = transport.request_json("GET", "/v1/retained-releases", required_keys=["releases"])
    releases: list[RetainedRelease] = document["releases"]
    return releases


def find_release(transport: Transport, number: int | None) -> RetainedRelease:
    releases = {release["number"]: release for release in list_releases(transport)}
    if not releases:
        raise NoReleaseError
    if number is not None and number not in releases:
        starts = [item for item in releases if item - 1 not in releases]
        ends = [item for item in releases if item + 1 not in releases]
        raise ConfigurationError(
            f"release {number!r} does not exist or is beyond retained_releases; the retained ones "
            f"are {format_ranges(zip(starts, ends, strict=True))}"
        )
    return releases[max(releases) if number is None else number]


def _find_comparison(transport: Transport, report: dict[str, Any]) -> dict[str, Any] | None:
    """Return the report of the release's candidate, which the servers keep for a limited time."""
    if (number := report["candidate_number"]) is None:
        return None
    try:
        return dict(transport.request_json("GET", f"/v1/candidates/{number}"))
    except ApiError as error:
        if error.code == "report_not_found":
            return None
        raise


def _write_files(transport: Transport, release: RetainedRelease, directory: Path) -> None:
    number, path = release["number"], directory / names.MODEL_NAME
    digest = download_file(transport, f"/v1/releases/{number}/model", release["size_bytes"], path)
    if digest != release["digest"]:
        raise LayerfairError(f"received SHA-256 {digest}, expected {release['digest']}")
    tensor_sizes = [array.size for array in map_weights(path)[0].values()]
    if copy_path := save_transformers_copy(path):
        path.rename(directory / names.PUBLISHED_NAME)
        copy_path.rename(path)
    report = transport.request_json("GET", f"/v1/releases/{number}", required_keys=["digest"])
    comparison = _find_comparison(transport, report)
    decision = {key: report[key] for key in ("number", "digest", "origin", "reason", "released_at")}
    attachments = download_attachments(transport, release["version"])
    contents = attachments | {
        names.REPORT_NAME: json.dumps(report, indent=1).encode(),
        names.DECISION_NAME: json.dumps(decision | {"comparison": comparison}, indent=1).encode(),
        names.CARD_NAME: render_model_card(report, comparison, tensor_sizes, attachments).encode(),
    }
    for name, content in contents.items():
        (directory / name).write_bytes(content)
    lines = []
    for path in sorted(directory.iterdir()):
        with path.open("rb") as file:
            lines.append(f"{hashlib.file_digest(file, 'sha256').hexdigest()}  {path.name}\n")
    (directory / names.CHECKSUMS_NAME).write_bytes("".join(lines).encode())


def write_export(transport: Transport, release: RetainedRelease, directory: Path) -> None:
    """Create `directory` with all of its files, or not at all."""
    if directory.exists():
        raise ConfigurationError(f"{directory} already exists; export into a new directory")
    if not directory.parent.is_dir():
        raise ConfigurationError(f"the parent of {directory} is not a directory")
    with tempfile.TemporaryDirectory(prefix=f".{directory.name}.", dir=directory.parent) as parent:
        (staged := Path(parent, "export")).mkdir()
        _write_files(transport, release, staged)
        for path in (*staged.iterdir(), staged):
            sync_path(path)
        staged.rename(directory)
    sync_path(directory.parent)


def export_release(
    kit_directory: str | PathLike[str],
    output_directory: str | PathLike[str],
    number: int | None = None,
    *,
    state_directory: str | PathLike[str] | None = None,
    model_name: str = DEFAULT_MODEL,
) -> int:
    """Write the current release, or release `number`, to a new directory. Return its number."""
    with Transport(
        kit_directory, state_directory=state_directory, model_name=model_name
    ) as transport:
        write_export(transport, release := find_release(transport, number), Path(output_directory))
    return release["number"]
