"""Move a running deployment to other servers: copy, seal, copy the rest, activate, open.

All progress is stored in the two deployments, so every function here can be run again.
"""

import io
import math
import os
import shutil
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from layerfair._support.files import create_directory
from layerfair._support.quorum import get_minority_count
from layerfair._support.serialization import decode_json, encode_json
from layerfair.admin.access import save_access_list
from layerfair.admin.backup import CopiedSnapshot, ProgressCallback, SnapshotSource
from layerfair.admin.health import fetch_status
from layerfair.admin.kit_record import (
    MOVE_KIT_NAME,
    MOVE_SOURCE_FILE_NAME,
    KitRecord,
    extend_file,
    extend_record,
    get_record_directory,
    read_record,
)
from layerfair.admin.session import AdminSession, open_session
from layerfair.admin.successor import copy_kits, link_successor, list_old_urls, write_successor
from layerfair.backup.manifest import FORMAT_VERSION, Manifest, get_object_name
from layerfair.client.call import Call
from layerfair.client.errors import RequestTimeoutError
from layerfair.client.state import lock_file
from layerfair.client.transport import Transport
from layerfair.cluster.activation import ActivationTimeoutError, activate_cluster
from layerfair.cluster.locks import lock_directory
from layerfair.cluster.maintenance import check_deployment_id
from layerfair.cluster.provisioning import Deployment, stage_deployment
from layerfair.compute.disk_reserve import get_round_bytes
from layerfair.config import ServerAddress
from layerfair.coordinator.bootstrap import BootstrapFile
from layerfair.deployment_id import read_deployment_id
from layerfair.errors import ConfigurationError, UnavailableError
from layerfair.protocol.kit import Kit, generate_credential, hash_credential, load_kit, write_kit
from layerfair.protocol.moves import Move, MoveState, derive_move_id
from layerfair.rounds import keys
from layerfair.rounds.records import get_archive, list_records
from layerfair.storage.layout import ObjectReference
from layerfair.tensors import ModelSchema
from layerfair.tls.certificates import read_serial

_SOURCE_ID_FILE_NAME = "source-id"  # The old deployment's ID. 0.3 did not write it.
_SOURCE_SETTINGS_FILE_NAME = "source-settings.json"  # Its `[rounds]` at the preparation. Likewise.
_BLOCK_BYTES = 1 << 20
_LOAD_TIMEOUT_SECONDS = 120.0
_POLL_SECONDS = 0.2


def _get_move_kit(deployment: Deployment) -> Path:
    """Return the kit whose credential the new servers accept while they are empty."""
    return deployment.admin_kit / MOVE_KIT_NAME


def _get_move_id(kit: Kit) -> str:
    return derive_move_id(hash_credential(kit.credential))


def _put_move(session: AdminSession, move: Move, **fields: object) -> MoveState:
    body = {"state": move.state, "server_urls": move.server_urls, **fields}
    path = f"/v1/admin/moves/{move.move_id}"
    state: MoveState = session.transport.request_json("PUT", path, body=body)["state"]
    return state


def _request_state(
    session: AdminSession, kit: Kit, state: MoveState, **fields: object
) -> MoveState:
    """Return the state that the old deployment is in afterwards, which may be a later one.

    A restore of that deployment accepts the same kit, but must not continue the move.
    """
    path = kit.directory / _SOURCE_ID_FILE_NAME
    if path.exists():
        fields["deployment_id"] = path.read_text().strip()
    return _put_move(session, Move(_get_move_id(kit), state, kit.server_urls), **fields)


def _check_shared_urls(old_urls: set[str], new_urls: set[str]) -> None:
    limit = get_minority_count(len(old_urls)) + get_minority_count(len(new_urls))
    if len(shared_urls := sorted(old_urls & new_urls)) > limit:
        raise ConfigurationError(
            f"a majority of the old and of the new servers must run at once, so at most {limit} "
            f"can keep their address, but --server repeats {', '.join(shared_urls)}. "
            "To keep a host, give it another base port, such as HOST:7410"
        )


def _is_prepared(
    source: Deployment, deployment: Deployment, urls: tuple[str, ...], current_move: Move | None
) -> bool:
    """Return whether an earlier attempt wrote `deployment` for a move of `source` to `urls`."""
    kit_directory = _get_move_kit(deployment)
    if not (deployment.servers_directory.exists() and kit_directory.exists()):
        return False
    kit, path = load_kit(kit_directory), kit_directory / _SOURCE_ID_FILE_NAME
    if kit.server_urls != urls:
        return False
    if path.exists():
        return path.read_text().strip() == read_deployment_id(source.load_server_configs()[0])
    return current_move is not None and current_move.move_id == _get_move_id(kit)


def prepare_move(
    source: Deployment, directory: Path, servers: Sequence[ServerAddress], timeout: float
) -> tuple[Deployment, set[str]]:
    """Write the new deployment's directory, and announce it. Also return the old servers' URLs."""
    deployment, urls = Deployment(directory.absolute()), tuple(server.url for server in servers)
    with (
        open_session(source.admin_kit, timeout) as session,
        lock_directory(get_record_directory(session.transport.kit)),
    ):
        status, kit_directory = fetch_status(session), _get_move_kit(deployment)
        old_urls = {server.url for server in status.servers}
        if status.move and status.move.state == "activated":
            raise ConfigurationError(
                f"the deployment of {source.directory} has moved; pass its new directory as --from"
            )
        check_deployment_id(source, status)
        if not _is_prepared(source, deployment, urls, status.move):
            if status.move:
                raise ConfigurationError(
                    f"a move to {', '.join(status.move.server_urls)} is in progress; "
                    "finish or abandon it first"
                )
            _check_shared_urls(old_urls, set(urls))
            _write_directory(session, source, deployment, servers)
        serials = [f"{read_serial(c.identity_path):x}" for c in deployment.load_server_configs()]
        _request_state(session, load_kit(kit_directory), "copying", serials=serials)
    return deployment, old_urls


def _write_directory(
    session: AdminSession,
    source: Deployment,
    deployment: Deployment,
    servers: Sequence[ServerAddress],
) -> None:
    digest = hash_credential(credential := generate_credential())
    snapshots = SnapshotSource(session, derive_move_id(digest))
    manifest = snapshots.take_snapshot()
    snapshots.release_hold()
    if manifest.format_version != FORMAT_VERSION:
        raise ConfigurationError("the servers run an earlier release; upgrade them before the move")
    bootstrap = BootstrapFile(1, "", {}, move_credential_hash=digest)
    model_path = source.load_server_configs()[0].initial_model_path
    with stage_deployment(deployment) as staged:
        write_successor(staged, source, manifest, servers, model_path, bootstrap)
        copy_kits(staged, source, manifest, session.transport.kit.credential)
        urls, certificate = [server.url for server in servers], manifest.ca_certificate.encode()
        announced_urls = list_old_urls(source, manifest).union(urls)
        extend_record(session.transport.kit, KitRecord(announced_urls=announced_urls))
        link_successor(staged, deployment, source)
        write_kit(_get_move_kit(staged), None, urls, certificate, credential)
        source_path = os.path.relpath(source.directory.resolve(), deployment.directory.resolve())
        (_get_move_kit(staged) / MOVE_SOURCE_FILE_NAME).write_bytes(os.fsencode(source_path))
        source_id = read_deployment_id(source.load_server_configs()[0])
        (_get_move_kit(staged) / _SOURCE_ID_FILE_NAME).write_text(source_id)
        settings = encode_json(manifest.configured_settings)
        (_get_move_kit(staged) / _SOURCE_SETTINGS_FILE_NAME).write_bytes(settings)


def _check_edited_settings(target: AdminSession, manifest: Manifest) -> None:
    """Refuse to revert a `[rounds]` value that was edited after the preparation."""
    path = target.transport.kit.directory / _SOURCE_SETTINGS_FILE_NAME
    prepared = decode_json(dict[str, Any], path.read_bytes()) if path.exists() else {}
    target_settings = target.get("/move/progress").get("settings", manifest.configured_settings)
    if edits := [
        f"{name} = {encode_json(value).decode()}"
        for name, value in manifest.configured_settings.items()
        if value not in (prepared.get(name), target_settings.get(name))
    ]:
        raise ConfigurationError(
            f"the old servers now have {', '.join(edits)}, which the move would revert. Set that "
            "under [rounds] in every new server's layerfair.toml, restart them, and run this "
            "command again, or run `layerfair move abandon`"
        )


@dataclass(frozen=True)
class _Copier:
    """Relays snapshots to the new servers, with a few objects at a time in `spool_directory`."""

    snapshots: SnapshotSource
    target: AdminSession
    spool_directory: Path
    on_progress: ProgressCallback

    def copy_while_training(self) -> None:
        """Copy until a pass no longer halves what is left, which keeps the seal short."""
        previous_bytes = math.inf
        while True:
            copied, byte_count = self._copy_objects()
            archive = encode_json(get_archive(copied.manifest.build_snapshot()))
            while not (
                copied.lost_object_ids or self._upload_body("/move/archive", archive)["is_indexed"]
            ):
                time.sleep(_POLL_SECONDS)
            if not 0 < byte_count < previous_bytes / 2:
                return
            previous_bytes = byte_count

    def copy_sealed_state(self) -> CopiedSnapshot:
        copied, _ = self._copy_objects()
        self._upload_body("/move/metadata", encode_json(copied.manifest))
        return copied

    def _copy_objects(self) -> tuple[CopiedSnapshot, int]:
        """Copy what the new servers lack of a new snapshot. Also return the number of bytes."""
        sizes, query = [], {}

        def select_objects(manifest: Manifest) -> list[ObjectReference]:
            models = manifest.build_model_snapshots(includes_retired=False).values()
            if all(schemas := [list_records(m, keys.SCHEMAS, ModelSchema) for m in models]):
                query["round_bytes"] = str(sum(get_round_bytes(own[-1]) for own in schemas))
            loaded_ids = set(self.target.get("/move/progress")["object_ids"])
            return [r for r in manifest.objects if r.object_id not in loaded_ids]

        def copy_object(reference: ObjectReference) -> None:
            path = self.spool_directory / Path(get_object_name(reference)).name
            digest = self.snapshots.download_object(reference, path)
            parameters = urlencode({"digest": digest, **query})
            self._upload_body(f"/move/objects/{reference.object_id}?{parameters}", path)
            path.unlink()
            sizes.append(reference.size)

        copied = self.snapshots.copy_snapshot(select_objects, copy_object, self.on_progress)
        _check_edited_settings(self.target, copied.manifest)
        return copied, sum(sizes)

    def _upload_body(self, target: str, body: bytes | Path) -> Any:
        size = body.stat().st_size if isinstance(body, Path) else len(body)

        def iterate_blocks(call: Call) -> Iterable[bytes]:
            with body.open("rb") if isinstance(body, Path) else io.BytesIO(body) as file:
                while block := file.read(_BLOCK_BYTES):
                    yield block
                    call.record_offset(file.tell())

        def attempt_upload(call: Call) -> Any:
            headers, blocks = {"Content-Length": str(size)}, iterate_blocks(call)
            with call.open_response("PUT", target, headers, blocks, _LOAD_TIMEOUT_SECONDS) as reply:
                return reply.read_json()

        return self.target.transport.execute(f"PUT {target}", attempt_upload, timeout=None)


@contextmanager
def _lock_spool_directory(kit_directory: Path) -> Iterator[Path]:
    """Yield an empty directory. A second command would truncate the first one's files."""
    directory = kit_directory / "spool"
    with ExitStack() as stack:
        try:
            stack.enter_context(lock_file(kit_directory / "finish.lock", blocking=False))
        except BlockingIOError as error:
            raise ConfigurationError(
                f"another `layerfair move finish` is running: {error}"
            ) from None
        create_directory(directory)
        try:
            yield directory
        finally:
            shutil.rmtree(directory)


def finish_move(
    deployment: Deployment,
    timeout: float,
    on_step: Callable[[str], None],
    on_progress: ProgressCallback,
) -> CopiedSnapshot | None:
    """Return the final snapshot, or None if an earlier call has copied it."""
    kit_directory = _get_move_kit(deployment)
    if not (source_path := kit_directory / MOVE_SOURCE_FILE_NAME).exists():
        raise ConfigurationError(
            f"{deployment.directory} is not a directory written by `layerfair move prepare`"
        )
    source = Deployment((deployment.directory / os.fsdecode(source_path.read_bytes())).resolve())
    copied = None
    try:  # Whatever its history, an empty cluster of this deployment serves nothing.
        activate_cluster(
            deployment, timeout, lambda text: on_step(f"Waiting: {text}"), is_unused=True
        )
    except ActivationTimeoutError as error:
        raise _create_timeout_error(error.problem) from None
    with open_session(kit_directory, timeout) as target:
        target.transport.pool.probe_path = "/healthz"  # An empty deployment is not ready.
        try:
            if not target.get("/move/progress")["is_open"]:
                copied = _copy_and_activate(source, deployment, target, on_step, on_progress)
                on_step("Activated. Opening the new deployment.")
                target.transport.request_json("POST", "/move/open")
        except RequestTimeoutError as error:
            raise _create_timeout_error(str(error)) from None
    with open_session(deployment.admin_kit, timeout) as session:
        save_access_list(session)  # This also waits until the new deployment answers.
    return copied


def _create_timeout_error(problem: str) -> UnavailableError:
    causes = problem.replace("; https://", "\n  https://")
    remedy = "The move needs a majority of the old and of the new servers. Start them"
    if "disk space" in causes:
        remedy = "Free disk space on these servers"
    return UnavailableError(
        f"{causes}\n{remedy} and "
        "run this command again, or run `layerfair move abandon`. Nothing is lost, but a sealed "
        "deployment accepts no update until then; `layerfair status` shows whether it is sealed."
    )


def _copy_and_activate(
    source: Deployment,
    deployment: Deployment,
    target: AdminSession,
    on_step: Callable[[str], None],
    on_progress: ProgressCallback,
) -> CopiedSnapshot | None:
    kit, copied = target.transport.kit, None
    with (
        _lock_spool_directory(kit.directory) as spool_directory,
        Transport(source.admin_kit, retry_timeout=target.transport.retry_timeout) as transport,
    ):
        # Between activation and opening, no old server is ready either.
        transport.pool.probe_path = "/healthz"
        session = AdminSession(transport)
        snapshots = SnapshotSource(session, _get_move_id(kit))
        copier = _Copier(snapshots, target, spool_directory, on_progress)
        if _request_state(session, kit, "copying") == "copying":
            on_step("Copying, while training continues.")
            copier.copy_while_training()
        if _request_state(session, kit, "sealed") == "sealed":
            on_step("Sealed: the old deployment accepts no changes. Copying the rest.")
            copied = copier.copy_sealed_state()
            copy_kits(
                deployment, source, copied.manifest, transport.kit.credential, is_durable=True
            )
            extend_file(deployment.admin_kit, read_record(transport.kit))
            _request_state(session, kit, "activated")
    return copied


def abandon_move(session: AdminSession) -> Move | None:
    """Return the move that was in progress, if there was one."""
    if move := fetch_status(session).move:
        _put_move(session, replace(move, state="abandoned"))
    return move
