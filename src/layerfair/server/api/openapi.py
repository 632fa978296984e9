"""Build and serve the OpenAPI description. Run as a module, this prints `docs/openapi.json`."""

import json
import re
from collections import defaultdict
from dataclasses import replace
from functools import cache
from http import HTTPStatus
from typing import Any

from aiohttp import web

from layerfair.protocol.problems import STATUS_BY_CODE, ErrorCode
from layerfair.server.api.access import list_restricted_roles
from layerfair.server.api.openapi_operations import OPERATIONS, PATH_PARAMETERS, Content, Operation
from layerfair.server.api.openapi_schemas import SCHEMAS, refer_to

_AUTHENTICATED_CODES: tuple[ErrorCode, ...] = (
    "invalid_request",
    "unauthenticated",
    "forbidden",
    "rate_limited",
    "unavailable",
)
_BODY_CODES: tuple[ErrorCode, ...] = ("request_timeout", "body_too_large")
routes = web.RouteTableDef()


def _describe_content(content: Content) -> dict[str, Any]:
    return (
        {"content": {name: {"schema": entry} for name, entry in content.items()}} if content else {}
    )


def _describe_errors(operation: Operation) -> dict[str, Any]:
    codes = set(operation.error_codes)
    codes.update(_AUTHENTICATED_CODES if operation.role != "public" else ())
    codes.update(_BODY_CODES if operation.body else ())
    codes_by_status = defaultdict(list)
    for code in sorted(codes):
        codes_by_status[STATUS_BY_CODE[code]].append(code)
    return {
        str(status): {"$ref": "#/components/responses/Problem", "description": ", ".join(codes)}
        for status, codes in sorted(codes_by_status.items())
    } | {"default": {"$ref": "#/components/responses/Problem"}}


def _describe_operation(operation: Operation) -> dict[str, Any]:
    parameters = [
        {"in": "path", "name": name, "required": True, "schema": PATH_PARAMETERS[name]}
        for name in re.findall(r"{(\w+)}", operation.route)
    ] + [
        {
            "in": entry.location,
            "name": entry.name,
            "required": entry.is_required,
            "description": entry.description,
            "schema": entry.schema,
        }
        for entry in operation.parameters
    ]
    headers = {
        name: {"schema": entry, "required": name in operation.response_headers}
        for name, entry in {**operation.response_headers, **operation.optional_headers}.items()
    }
    responses = {
        str(status): {"description": HTTPStatus(status).phrase}
        | _describe_content(content)
        | ({"headers": headers} if content and headers else {})
        for status, content in operation.responses.items()
    }
    description = {
        "operationId": operation.name,
        "summary": operation.summary,
        "tags": [operation.role],
        "security": [] if operation.role == "public" else [{"credential": []}],
        "parameters": parameters,
        "responses": responses | _describe_errors(operation),
    }
    if roles := list_restricted_roles(operation.route):
        description["description"] = f"Restricted roles that may call it: {', '.join(roles)}."
    if operation.body:
        description["requestBody"] = {"required": True} | _describe_content(operation.body)
    return description


def build_description() -> dict[str, Any]:
    paths: dict[str, dict[str, Any]] = defaultdict(dict)
    for operation in OPERATIONS:
        method, path = operation.route.split()
        paths[path][method.lower()] = _describe_operation(operation)
        if operation.head_name:
            head = replace(operation, name=operation.head_name, summary="Get the headers of GET")
            paths[path]["head"] = _describe_operation(head)
    problem = {
        "description": "RFC 9457 problem details. Each operation lists its codes by status.",
        "headers": {
            "Retry-After": {"description": "With 429, 503 and 507.", "schema": {"type": "integer"}}
        },
    } | _describe_content({"application/problem+json": refer_to("Problem")})
    return {
        "openapi": "3.1.0",
        "info": {
            "title": "layerfair",
            "version": "1",
            "description": "Every server answers every request. A tag names who may call. "
            "A credential with a restricted role may call only the operations that name its role. "
            "/v1/PATH addresses the default model, and /v1/models/NAME/PATH any model.",
        },
        "paths": dict(paths),
        "components": {
            "securitySchemes": {"credential": {"type": "http", "scheme": "bearer"}},
            "responses": {"Problem": problem},
            "schemas": SCHEMAS,
        },
    }


@cache
def encode_description() -> str:
    return json.dumps(build_description(), indent=1)


@routes.get("/v1/openapi.json", name="public-openapi")
async def get_description(request: web.Request) -> web.Response:
    return web.Response(text=encode_description(), content_type="application/json")


if __name__ == "__main__":
    print(encode_description())
