"""Check whether this machine can take part with a member's kit. Nothing changes on the servers."""

import shutil
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass
from os import PathLike
from tempfile import TemporaryFile
from typing import Literal

from layerfair._support.files import create_directory, sync_descriptor
from layerfair.client.call import Call
from layerfair.client.errors import AuthenticationError
from layerfair.client.transport import Transport
from layerfair.errors import LayerfairError

Outcome = Literal["ok", "warning", "failed"]
# The model, a download in progress, an update, a candidate and a release.
_STORED_MODEL_COUNT = 5


@dataclass(frozen=True)
class Check:
    name: str
    outcome: Outcome
    detail: str


def _check_permissions(transport: Transport) -> Iterator[Check]:
    path = transport.kit.directory / "credential"
    is_reachable = transport.kit.directory.stat().st_mode & 0o001
    if sys.platform != "win32" and is_reachable and path.stat().st_mode & 0o004:
        yield Check("permissions", "warning", f"every user can read {path}; run chmod 600 on it")


def _check_state_directory(transport: Transport, model_size: int) -> Check:
    directory, required_bytes = transport.state_directory, _STORED_MODEL_COUNT * model_size
    try:
        create_directory(directory)
        with TemporaryFile(dir=directory, buffering=0) as file:
            file.write(b"\0")
            sync_descriptor(file.fileno())
    except OSError as error:
        return Check("state", "failed", f"cannot write to {directory}: {error}")
    free_bytes = shutil.disk_usage(directory).free
    detail = f"{directory} has {free_bytes / 1e6:.0f} MB free"
    if free_bytes < required_bytes:
        return Check("state", "failed", f"{detail}, and needs {required_bytes / 1e6:.0f} MB")
    return Check("state", "ok", detail)


def _check_servers(transport: Transport) -> Iterator[Check]:
    """A probe ends by itself. One ready server is enough to train, but leaves no failover."""
    probes = [transport.pool.start_probe(url) for url in sorted(transport.pool.urls)]
    while any(probe.duration is None for probe in probes):
        time.sleep(0.02)
    outcome: Outcome = "warning" if any(probe.is_ready for probe in probes) else "failed"
    for probe in probes:
        if probe.is_ready:
            yield Check("server", "ok", f"{probe.url} is ready, and its certificate is verified")
        else:
            yield Check("server", outcome, f"{probe.url}: {probe.error}")


def _fetch_model_size(call: Call) -> int:
    with call.open_response("HEAD", "/v1/model") as connection:
        connection.read_body()
        return int(connection.response.headers.get("Layerfair-Size", 0))


def _check_credential(transport: Transport) -> tuple[Check, int]:
    """Also return the model's size, or 0 if it is unknown."""
    try:
        member_id = transport.get_status()["member_id"]
        model_size = transport.execute("HEAD /v1/model", _fetch_model_size, None)
    except AuthenticationError as error:
        detail = f"{error}; after `layerfair join`, the operator must still approve it"
        return Check("credential", "failed", detail), 0
    except LayerfairError as error:
        return Check("credential", "failed", f"it cannot be checked: {error}"), 0
    if member_id != transport.kit.member_id:
        detail = f"it belongs to {member_id!r}, and kit.json names {transport.kit.member_id!r}"
        return Check("credential", "failed", detail), model_size
    return Check("credential", "ok", f"the servers accept it as {member_id!r}"), model_size


def run_preflight(
    kit_directory: str | PathLike[str],
    *,
    state_directory: str | PathLike[str] | None = None,
    retry_timeout: float = 10.0,
) -> list[Check]:
    """Return the checks of the kit, its credential, each server and the state directory."""
    try:
        transport = Transport(
            kit_directory, retry_timeout=retry_timeout, state_directory=state_directory
        )
    except (LayerfairError, OSError) as error:
        return [Check("kit", "failed", str(error))]
    with transport:
        if (kit := transport.kit).member_id is None:
            return [Check("kit", "failed", f"{kit.directory} is not a member's kit")]
        credential_check, model_size = _check_credential(transport)
        return [
            Check("kit", "ok", f"{kit.directory} is the kit of {kit.member_id!r}"),
            *_check_permissions(transport),
            *_check_servers(transport),
            credential_check,
            _check_state_directory(transport, model_size),
        ]
