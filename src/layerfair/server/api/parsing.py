"""Parse the parameters, headers and small bodies of requests."""

import asyncio
import json
import re
from dataclasses import fields
from typing import Any

from aiohttp import web

from layerfair.errors import InvalidUpdateError, RequestError
from layerfair.protocol.evaluation import Evaluation, validate_evaluation
from layerfair.protocol.update_ids import UPDATE_ID_RULE, is_valid_update_id
from layerfair.rounds.evaluations import BoundEvaluation

MAX_JSON_BYTES = 256 * 1024
MAX_MEMBER_LIST_BYTES = 8 << 20
BODY_TIMEOUT_SECONDS = 120
REQUIRED_EVALUATION_FIELDS = {"digest", "loss", "sample_count"}
_KNOWN_FIELDS = {"digest", *(field.name for field in fields(Evaluation))}


def parse_integer(name: str, text: str | None, maximum: int = 10**12 - 1) -> int:
    if text is None or not re.fullmatch(r"[0-9]{1,18}", text) or int(text) > maximum:
        raise RequestError(
            "invalid_request",
            f"{name} must be an integer from 0 to {maximum}, received {text!r:.80}",
        )
    return int(text)


def get_query_integer(request: web.Request, name: str, maximum: int = 10**12 - 1) -> int | None:
    return parse_integer(name, request.query[name], maximum) if name in request.query else None


def parse_seconds(name: str, text: str, maximum: float) -> float:
    if not re.fullmatch(r"[0-9]{1,9}(\.[0-9]{1,20})?", text) or float(text) > maximum:
        raise RequestError(
            "invalid_request",
            f"{name} must be from 0 to {maximum:g} seconds, received {text!r:.80}",
        )
    return float(text)


def parse_update_id(text: str) -> str:
    if not is_valid_update_id(text):
        raise RequestError(
            "invalid_request", f"update_id must be {UPDATE_ID_RULE}, received {text!r:.200}"
        )
    return text


def parse_json_object(name: str, text: str | bytes | None) -> dict[str, Any]:
    try:
        document = json.loads(text or "")
    except (ValueError, RecursionError) as error:
        raise RequestError("invalid_request", f"{name} is missing or not JSON: {error}") from error
    if not isinstance(document, dict):
        raise RequestError("invalid_request", f"{name} must be a JSON object")
    return document


async def read_body(request: web.Request, max_size: int) -> bytes:
    # aiohttp does not report broken chunk framing to a handler, which would wait for the timeout.
    if request.body_exists and request.content_length is None:
        raise RequestError("length_required", "a body needs a Content-Length header")
    if (request.content_length or 0) > max_size:
        raise RequestError(
            "body_too_large",
            f"the body has {request.content_length} bytes; the limit is {max_size}",
        )
    # Only `request.read` keeps the body for a second call, and it has the application's limit.
    read = request.read if max_size <= MAX_JSON_BYTES else request.content.read
    try:
        return await asyncio.wait_for(read(), BODY_TIMEOUT_SECONDS)
    except TimeoutError:
        raise RequestError("request_timeout", "the body did not arrive in time") from None


async def read_json_object(request: web.Request) -> dict[str, Any]:
    return parse_json_object("the body", await read_body(request, MAX_JSON_BYTES))


def parse_evaluation(member_id: str, version: int, document: dict[str, Any]) -> BoundEvaluation:
    if missing := REQUIRED_EVALUATION_FIELDS - document.keys():
        raise InvalidUpdateError(f"the evaluation lacks {', '.join(sorted(missing))}")
    if unknown := document.keys() - _KNOWN_FIELDS:
        raise InvalidUpdateError(f"the evaluation has the unknown field {min(unknown)!r:.80}")
    digest = document.pop("digest")
    if not isinstance(digest, str) or not re.fullmatch(r"[0-9a-f]{64}", digest):
        raise InvalidUpdateError(
            f"digest must be 64 lowercase hexadecimal digits, received {digest!r:.80}"
        )
    return BoundEvaluation(member_id, version, digest, validate_evaluation(Evaluation(**document)))
