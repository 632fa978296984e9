"""JSON encoding of the dataclasses that are stored or sent between servers."""

from collections.abc import Callable
from functools import cache
from typing import Any, TypeVar

from pydantic import TypeAdapter

T = TypeVar("T")


_get_adapter: Callable[[Any], TypeAdapter[Any]] = cache(TypeAdapter)


def encode_json(value: Any) -> bytes:
    return _get_adapter(type(value)).dump_json(value)


def decode_json(value_type: type[T], encoded: bytes) -> T:
    value: T = _get_adapter(value_type).validate_json(encoded)
    return value
