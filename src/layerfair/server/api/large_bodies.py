"""Send a body that is in memory in blocks, while the request still holds its slot.

aiohttp would write it after the middlewares have returned: without a timeout, a concurrency limit
or the check for revocations, and with an encrypted copy of it for each connection.
"""

import asyncio

from aiohttp import web

from layerfair.server.api.parsing import BODY_TIMEOUT_SECONDS

_BLOCK_BYTES = 128 * 1024


async def write_blocks(
    request: web.Request, response: web.StreamResponse, content: memoryview
) -> web.StreamResponse:
    if not response.compression:
        response.content_length = len(content)
    await response.prepare(request)
    for start in () if request.method == "HEAD" else range(0, len(content), _BLOCK_BYTES):
        async with asyncio.timeout(BODY_TIMEOUT_SECONDS):
            await response.write(content[start : start + _BLOCK_BYTES])
        await asyncio.sleep(0)  # A fast client never fills the buffer, so `write` never yields.
    return response


async def send_if_large(request: web.Request, response: web.StreamResponse) -> web.StreamResponse:
    """Return `response` unsent if it is small, so that the outer middlewares can change it."""
    body = response.body if isinstance(response, web.Response) else None
    if not isinstance(body, bytes | bytearray) or len(body) <= _BLOCK_BYTES:
        return response
    stream = web.StreamResponse(status=response.status, headers=response.headers)
    if response.compression:
        stream.enable_compression()
    return await write_blocks(request, stream, memoryview(body))
