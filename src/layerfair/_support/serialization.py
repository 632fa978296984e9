"""JSON encoding of the dataclasses that are stored or sent between servers."""

from collections.abc import Callable
from functools import cache
from typing import Any, Literal, TypeVar

from pydantic import TypeAdapter, ValidationError

from layerfair.errors import ConfigurationError

T = TypeVar("T")


_get_adapter: Callable[[Any], TypeAdapter[Any]] = cache(TypeAdapter)


def encode_json(value: Any) -> bytes:
    return _get_adapter(type(value)).dump_json(value)


def decode_json(value_type: type[T], encoded: bytes, *, is_partial: bool = False) -> T:
    """Decode `encoded` as `value_type`. Unknown fields are an error unless `is_partial`."""
    extra: Literal["ignore", "forbid"] = "ignore" if is_partial else "forbid"
    value: T = _get_adapter(value_type).validate_json(encoded, extra=extra)
    return value


def decode_stored_json(value_type: type[T], encoded: bytes, source: object) -> T:
    """Like `decode_json`, but raise a ConfigurationError that names `source` and the field."""
    try:
        return decode_json(value_type, encoded)
    except ValidationError as error:
        detail = min(error.errors(), key=lambda detail: detail["loc"] != ("format_version",))
    field = ".".join(map(str, detail["loc"]))
    if field == "format_version" and detail["type"] == "literal_error":
        problem = f"has format_version {detail['input']!r}; expected {detail['ctx']['expected']}"
    elif detail["type"] in ("unexpected_keyword_argument", "extra_forbidden"):
        problem = f"has the unknown field {field!r}"
    else:
        raise ConfigurationError(f"{source} is invalid: {field or 'content'}: {detail['msg']}")
    raise ConfigurationError(
        f"{source} {problem}. Run the newer release of layerfair that wrote it"
    )
