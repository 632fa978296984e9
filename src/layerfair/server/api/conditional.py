"""Preconditions and byte ranges of a download, as in RFC 9110, sections 13 and 14."""

import re

from aiohttp import ETag, web

_BYTE_RANGE = re.compile(r"bytes=\s*([0-9]{1,30})?-([0-9]{1,30})?\s*", re.IGNORECASE)


def _parse_tags(request: web.Request, field_name: str) -> tuple[ETag, ...] | None:
    """aiohttp parses only the first line of a field, so the lines are joined first."""
    lines = request.headers.getall(field_name, ())
    return request._if_match_or_none_impl(", ".join(lines))


def _contains_tag(tags: tuple[ETag, ...], entity_tag: str, is_weak_allowed: bool) -> bool:
    return any(
        tag.value in ("*", entity_tag) and (is_weak_allowed or not tag.is_weak) for tag in tags
    )


def satisfies_if_match(request: web.Request, entity_tag: str) -> bool:
    tags = _parse_tags(request, "If-Match")
    return tags is None or _contains_tag(tags, entity_tag, False)


def is_not_modified(request: web.Request, entity_tag: str) -> bool:
    return _contains_tag(_parse_tags(request, "If-None-Match") or (), entity_tag, True)


def get_byte_range(request: web.Request, entity_tag: str, size: int) -> range | None:
    """Return the requested bytes, an empty range if unsatisfiable, or None for the whole body.

    A range without a validator is ignored, since its client may hold part of another version.
    """
    match = _BYTE_RANGE.fullmatch(request.headers.get("Range", ""))
    validator = request.headers.get("If-Range")
    is_validated = validator == f'"{entity_tag}"' if validator else request.if_match is not None
    if match is None or not is_validated or request.method != "GET":
        return None
    first, last = match.groups()
    if first is None:
        return range(max(0, size - int(last or 0)), size)
    return range(int(first), size if last is None else min(size, int(last) + 1))
