"""Turn every failure into RFC 9457 problem details with a stable code."""

import errno
import json
import logging
import sqlite3
from http import HTTPStatus

from aiohttp import web
from aiohttp.http import HttpProcessingError
from aiohttp.typedefs import Handler

from layerfair.errors import ConfigurationError, InvalidUpdateError, RequestError, UnavailableError
from layerfair.protocol.credentials import redact_credentials
from layerfair.protocol.problems import STATUS_BY_CODE, ErrorCode, Problem
from layerfair.storage.writer import InsufficientStorageError
from layerfair.tensors.header import SafetensorsError

logger = logging.getLogger(__name__)

_RETRY_AFTER_SECONDS = {429: 1, 503: 1, 507: 10}


def create_problem(code: ErrorCode, detail: str) -> web.Response:
    status = STATUS_BY_CODE[code]
    headers = {"WWW-Authenticate": "Bearer"} if status == 401 else {}
    if status in _RETRY_AFTER_SECONDS:
        headers["Retry-After"] = str(_RETRY_AFTER_SECONDS[status])
    problem = vars(Problem(HTTPStatus(status).phrase, status, code, redact_credentials(detail)))
    return web.json_response(
        problem, status=status, headers=headers, content_type="application/problem+json"
    )


def find_problem(response: web.StreamResponse) -> Problem | None:
    if isinstance(response, web.Response) and response.content_type == "application/problem+json":
        return Problem(**json.loads(response.text or ""))
    return None


def _classify_error(error: Exception) -> ErrorCode:
    match error:
        case RequestError():
            return error.code
        case InvalidUpdateError() | SafetensorsError():
            return "invalid_update"
        case ConfigurationError() | HttpProcessingError() | web.RequestPayloadError():
            return "invalid_request"
        case InsufficientStorageError() | OSError(errno=errno.ENOSPC):
            return "insufficient_storage"
        case UnavailableError() | OSError() | sqlite3.DatabaseError():
            return "unavailable"
        case web.HTTPException():
            codes = (code for code, status in STATUS_BY_CODE.items() if status == error.status)
            return next(codes, "invalid_request")
    logger.error("unexpected error in a request", exc_info=error)
    return "internal_error"


@web.middleware
async def report_problems(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except web.HTTPRedirection:
        raise
    except Exception as error:
        code = _classify_error(error)
        if STATUS_BY_CODE[code] > 500 and request.method != "GET":
            logger.warning("%s %s failed: %s", request.method, request.raw_path, error)
        if request.writer.output_size and request.transport:
            request.transport.abort()  # Part of a response is out, so only a reset can signal this.
        detail = "see the server's log" if code == "internal_error" else str(error)
        return create_problem(code, detail or repr(error))
