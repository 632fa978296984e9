"""The routes of the retained releases. P2 does not apply to a download by number."""

from aiohttp import web

from layerfair.errors import RequestError
from layerfair.protocol.releases import RetainedRelease
from layerfair.rounds.releases.records import RETAINED_RANGES, Release, list_retained_releases
from layerfair.server.api.admin import export_weights
from layerfair.server.api.parsing import parse_integer
from layerfair.server.api.served_model import get_model_context

routes = web.RouteTableDef()


async def _read_releases(request: web.Request) -> list[Release]:
    return list_retained_releases(await get_model_context(request).metadata.read(*RETAINED_RANGES))


@routes.get("/v1/retained-releases")
async def list_releases(request: web.Request) -> web.Response:
    releases = [
        RetainedRelease(
            number=release.number,
            version=release.version,
            digest=release.model.digest,
            size_bytes=release.model.reference.size,
            released_at=release.released_at,
        )
        for release in await _read_releases(request)
    ]
    return web.json_response({"releases": releases})


@routes.get("/v1/releases/{release}/model", allow_head=False)
@routes.get("/v1/admin/releases/{release}/model", allow_head=False)
async def export_release(request: web.Request) -> web.StreamResponse:
    number = parse_integer("release", request.match_info["release"])
    for release in await _read_releases(request):
        if release.number == number:
            return await export_weights(request, release, {"release": number})
    raise RequestError("not_found", f"release {number} is not retained")
