"""The routes with which members are invited, join and are approved. They belong to no model."""

import asyncio
import time
import uuid
from contextlib import suppress

from aiohttp import web

from layerfair.admin_actions import invitations
from layerfair.admin_actions.audit import Origin, apply_action
from layerfair.errors import ConfigurationError, RequestError
from layerfair.protocol.evaluation import SAVED_HEADER
from layerfair.protocol.invitations import REDEMPTION_PATH, format_fingerprint
from layerfair.protocol.kit import validate_member_id
from layerfair.rounds import keys
from layerfair.rounds.final_seal import check_unsealed
from layerfair.rounds.invitations import StoredInvitation, find_invitation, get_invitation_key
from layerfair.rounds.records import list_records
from layerfair.server.api import admin_documents as documents
from layerfair.server.api.access import confirm_caller, parse_authorization
from layerfair.server.api.admin import apply_shared_action, index_by_member, read_document
from layerfair.server.model_capacity import check_new_members_fit
from layerfair.server.node import NODE

# Audited actions conflict with each other, so n concurrent ones would need n² / 2 attempts.
_redemption_lock = asyncio.Lock()
routes = web.RouteTableDef()


@routes.get("/v1/admin/invitations")
async def list_invitations(request: web.Request) -> web.Response:
    snapshot = await request.app[NODE].metadata.read(keys.build_range(keys.INVITATIONS))
    now = time.time()
    listed = [
        documents.ListedInvitation(
            **vars(item),
            state=item.get_state(now),
            fingerprint=item.credential_hash and format_fingerprint(item.credential_hash),
        ).model_dump()
        for item in list_records(snapshot, keys.INVITATIONS, StoredInvitation)
    ]
    return web.json_response({"invitations": listed})


@routes.post("/v1/admin/invitations")
async def invite_members(request: web.Request) -> web.Response:
    body = await read_document(request, documents.Invitations)
    secret_hashes = index_by_member((item.member_id, item.secret_hash) for item in body.members)
    action = invitations.invite_members(secret_hashes, body.validity_seconds)
    return await apply_shared_action(request, action)


@routes.post("/v1/admin/invitations/approve")
async def approve_members(request: web.Request) -> web.Response:
    members = (await read_document(request, documents.Enrollment)).members
    credential_hashes = index_by_member((item.member_id, item.credential_hash) for item in members)
    await check_new_members_fit(request.app[NODE], credential_hashes)
    return await apply_shared_action(request, invitations.approve_members(credential_hashes))


@routes.post("/v1/admin/invitations/withdraw")
async def withdraw_invitations(request: web.Request) -> web.Response:
    member_ids = (await read_document(request, documents.MemberList)).member_ids
    return await apply_shared_action(request, invitations.withdraw_invitations(member_ids))


@routes.put(REDEMPTION_PATH, name="invited-redemption")
async def redeem_invitation(request: web.Request) -> web.Response:
    metadata, (_, secret_hash) = request.app[NODE].metadata, parse_authorization(request)
    member_id = ""  # No invitation has this ID.
    with suppress(ConfigurationError):
        member_id = validate_member_id(request.query.get("member_id", ""))
    check_unsealed(snapshot := await metadata.read(get_invitation_key(member_id)))
    invitation = find_invitation(snapshot, member_id)
    if invitation is None or invitation.secret_hash != secret_hash:
        try:
            await confirm_caller(request)
        except RequestError:
            raise invitations.create_invitation_error() from None
        raise RequestError("forbidden", "this endpoint needs the secret of an invitation")
    body = await read_document(request, documents.AdministratorCredential)
    if body.credential_hash != invitation.credential_hash:
        action = invitations.redeem_invitation(
            member_id, secret_hash, body.credential_hash, request.remote
        )
        async with _redemption_lock:
            await apply_action(metadata, action, Origin(uuid.uuid4().hex, request.remote))
    return web.Response(status=204, headers={SAVED_HEADER: "true"})
