"""What `AggregatorState` holds about individual members. A new field of that kind belongs here."""

from collections.abc import Callable, Set
from dataclasses import replace
from typing import TypeVar

from layerfair.aggregation.records import AggregatorState

T = TypeVar("T")


def _filter_members(state: AggregatorState, is_kept: Callable[[str], bool]) -> AggregatorState:
    def filter_keys(values: dict[str, T]) -> dict[str, T]:
        return {member_id: value for member_id, value in values.items() if is_kept(member_id)}

    return replace(
        state,
        losses=filter_keys(state.losses),
        guard=replace(state.guard, failures=filter_keys(state.guard.failures)),
        history=replace(state.history, updates=filter_keys(state.history.updates)),
        norms=replace(state.norms, update_norms=filter_keys(state.norms.update_norms)),
        blocked_layers=filter_keys(state.blocked_layers),
        buffers={
            name: replace(buffer, member_norms=(*filter_keys(dict(buffer.member_norms)).items(),))
            for name, buffer in state.buffers.items()
        },
        suspects=filter_keys(state.suspects),
    )


def remove_members(state: AggregatorState, member_ids: Set[str]) -> AggregatorState:
    return _filter_members(state, lambda key: key not in member_ids) if member_ids else state


def select_members(state: AggregatorState, member_ids: Set[str]) -> AggregatorState:
    return _filter_members(state, member_ids.__contains__)


def has_member(state: AggregatorState, member_id: str) -> bool:
    return remove_members(state, {member_id}) != state
