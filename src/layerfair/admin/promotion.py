"""Make a challenger's release the next version and the release of its champion."""

import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from layerfair.admin.model_upload import upload_model
from layerfair.admin.session import AdminSession
from layerfair.client.file_download import download_file
from layerfair.errors import ConfigurationError, LayerfairError
from layerfair.protocol.models import MODELS_PATH
from layerfair.tensors.model_file import save_missing_metadata

_POLL_SECONDS = 0.1
_PROGRESS_SECONDS = 5.0


def find_objection(comparison: dict[str, Any]) -> str | None:
    """Return why the members' evaluations do not support a promotion, or None if they do."""
    compared, eligible = comparison["compared_member_count"], comparison["eligible_member_count"]
    if (result := comparison["result"]) is None:
        return "no member has scored both current releases"
    if result["challenger_failure_count"] > result["champion_failure_count"]:
        return f"the challenger's loss is NaN or infinite for {result['challenger_failure_count']}"
    if 4 * compared < eligible:
        return f"only {compared} of {eligible} members have compared the releases, under a quarter"
    if (gain := result["worst_decile"]["gain"]) < 0:
        return f"the challenger's {result['metric']} is worse by {-gain:.4g} for the worst 10%"
    harm = result.get("harm")  # Servers of release 0.5.0 omit it.
    return f"the challenger would lose as a candidate, because {harm}" if harm else None


def promote_release(
    challenger: AdminSession,
    champion: AdminSession,
    promotion: dict[str, Any],
    on_wait: Callable[[str], None],
) -> dict[str, Any]:
    """Return the champion's new release. A second call repeats the replacement.

    `promotion` has `challenger_name` and its `comparison`, for the audit log and the model card.
    """
    release_number = promotion["comparison"]["challenger_release"]
    release = challenger.get("/v1/status")["releases"]["current"]
    if release["number"] != release_number:
        raise ConfigurationError(
            f"the challenger's release changed from {release_number} to {release['number']}; "
            "compare again"
        )
    with tempfile.TemporaryDirectory() as directory:
        path, target = (
            Path(directory, "release.safetensors"),
            f"/v1/admin/releases/{release_number}",
        )
        digest = download_file(challenger.transport, f"{target}/model", release["size_bytes"], path)
        if digest != release["digest"]:
            raise LayerfairError(f"received SHA-256 {digest}, expected {release['digest']}")
        metadata = challenger.get(f"/v1/admin/versions/{release['version']}/schema")["metadata"]
        save_missing_metadata(path, digest, metadata, is_replaced=True)
        source = {"model_name": promotion["challenger_name"], "version": release["version"]}
        options = {"buffers": [], "frozen": [], "attachments": source}
        version = upload_model(champion, path, options)["new_version"]
    wait_for_version(champion, version, on_wait)
    body = {"version": version, "promotion": promotion}
    return dict(champion.apply("POST", "/v1/admin/releases", body))


def _refuse_retired_model(session: AdminSession, version: int) -> None:
    name = session.transport.model_name
    states = {model["name"]: model["state"] for model in session.get(MODELS_PATH)["models"]}
    if states[name] == "retired":
        raise LayerfairError(f"model {name} has been retired, so version {version} is cancelled")


def wait_for_version(session: AdminSession, version: int, on_wait: Callable[[str], None]) -> None:
    """Return once the replacement in `version` can be downloaded. Only a retirement cancels it."""
    printed_at = time.monotonic()
    while (status := session.get("/v1/status"))["published_version"] < version:
        time.sleep(_POLL_SECONDS)
        if time.monotonic() - printed_at > _PROGRESS_SECONDS:
            _refuse_retired_model(session, version)
            on_wait(f"Waiting: {status['waiting_reason']}.")
            printed_at = time.monotonic()
    # The server answers this only after it has loaded the new schema.
    session.transport.request_bytes("HEAD", "/v1/model")
