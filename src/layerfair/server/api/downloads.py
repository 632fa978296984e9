"""Serve the model, such that no member is given an older version after a newer one."""

import asyncio
import re
import time
from dataclasses import dataclass

from aiohttp import web

from layerfair._support.serialization import encode_json
from layerfair.errors import RequestError, UnavailableError
from layerfair.metadata import MetadataStore, Transaction
from layerfair.rounds import keys
from layerfair.rounds.members import Caller, create_authentication_error
from layerfair.rounds.records import (
    Published,
    RetainedVersion,
    find_record,
    get_record,
    get_revisions,
)
from layerfair.server.api.access import CALLER
from layerfair.server.api.parsing import BODY_TIMEOUT_SECONDS, get_query_integer, parse_seconds
from layerfair.server.node import NODE, Node
from layerfair.storage.model_cache import BLOCK_BYTES

MAX_WAIT_SECONDS = 60
_WATCH_SECONDS = 2.0
routes = web.RouteTableDef()


@dataclass
class VersionWatcher:
    """Lets all waiting requests of a process share one watch on the published version."""

    metadata: MetadataStore
    _version: int = -1
    _revision: int = 0
    _refresh: asyncio.Task[None] | None = None

    async def wait_for_version(
        self, request: web.Request, after_version: int, timeout: float
    ) -> None:
        deadline = time.monotonic() + timeout
        while self._version <= after_version and (remaining := deadline - time.monotonic()) > 0:
            # An abandoned request must not keep counting against the member's concurrency limit.
            if request.transport is None:
                raise ConnectionResetError("the client disconnected")
            if self._refresh is None or self._refresh.done():
                self._refresh = asyncio.create_task(self._read_next_version())
                self._refresh.add_done_callback(lambda task: task.cancelled() or task.exception())
            for task in (await asyncio.wait([self._refresh], timeout=remaining))[0]:
                task.result()

    async def _read_next_version(self) -> None:
        if self._revision:
            await self.metadata.wait_for_change(keys.PUBLISHED, self._revision, _WATCH_SECONDS)
        self._revision = 0
        snapshot = await self.metadata.read(keys.PUBLISHED)
        self._version = get_record(snapshot, keys.PUBLISHED, Published).version
        self._revision = snapshot.revision


WATCHER = web.AppKey("watcher", VersionWatcher)


async def _select_version(
    node: Node, caller: Caller, after_version: int, resumed_digest: str | None
) -> RetainedVersion | None:
    """Choose the version to send, and record that the member has been given it."""
    served_key = keys.build_key(keys.SERVED_VERSIONS, caller.member_id or "")
    while True:
        snapshot = await node.metadata.read(keys.PUBLISHED, served_key, caller.credential_key)
        if snapshot.get(caller.credential_key) is None:  # Revoked while the request was waiting.
            raise create_authentication_error()
        published = get_record(snapshot, keys.PUBLISHED, Published)
        served_version = find_record(snapshot, served_key, int)
        selected: RetainedVersion | None = RetainedVersion(
            published.version, published.model, published.published_at
        )
        if (
            resumed_digest is not None
            and served_version is not None
            and published.model.digest != resumed_digest
        ):
            version_key = keys.build_key(keys.VERSIONS, served_version)
            selected = find_record(
                await node.metadata.read(version_key), version_key, RetainedVersion
            )
        if selected is None or resumed_digest not in (None, selected.model.digest):
            raise RequestError(
                "model_superseded", f"the latest version is {published.version}; download that"
            )
        if selected.version <= after_version:
            return None
        if not node.scratch.models.contains(selected.model.reference):
            # Rebuilding takes a while, so the choice is made again afterwards.
            await node.scratch.models.ensure_cached(node.network, selected.model)
        elif selected.version == served_version or await node.metadata.commit(
            Transaction(
                get_revisions(snapshot, served_key), {served_key: encode_json(selected.version)}
            )
        ):
            return selected


def _parse_range(request: web.Request) -> tuple[str | None, int, int | None]:
    """Return the digest that the request names, and the first and last byte that it asks for."""
    if "Range" not in request.headers or "If-Match" not in request.headers:
        return None, 0, None
    match = re.fullmatch(r"bytes=([0-9]{1,18})-([0-9]{1,18})?", text := request.headers["Range"])
    if match is None:
        raise RequestError("invalid_range", f"expected Range: bytes=OFFSET-, received {text!r:.80}")
    return (
        request.headers["If-Match"].strip('"'),
        int(match[1]),
        int(match[2]) if match[2] else None,
    )


@routes.get("/v1/model", allow_head=False)
async def get_model(request: web.Request) -> web.StreamResponse:
    after_version = get_query_integer(request, "after_version")
    after_version = -1 if after_version is None else after_version
    wait_seconds = parse_seconds("wait", request.query.get("wait", "0"), MAX_WAIT_SECONDS)
    resumed_digest, start, last = _parse_range(request)
    await request.app[WATCHER].wait_for_version(request, after_version, wait_seconds)
    selected = await _select_version(
        request.app[NODE], request[CALLER], after_version, resumed_digest
    )
    if selected is None:
        return web.Response(status=204)
    size = selected.model.reference.size
    stop = size if last is None else min(size, last + 1)
    if start >= stop:
        raise RequestError("invalid_range", f"the range starts at byte {start} of {size}")
    return await send_model(request, selected, range(start, stop) if resumed_digest else None)


async def send_model(
    request: web.Request, retained: RetainedVersion, byte_range: range | None = None
) -> web.StreamResponse:
    node, model = request.app[NODE], retained.model
    response = web.StreamResponse(
        status=206 if byte_range else 200,
        headers={
            "Content-Type": "application/octet-stream",
            "Layerfair-Version": str(retained.version),
            "Layerfair-Digest": model.digest,
            "Layerfair-Size": str(model.reference.size),  # A proxy may drop Content-Length.
            "ETag": f'"{model.digest}"',
            "Accept-Ranges": "bytes",
            "Cache-Control": "no-store",
        },
    )
    size = model.reference.size
    if byte_range:
        response.headers["Content-Range"] = f"bytes {byte_range[0]}-{byte_range[-1]}/{size}"
    remaining = byte_range or range(size)
    response.content_length = len(remaining)
    while remaining:
        await node.scratch.models.ensure_cached(node.network, model)
        with node.scratch.models.open(model.reference) as cached:
            await response.prepare(request)
            while remaining:
                stop = min(remaining.stop, (remaining.start // BLOCK_BYTES + 1) * BLOCK_BYTES)
                try:
                    block = cached.read(remaining.start, stop)
                except UnavailableError:
                    break  # The corrupt file was evicted, and the outer loop rebuilds it.
                async with asyncio.timeout(BODY_TIMEOUT_SECONDS):
                    await response.write(block)
                remaining = range(stop, remaining.stop)
    return response
