"""The routes for the dashboard's files. They need no credential, so they must carry no data."""

from functools import cache
from importlib.resources import files
from pathlib import PurePath

from aiohttp import web

from layerfair.errors import RequestError

_CONTENT_TYPES = {
    ".html": "text/html",
    ".css": "text/css",
    ".js": "text/javascript",
    ".svg": "image/svg+xml",
}
_POLICY_DIRECTIVES = (
    "default-src 'none'",
    "script-src 'self'",
    "style-src 'self'",
    "img-src 'self'",
    "connect-src 'self'",
    "base-uri 'none'",
    "form-action 'none'",
    "frame-ancestors 'none'",
    # With no Trusted Types policy allowed, the browser refuses to parse any string as HTML.
    "require-trusted-types-for 'script'",
    "trusted-types 'none'",
)
_HEADERS = {
    "Content-Security-Policy": "; ".join(_POLICY_DIRECTIVES),
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cross-Origin-Opener-Policy": "same-origin",
    # Modules of two releases must not mix after an upgrade.
    "Cache-Control": "no-cache",
}
routes = web.RouteTableDef()


@cache
def _load_assets() -> dict[str, bytes]:
    """A request only selects a key of this mapping, so it cannot name any other file."""
    return {
        file.name: file.read_bytes()
        for file in (files(__package__) / "static").iterdir()
        if PurePath(file.name).suffix in _CONTENT_TYPES
    }


@routes.get("/", name="public-dashboard")
@routes.get("/dashboard/{name}", name="public-dashboard-asset")
async def get_asset(request: web.Request) -> web.Response:
    name = request.match_info.get("name", "index.html")
    if (body := _load_assets().get(name)) is None:
        raise RequestError("not_found", f"the dashboard has no file {name!r:.80}")
    content_type = _CONTENT_TYPES[PurePath(name).suffix]
    response = web.Response(body=body, content_type=content_type, charset="utf-8", headers=_HEADERS)
    response.enable_compression()
    return response
