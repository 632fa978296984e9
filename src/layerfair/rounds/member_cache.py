"""Keeps each member's part of a report, since the next revision changes few members."""

from collections.abc import Callable
from typing import Any, TypeVar, TypeVarTuple, cast

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")


class MemberCache:
    """Holds the latest result of each function for each key, such as a member's ID."""

    def __init__(self) -> None:
        self._entries: dict[tuple[object, object], tuple[tuple[Any, ...], Any]] = {}

    def get_result(
        self, key: object, function: Callable[[*Arguments], T], *arguments: *Arguments
    ) -> T:
        """Call the pure `function` unless its arguments are unchanged. Do not modify the result."""
        entry = self._entries.get((function, key))
        if entry is None or entry[0] != arguments:
            entry = self._entries[function, key] = arguments, function(*arguments)
        return cast(T, entry[1])
