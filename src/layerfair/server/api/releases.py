"""The routes of releases and candidates: downloads, paired evaluations and reports."""

from collections.abc import Callable

from aiohttp import web
from pydantic_core import to_json

from layerfair.archive.release_lookup import ReportKind
from layerfair.errors import InvalidUpdateError, RequestError
from layerfair.protocol.evaluation import SAVED_HEADER
from layerfair.protocol.models import remove_model_prefix
from layerfair.protocol.release_headers import CANDIDATE_HEADER, RELEASE_HEADER
from layerfair.rounds import keys
from layerfair.rounds.evaluations import BoundEvaluation
from layerfair.rounds.records import Published, get_record
from layerfair.rounds.releases.evaluations import get_open_candidate, record_pair
from layerfair.rounds.releases.records import get_releases
from layerfair.rounds.releases.reports import Reader
from layerfair.rounds.served_versions import ModelSelection
from layerfair.server.api.access import CALLER, get_member_id
from layerfair.server.api.downloads import send_selection
from layerfair.server.api.parsing import parse_evaluation, parse_integer, read_json_object
from layerfair.server.api.reports import find_restricted_member_id
from layerfair.server.api.served_model import get_model_context, get_served_model

routes = web.RouteTableDef()


def _get_candidate_number(request: web.Request) -> int:
    return parse_integer("candidate", request.match_info["candidate"])


@routes.get("/v1/release")
async def get_release(request: web.Request) -> web.StreamResponse:
    async def select_release(is_requested: Callable[[ModelSelection], bool]) -> ModelSelection:
        snapshot = await get_model_context(request).metadata.read(keys.RELEASES, keys.PUBLISHED)
        releases = get_releases(snapshot)
        if (release := releases.current) is None:
            raise RequestError("not_found", "there is no release yet")
        steps = get_record(snapshot, keys.PUBLISHED, Published).steps + releases.steps
        headers = {RELEASE_HEADER: str(release.number)}
        if not is_requested(
            selection := ModelSelection(release.version, release.model, steps, None, headers)
        ):
            raise RequestError(
                "model_superseded", f"the current release is {release.number}; download that"
            )
        return selection

    return await send_selection(request, select_release)


@routes.get("/v1/candidates/{candidate}/model")
async def get_candidate(request: web.Request) -> web.StreamResponse:
    number = _get_candidate_number(request)

    async def select_candidate(is_requested: Callable[[ModelSelection], bool]) -> ModelSelection:
        snapshot = await get_model_context(request).metadata.read(keys.RELEASES, keys.PUBLISHED)
        candidate = get_open_candidate(releases := get_releases(snapshot), number)
        steps = get_record(snapshot, keys.PUBLISHED, Published).steps + releases.steps
        steps += (candidate.step,) if candidate.step else ()
        selection = ModelSelection(
            candidate.version, candidate.model, steps, None, {CANDIDATE_HEADER: str(number)}
        )
        if not is_requested(selection):
            raise RequestError("model_superseded", f"download candidate {number} again")
        return selection

    return await send_selection(request, select_candidate)


@routes.put("/v1/candidates/{candidate}/evaluation")
async def put_evaluations(request: web.Request) -> web.Response:
    member_id, number = get_member_id(request), _get_candidate_number(request)
    document = await read_json_object(request)
    if unknown := document.keys() - {"candidate", "release"}:
        raise InvalidUpdateError(
            f"the body has the unknown field {min(unknown)!r:.80}; expected candidate and release"
        )

    def parse_field(name: str) -> BoundEvaluation:
        if not isinstance(value := document.get(name), dict):
            raise InvalidUpdateError(f"{name} must be an evaluation, received {value!r:.80}")
        return parse_evaluation(member_id, number, value)

    await record_pair(
        get_model_context(request).metadata,
        number,
        parse_field("candidate"),
        None if document.get("release") is None else parse_field("release"),
        request[CALLER].credential_key,
    )
    return web.Response(status=204, headers={SAVED_HEADER: "true"})


async def _identify_reader(request: web.Request) -> Reader:
    return Reader(request[CALLER].member_id, await find_restricted_member_id(request) is not None)


def _get_report_kind(request: web.Request) -> ReportKind:
    path = remove_model_prefix(request.path)
    return "releases" if path.startswith("/v1/releases") else "candidates"


async def _get_report_number(request: web.Request) -> int:
    if (text := request.match_info["number"]) != "latest":
        return parse_integer("number", text)
    releases = get_releases(await get_model_context(request).metadata.read(keys.RELEASES))
    is_release = _get_report_kind(request) == "releases"
    if latest := releases.current if is_release else releases.last_candidate:
        return latest.number
    cause = "there is no release yet" if is_release else "no candidate has been decided yet"
    raise RequestError("report_not_found", cause)


def _create_response(document: object) -> web.Response:
    return web.Response(body=to_json(document), content_type="application/json")


@routes.get("/v1/releases/{number}")
@routes.get("/v1/candidates/{number}")
async def get_report(request: web.Request) -> web.Response:
    number, reader = await _get_report_number(request), await _identify_reader(request)
    lookup = get_model_context(request).releases
    reporter = await lookup.get_reporter(_get_report_kind(request), number)
    async with get_served_model(request).reports.pace_build():
        return _create_response(reporter.build_report(reader))


@routes.get("/v1/releases")
@routes.get("/v1/candidates")
async def list_summaries(request: web.Request) -> web.Response:
    kind, reader = _get_report_kind(request), await _identify_reader(request)
    async with get_served_model(request).reports.pace_build():
        reporters = await get_model_context(request).releases.list_recent(kind)
        return _create_response({kind: [reporter.summarize(reader) for reporter in reporters]})
