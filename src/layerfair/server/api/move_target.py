"""The routes through which `layerfair move finish` loads the new, empty deployment.

They are not part of the public API. The deployment has no credentials yet, so they take the one
that `layerfair move prepare` generated. Every write requires that no version is published.
"""

import asyncio
import hashlib
import tempfile
from dataclasses import replace

from aiohttp import web

from layerfair._support.serialization import decode_json, decode_stored_json, encode_json
from layerfair.admin_actions.audit import Change, Origin, apply_action
from layerfair.admin_actions.moves import change_move, get_request_id
from layerfair.backup import restoration
from layerfair.backup.manifest import Manifest
from layerfair.coordinator.bootstrap import BootstrapFile
from layerfair.errors import RequestError, UnavailableError
from layerfair.metadata import Snapshot, Transaction
from layerfair.protocol.kit import hash_credential
from layerfair.protocol.moves import Move, derive_move_id
from layerfair.rounds import keys
from layerfair.rounds.records import Archive, find_record
from layerfair.rounds.settings_agreement import AGREEMENT_KEYS, find_settled_values
from layerfair.server.api.admin import parse_token
from layerfair.server.api.parsing import BODY_TIMEOUT_SECONDS
from layerfair.server.api.served_model import get_model_context
from layerfair.server.node import NODE, Node
from layerfair.storage.layout import ObjectReference
from layerfair.tls.acceptor import mark_authenticated

_FINAL_ENTRIES_KEY = f"{keys.LOADED_OBJECTS}/final-entries"
routes = web.RouteTableDef()


def _authenticate_request(request: web.Request) -> tuple[Node, str]:
    """Return the node and the ID of its move."""
    node = request.app[NODE]
    bootstrap = decode_json(BootstrapFile, node.config.bootstrap_path.read_bytes())
    digest = hash_credential(request.headers.get("Authorization", "").removeprefix("Bearer "))
    if digest != bootstrap.move_credential_hash:
        # An old server may still have this address, so the caller must try the other servers.
        raise UnavailableError("this server does not run from a directory of this move")
    mark_authenticated(request.transport)
    return node, derive_move_id(digest)


@routes.get("/move/progress", name="public-move-progress")
async def get_progress(request: web.Request) -> web.Response:
    node, move_id = _authenticate_request(request)
    object_ids = await restoration.list_loaded_ids(node.metadata, node.network)
    request_id = get_request_id(Move(move_id, "activated", ()))
    activation_key = keys.build_key(keys.AUDIT_REQUESTS, request_id)
    snapshot = await node.metadata.read(keys.PUBLISHED, *AGREEMENT_KEYS, activation_key)
    is_open = snapshot.get(activation_key) is not None
    if snapshot.get(keys.PUBLISHED) and not is_open:
        raise RequestError(
            "conflict",
            "the new servers hold a deployment that this move did not open. Stop them, run "
            "`layerfair move abandon`, and prepare another move with empty data directories",
        )
    if (settings := find_settled_values(snapshot, len(node.config.servers))) is None:
        raise UnavailableError("no majority of the new servers has recorded its [rounds] settings")
    return web.json_response(
        {"is_open": is_open, "object_ids": sorted(object_ids), "settings": settings}
    )


@routes.put("/move/objects/{object_id}", name="public-move-object")
async def put_object(request: web.Request) -> web.Response:
    node, _ = _authenticate_request(request)
    object_id = parse_token("object_id", request.match_info["object_id"])
    reserved_bytes = node.reserved_bytes  # Until it opens, this server has version 0's schema.
    if (round_bytes := request.query.get("round_bytes", "")).isdecimal():
        reserved_bytes = node.config.limits.reserved_disk_bytes + int(round_bytes)
    received_hash = hashlib.sha256()  # The command of 0.3 sends no digest.
    with tempfile.TemporaryFile(dir=node.scratch.root) as file:
        while block := await asyncio.wait_for(request.content.readany(), BODY_TIMEOUT_SECONDS):
            received_hash.update(block)
            await asyncio.to_thread(file.write, block)
        file.flush()
        reference = ObjectReference(object_id, file.tell())
        digest = request.query.get("digest") or received_hash.hexdigest()
        # Without the reserve, the new servers would refuse every upload after the activation.
        await restoration.load_object(
            file, reference, digest, node.metadata, node.network, reserved_bytes
        )
    return web.Response(status=204)


@routes.put("/move/archive", name="public-move-archive")
async def put_archive(request: web.Request) -> web.Response:
    """Start indexing the archive before the seal, since uploads would wait minutes for that."""
    node, _ = _authenticate_request(request)
    archive = decode_stored_json(Archive, await request.content.read(), "the archive")
    revisions = {keys.PUBLISHED: 0, restoration.SNAPSHOT_DIGEST_KEY: 0}
    await node.metadata.commit(Transaction(revisions, {keys.ARCHIVE: encode_json(archive)}))
    if any(map((await node.metadata.read(*revisions)).get, revisions)):
        raise restoration.create_other_snapshot_error()  # Only a sealed snapshot is loaded.
    index = get_model_context(request).lookup.index
    return web.json_response({"is_indexed": index.get_watermark() >= archive.watermark})


@routes.put("/move/metadata", name="public-move-metadata")
async def put_metadata(request: web.Request) -> web.Response:
    """Load the sealed deployment's snapshot, except for the entries that open this one."""
    node, _ = _authenticate_request(request)
    content = await request.content.read()
    manifest = await asyncio.to_thread(decode_stored_json, Manifest, content, "the snapshot")
    object_ids = {reference.object_id for reference in manifest.objects}
    if missing_ids := object_ids - await restoration.list_loaded_ids(node.metadata, node.network):
        raise RequestError(
            "conflict",
            f"the new servers lack object {min(missing_ids)}; run `layerfair move finish` again",
        )
    final_entries = await restoration.load_metadata(manifest, node.metadata)
    puts = {_FINAL_ENTRIES_KEY: encode_json(final_entries)}
    await restoration.commit_while_unpublished(node.metadata, puts)
    return web.Response(status=204)


@routes.post("/move/open", name="public-move-open")
async def open_deployment(request: web.Request) -> web.Response:
    """Start serving. The caller must have activated the move in the old deployment."""
    node, move_id = _authenticate_request(request)
    move = Move(move_id, "activated", tuple(server.url for server in node.config.servers))

    def plan_change(snapshot: Snapshot) -> Change:
        if (entries := find_record(snapshot, _FINAL_ENTRIES_KEY, dict[str, bytes])) is None:
            raise RequestError("conflict", "the metadata has not been copied")
        return Change(restoration.plan_opening(entries), {"server_urls": move.server_urls})

    action = replace(change_move(move), ranges=[_FINAL_ENTRIES_KEY], plan=plan_change)
    await apply_action(node.metadata, action, Origin(get_request_id(move), request.remote))
    return web.Response(status=204)
