"""The HTTP protocol of a public port: limits on every header, and refusals as problem details."""

import asyncio
from typing import Any

from aiohttp import StreamReader, web
from aiohttp.http import HttpProcessingError
from aiohttp.http_exceptions import LineTooLong
from aiohttp.streams import EMPTY_PAYLOAD

from layerfair.server.api.problems import create_problem
from layerfair.server.api.transfer_memory import IS_TRANSFER_REFUSED
from layerfair.tls.acceptor import HEADER_TIMEOUT_SECONDS, MAX_HEADER_BYTES

# Closing with unread bytes sends a reset, which can discard a response that is not yet read.
_CLOSE_DELAY_SECONDS = 0.5
_MALFORMED_CAUSES = "too many fields or invalid syntax, such as a carriage return in a credential"


class ApiRequestHandler(web.RequestHandler):
    """The acceptor limits a connection's first header, and this class the later ones."""

    def __init__(self, manager: web.Server, **options: Any) -> None:
        super().__init__(manager, loop=asyncio.get_running_loop(), **options)
        self._latest_body: StreamReader = EMPTY_PAYLOAD
        self._header_size = 0
        self._header_timer: asyncio.TimerHandle | None = None

    def data_received(self, data: bytes) -> None:
        is_header, request_count = self._latest_body.is_eof(), self._request_count
        super().data_received(data)
        if self._request_count != request_count:
            self._latest_body = self._messages[-1][1]
            self._reset_header_limits()
        elif is_header:
            self._header_size += len(data)
            if self._header_size > MAX_HEADER_BYTES:
                self._abort_connection()
            elif not self._header_timer and data.strip():  # Blank lines may follow a body.
                self._header_timer = self._loop.call_later(
                    HEADER_TIMEOUT_SECONDS, self._abort_connection
                )

    def connection_lost(self, exc: BaseException | None) -> None:
        self._reset_header_limits()
        super().connection_lost(exc)

    def _abort_connection(self) -> None:
        if self.transport:
            self.transport.abort()

    def _reset_header_limits(self) -> None:
        if self._header_timer:
            self._header_timer.cancel()
        self._header_size, self._header_timer = 0, None

    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        """The parser's message quotes the header, so it is neither logged nor returned."""
        if not isinstance(exc, HttpProcessingError):
            return super().handle_error(request, status, exc, message)
        cause = "a line that is too long" if isinstance(exc, LineTooLong) else _MALFORMED_CAUSES
        response = create_problem("invalid_request", f"the request's header has {cause}")
        response.force_close()
        return response

    async def finish_response(
        self, request: web.BaseRequest, resp: web.StreamResponse, start_time: float | None
    ) -> tuple[web.StreamResponse, bool]:
        if isinstance(resp, web.HTTPExpectationFailed):  # It is raised before the middlewares.
            resp = create_problem("invalid_request", "the only supported Expect is 100-continue")
        if not request.get(IS_TRANSFER_REFUSED) or request.content.is_eof():
            return await super().finish_response(request, resp, start_time)
        # aiohttp would read the rest of the body, and retries would starve the admitted uploads.
        resp.force_close()
        await super().finish_response(request, resp, start_time)
        if self.transport:
            self.transport.pause_reading()
            await asyncio.sleep(_CLOSE_DELAY_SECONDS)
            self._abort_connection()
        return resp, True
