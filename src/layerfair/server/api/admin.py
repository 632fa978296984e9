"""The administrator's routes for settings, members, model versions and the audit log."""

import re
import uuid
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from dataclasses import replace
from itertools import count
from operator import attrgetter
from typing import Any, TypeVar

from aiohttp import web

from layerfair.admin_actions import credentials, enrollment, round_control
from layerfair.admin_actions.audit import (
    Action,
    Change,
    Origin,
    apply_action,
    get_entry_count,
    list_audit_entries,
    read_request_entry,
)
from layerfair.admin_actions.member_settings import change_member_settings
from layerfair.admin_actions.models import list_enrollments
from layerfair.admin_actions.releases import VersionScores, release_candidate, release_version
from layerfair.admin_actions.round_control import VersionChangedError
from layerfair.admin_actions.server_changes import allocate_generation
from layerfair.archive.last_known_lookup import read_candidate_scores, read_last_known
from layerfair.backup.access_list import list_model_access
from layerfair.config import SERIAL_PATTERN, parse_settings
from layerfair.errors import RequestError
from layerfair.metadata import Snapshot, Transaction
from layerfair.rounds import keys
from layerfair.rounds.comparisons import StoredComparison
from layerfair.rounds.credentials import NamedCredential, list_named_credentials
from layerfair.rounds.erasures import ERASED_HASH_RANGE, get_pseudonyms, list_erased_hashes
from layerfair.rounds.last_known import LastKnownByVersion
from layerfair.rounds.member_settings import get_encoded_settings
from layerfair.rounds.ranking import list_recent_versions
from layerfair.rounds.records import (
    Member,
    OpenRound,
    Published,
    RetainedVersion,
    RoundRecord,
    find_record,
    get_configured_settings,
    get_overrides,
    get_record,
    get_settings,
    list_records,
)
from layerfair.rounds.refusals import list_refusals
from layerfair.rounds.releases.evaluations import stop_evaluations
from layerfair.rounds.releases.records import Release, get_releases
from layerfair.rounds.releases.transitions import CandidateChangedError
from layerfair.rounds.served_versions import ModelSelection
from layerfair.server.api import admin_documents as documents
from layerfair.server.api.access import CALLER, get_origin
from layerfair.server.api.best_version import read_best_version
from layerfair.server.api.downloads import send_model
from layerfair.server.api.parsing import get_query_integer, parse_integer, read_json_object
from layerfair.server.api.served_model import SERVED_MODELS, get_model_context
from layerfair.server.model_capacity import check_new_members_fit, check_settings_fit
from layerfair.server.model_context import ModelContext
from layerfair.server.node import NODE
from layerfair.tensors.model_file import describe_schema

MAX_AUDIT_ENTRY_COUNT = 1000
routes = web.RouteTableDef()


BodyType = TypeVar("BodyType", bound=documents.RequestBody)


async def read_document(request: web.Request, body_type: type[BodyType]) -> BodyType:
    return parse_settings(body_type, await read_json_object(request), "invalid body")


def index_by_member(items: Iterable[tuple[str, str]]) -> dict[str, str]:
    values: dict[str, str] = {}
    for member_id, value in items:
        if member_id in values:
            raise RequestError("invalid_request", f"member {member_id!r} is listed twice")
        values[member_id] = value
    return values


def parse_token(name: str, text: str) -> str:
    if not re.fullmatch(r"[A-Za-z0-9_-]{1,64}", text):
        raise RequestError(
            "invalid_request",
            f"{name} must be 1 to 64 letters, digits, '-' or '_', received {text!r:.80}",
        )
    return text


def parse_origin(request: web.Request) -> Origin:
    request_id = parse_token("request_id", request.query.get("request_id", uuid.uuid4().hex))
    return get_origin(request, request_id)


async def apply_shared_action(request: web.Request, action: Action) -> web.Response:
    """Apply an action on the members or credentials, which belong to no model."""
    await apply_action(request.app[NODE].metadata, action, parse_origin(request))
    return web.Response(status=204)


async def _apply_model_action(request: web.Request, action: Action) -> web.Response:
    await apply_action(get_model_context(request).metadata, action, parse_origin(request))
    return web.Response(status=204)


class _ConflictError(Exception):
    """An action's transaction has failed its comparisons."""


def _limit_attempts(action: Action) -> Action:
    """Return `action`, which raises _ConflictError instead of being planned a second time."""
    attempt_indexes = count()

    def plan_change(snapshot: Snapshot) -> Change | None:
        if next(attempt_indexes):
            raise _ConflictError
        return action.plan(snapshot)

    return replace(action, plan=plan_change)


async def apply_release_action(
    context: ModelContext,
    create_action: Callable[[LastKnownByVersion], Awaitable[Action]],
    origin: Origin,
) -> None:
    """Apply an action that withdraws the open candidate, with the scores for its report."""
    while True:
        last_known = await read_candidate_scores(context.lookup, context.node.network)
        action = await create_action(last_known)
        try:
            with suppress(CandidateChangedError, VersionChangedError):
                return await apply_action(context.metadata, _limit_attempts(action), origin)
        except _ConflictError:
            await stop_evaluations(context.metadata)


def _get_version(request: web.Request) -> int:
    return parse_integer("version", request.match_info["version"])


@routes.get("/v1/admin/settings")
async def get_live_settings(request: web.Request) -> web.Response:
    snapshot = await get_model_context(request).metadata.read(*keys.SETTINGS_KEYS)
    return web.json_response(
        {
            "settings": get_settings(snapshot).model_dump(),
            "overrides": get_overrides(snapshot),
            "configured": get_configured_settings(snapshot).model_dump(),
        }
    )


@routes.patch("/v1/admin/settings")
async def patch_settings(request: web.Request) -> web.StreamResponse:
    action = round_control.change_settings(patch := await read_json_object(request))
    await check_settings_fit(request.app[NODE], get_model_context(request).name, patch)
    await _apply_model_action(request, action)
    return await get_live_settings(request)


@routes.get("/v1/admin/member-settings")
async def get_member_settings(request: web.Request) -> web.Response:
    snapshot = await get_model_context(request).metadata.read(keys.MEMBER_SETTINGS)
    return web.json_response(text=get_encoded_settings(snapshot))


@routes.patch("/v1/admin/member-settings")
async def patch_member_settings(request: web.Request) -> web.StreamResponse:
    await _apply_model_action(request, change_member_settings(await read_json_object(request)))
    return await get_member_settings(request)


@routes.get("/v1/admin/members")
async def list_members(request: web.Request) -> web.Response:
    context = get_model_context(request)
    last_known = await read_last_known(context.lookup, context.node.network)
    ranges = map(keys.build_range, (keys.MEMBERS, keys.REFUSALS, keys.MODELS))
    snapshot = await context.metadata.read(keys.PUBLISHED, keys.AUDIT_COUNT, *ranges)
    # Read second, these include every member that is erased in `snapshot`.
    erased = await context.node.metadata.read(ERASED_HASH_RANGE)

    def describe_member(member: Member) -> dict[str, Any]:
        scores = last_known.get(member.member_id)
        return documents.ListedMember(
            **vars(member),
            refusals=list_refusals(snapshot, member.member_id),
            last_known_version=scores.version if scores and scores.has_scores else None,
            last_known_accuracy=scores.accuracy if scores else None,
        ).model_dump()

    members = sorted(list_records(snapshot, keys.MEMBERS, Member), key=attrgetter("member_id"))
    return web.json_response(
        {
            "members": list(map(describe_member, members)),
            "published_version": get_record(snapshot, keys.PUBLISHED, Published).version,
            "audit_entry_count": get_entry_count(snapshot),
            "erased_hashes": sorted(list_erased_hashes(erased)),
            "pseudonyms": get_pseudonyms(erased),
            "models": list(map(vars, list_model_access(snapshot))),
        }
    )


@routes.post("/v1/admin/members")
async def add_members(request: web.Request) -> web.Response:
    members = (await read_document(request, documents.Enrollment)).members
    credential_hashes = index_by_member((item.member_id, item.credential_hash) for item in members)
    await check_new_members_fit(request.app[NODE], credential_hashes)
    return await apply_shared_action(request, enrollment.add_members(credential_hashes))


@routes.post("/v1/admin/members/rotate")
async def rotate_credential(request: web.Request) -> web.Response:
    body = await read_document(request, documents.Credential)
    action = enrollment.rotate_credential(body.member_id, body.credential_hash)
    return await apply_shared_action(request, action)


@routes.post("/v1/admin/members/revoke")
async def revoke_member(request: web.Request) -> web.Response:
    body = await read_document(request, documents.MemberReference)
    return await apply_shared_action(request, enrollment.revoke_member(body.member_id))


@routes.post("/v1/admin/members/confirm")
async def confirm_members(request: web.Request) -> web.Response:
    return await apply_shared_action(request, enrollment.confirm_members())


@routes.put("/v1/admin/credential")
async def rotate_administrator_credential(request: web.Request) -> web.Response:
    credential_hash = (
        await read_document(request, documents.AdministratorCredential)
    ).credential_hash
    action = credentials.rotate_own_credential(request[CALLER].credential_key, credential_hash)
    return await apply_shared_action(request, action)


@routes.get("/v1/admin/credentials")
async def list_credentials(request: web.Request) -> web.Response:
    snapshot = await request.app[NODE].metadata.read(keys.build_range(keys.NAMED_CREDENTIALS))
    return web.json_response({"credentials": list(map(vars, list_named_credentials(snapshot)))})


@routes.post("/v1/admin/credentials")
async def add_credential(request: web.Request) -> web.Response:
    credential = NamedCredential(**dict(await read_document(request, documents.NewCredential)))
    return await apply_shared_action(request, credentials.add_credential(credential))


@routes.delete("/v1/admin/credentials/{credential_name}")
async def revoke_credential(request: web.Request) -> web.Response:
    caller_key, name = request[CALLER].credential_key, request.match_info["credential_name"]
    return await apply_shared_action(request, credentials.revoke_credential(caller_key, name))


async def read_versions(context: ModelContext) -> list[documents.ListedVersion]:
    snapshot = await context.metadata.read(
        keys.OPEN_ROUND, keys.RELEASES, keys.build_range(keys.VERSIONS)
    )
    records = list_records(snapshot, keys.VERSIONS, RetainedVersion)
    schema_version = get_record(snapshot, keys.OPEN_ROUND, OpenRound).schema_version
    # The latest round may have discarded versions, and has no summary until it is committed.
    round_key = keys.build_key(keys.ROUNDS, records[-1].version)
    latest = find_record(await context.metadata.read(round_key), round_key, RoundRecord)
    # Read second, the summaries include that round if `latest` is committed.
    summaries = await context.lookup.find_summaries([item.version for item in records])
    discarded = range(0)
    if (
        latest
        and not latest.commitment
        and latest.publication
        and latest.publication.restored_version is not None
    ):
        discarded = range(latest.publication.restored_version + 1, latest.number + 1)
    recent = list_recent_versions(
        [r.version for r in records if r.version >= schema_version and r.version not in discarded]
    )
    release = get_releases(snapshot).current
    best = await read_best_version(
        context, [s for s in summaries if s["version"] in recent], release
    )
    summary_by_version = {summary["version"]: summary for summary in summaries}
    for version in {record.version for record in records} - summary_by_version.keys():
        if (
            number := await context.lookup.find_round_number(context.node.network, version)
        ) != version:
            for renumbered in await context.lookup.find_summaries([number]):
                summary_by_version[version] = renumbered

    def describe_version(retained: RetainedVersion) -> documents.ListedVersion:
        summary = summary_by_version.get(retained.version)
        return documents.ListedVersion(
            version=retained.version,
            digest=retained.model.digest,
            size_bytes=retained.model.reference.size,
            published_at=retained.published_at,
            is_pinned=retained.is_pinned,
            is_aborted=retained.is_aborted,
            is_best=retained.version == best.version,
            is_better_than_release=retained.version == best.version and best.is_better_than_release,
            release_number=release.number
            if release and release.version == retained.version
            else None,
            evaluation_count=summary["evaluation_count"] if summary else None,
            failed_evaluation_count=summary["failed_evaluation_count"] if summary else None,
            headline=summary["headline"] if summary else None,
            metrics=summary["metrics"] if summary else {},
        )

    return list(map(describe_version, records))


@routes.get("/v1/admin/versions")
async def list_versions(request: web.Request) -> web.Response:
    versions = await read_versions(get_model_context(request))
    return web.json_response({"versions": [version.model_dump() for version in versions]})


@routes.get("/v1/admin/versions/{version}/model", allow_head=False)
async def export_model(request: web.Request) -> web.StreamResponse:
    retained = await _read_retained_version(get_model_context(request), _get_version(request))
    return await export_weights(request, retained, {"version": retained.version})


async def _read_retained_version(context: ModelContext, version: int) -> RetainedVersion:
    snapshot = await context.metadata.read(*round_control.list_version_keys(version))
    return round_control.get_retained_version(snapshot, version)


async def _read_scores(context: ModelContext, version: int) -> VersionScores | None:
    """Return None for a version that is not retained, so that a retry finds its first attempt."""
    try:
        await _read_retained_version(context, version)
    except RequestError:
        return None
    if version == 0:
        return await context.lookup.list_evaluations(context.node.network, 0), {}
    source = await context.lookup.read_round_without_index(context.node.network, version)
    if source is None:  # Damaged disks have lost the round.
        return (), await read_last_known(context.lookup, context.node.network, version)
    if commitment := source.record.commitment:
        return source.evaluations, commitment.last_known
    return source.evaluations, await read_last_known(context.lookup, context.node.network, version)


async def export_weights(
    request: web.Request, source: RetainedVersion | Release, details: dict[str, int]
) -> web.StreamResponse:
    offset = get_query_integer(request, "offset") or 0
    if offset >= (size := source.model.reference.size):
        raise RequestError("invalid_range", f"offset is {offset}, and the model has {size} bytes")
    if request[CALLER].member_id is None:
        change = Change(Transaction(), details)
        caller = request[CALLER].named_credential  # Another caller's request is no retry.
        arguments = [details, caller.name if caller else None]
        await _apply_model_action(request, Action("model.export", arguments, [], lambda _: change))
    selection = ModelSelection(source.version, source.model)
    return await send_model(request, selection, range(offset, size) if offset else None)


async def _read_comparisons(
    request: web.Request, challenger_name: str
) -> tuple[list[StoredComparison], list[StoredComparison]]:
    """Return the enrolled members' comparisons of that model's current release, and all of them."""
    metadata = (await request.app[SERVED_MODELS].read_model(challenger_name)).context.metadata
    ranges = map(keys.build_range, (keys.COMPARISONS, keys.MEMBERS))
    snapshot = await metadata.read(keys.RELEASES, *ranges)
    if (release := get_releases(snapshot).current) is None:
        return [], []
    member_ids = list_enrollments(snapshot)
    stored = list_records(snapshot, keys.COMPARISONS, StoredComparison)
    stored = [item for item in stored if item.challenger.member_id in member_ids]
    return [item for item in stored if item.digests[0] == release.model.digest], stored


@routes.post("/v1/admin/releases")
async def add_release(request: web.Request) -> web.Response:
    context, body = (
        get_model_context(request),
        await read_document(request, documents.ReleaseRequest),
    )
    if (body.version is None) == (body.candidate is None) or (body.candidate and body.promotion):
        raise RequestError(
            "invalid_request",
            "the body needs either version or candidate, and promotion needs version",
        )

    async def create_action(last_known: LastKnownByVersion) -> Action:
        if body.version is None:
            return release_candidate(body.candidate or 0, last_known)
        scores = await _read_scores(context, body.version)
        if body.promotion is None:
            return release_version(body.version, scores, last_known)
        # An erasure does not search nested objects in the audit log.
        promotion = body.promotion.model_dump(exclude={"comparison": {"harmed_member_ids"}})
        comparisons = await _read_comparisons(request, body.promotion.challenger_name)
        return release_version(body.version, scores, last_known, promotion, *comparisons)

    await apply_release_action(context, create_action, origin := parse_origin(request))
    return web.json_response(
        (await read_request_entry(context.metadata, origin.request_id)).details
    )


@routes.get("/v1/admin/versions/{version}/schema")
async def get_schema(request: web.Request) -> web.Response:
    context, version = get_model_context(request), _get_version(request)
    published = get_record(await context.metadata.read(keys.PUBLISHED), keys.PUBLISHED, Published)
    if version > published.version:
        raise RequestError("not_found", f"version {version} has not been published")
    return web.json_response({"metadata": describe_schema(await context.read_schema(version))})


@routes.put("/v1/admin/versions/{version}/pin")
@routes.delete("/v1/admin/versions/{version}/pin")
async def set_pinned(request: web.Request) -> web.Response:
    action = round_control.set_pinned(_get_version(request), request.method == "PUT")
    return await _apply_model_action(request, action)


@routes.post("/v1/admin/rollback")
async def request_rollback(request: web.Request) -> web.Response:
    if "request_id" not in request.query:
        raise RequestError(
            "invalid_request", "request_id is required, so that a retry does not roll back twice"
        )
    body = await read_document(request, documents.Rollback)

    async def create_action(last_known: LastKnownByVersion) -> Action:
        return round_control.request_rollback(body.version, last_known)

    await apply_release_action(get_model_context(request), create_action, parse_origin(request))
    return web.Response(status=204)


@routes.post("/v1/admin/rounds/{closed_round}/reject")
async def reject_round(request: web.Request) -> web.Response:
    number = parse_integer("closed_round", request.match_info["closed_round"])
    return await _apply_model_action(request, round_control.reject_round(number))


@routes.post("/v1/admin/servers/{server_name}/generations")
async def post_generation(request: web.Request) -> web.Response:
    node, origin = request.app[NODE], parse_origin(request)
    name, serial = request.match_info["server_name"], request.query.get("serial", "")
    generations = {server.name: server.generation for server in node.config.servers}
    if name not in generations:
        raise RequestError("not_found", f"there is no server named {name!r:.80}")
    if not re.fullmatch(SERIAL_PATTERN, serial):
        raise RequestError(
            "invalid_request", f"serial must match {SERIAL_PATTERN}, received {serial!r:.80}"
        )
    # Releases before 0.5 allocated no generation, so a running machine's may be higher.
    min_generation = max(generations[name] + 1, get_query_integer(request, "min_generation") or 0)
    await apply_action(node.metadata, allocate_generation(name, serial, min_generation), origin)
    details = (await read_request_entry(node.metadata, origin.request_id)).details
    return web.json_response({key: details[key] for key in ("generation", "earlier_serials")})


@routes.get("/v1/admin/audit")
async def list_audit_log(request: web.Request) -> web.Response:
    limit = get_query_integer(request, "limit", MAX_AUDIT_ENTRY_COUNT)
    entries = await list_audit_entries(
        get_model_context(request).metadata,
        get_query_integer(request, "first_number"),
        MAX_AUDIT_ENTRY_COUNT if limit is None else limit,
    )
    return web.json_response({"entries": [vars(entry) for entry in entries]})
