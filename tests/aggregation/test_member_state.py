"""Removing a member from every field of the aggregator's state."""

import json
from collections.abc import Mapping
from dataclasses import fields, is_dataclass, replace
from typing import get_origin, get_type_hints

from layerfair._support.serialization import encode_json
from layerfair.aggregation import AggregationSettings, AggregatorState, RoundInputs, plan_round
from layerfair.aggregation.member_state import has_member, remove_members
from layerfair.aggregation.records import BufferState
from layerfair.backup.first_version import select_history
from layerfair.rounds.records import Checkpoint

MEMBER_IDS = ("leaver", "stayer")


def fill_mappings(record):
    """Add both members to every dict, so that a new field cannot be forgotten."""
    changes, types = {}, get_type_hints(type(record))
    for field in fields(record):
        if is_dataclass(value := getattr(record, field.name)):
            changes[field.name] = fill_mappings(value)
        elif field.name == "buffers":
            changes[field.name] = {"norm": BufferState(tuple((key, 1.0) for key in MEMBER_IDS))}
        elif get_origin(types[field.name]) in (dict, Mapping):
            changes[field.name] = dict.fromkeys(MEMBER_IDS)
    return replace(record, **changes)


def test_removal_covers_every_field():
    state = fill_mappings(AggregatorState())
    filtered = [
        remove_members(state, {"leaver"}),
        select_history(Checkpoint(state, dict.fromkeys(MEMBER_IDS)), {"stayer"}).state,
    ]
    assert has_member(state, "leaver")
    assert repr(filtered[0]).count("stayer") == repr(state).count("stayer") >= 7
    for result in filtered:
        assert "leaver" not in repr(result)
        assert not has_member(result, "leaver")


def test_round_removes_a_revoked_members_buffer_norm():
    state = AggregatorState(buffers={"norm": BufferState((("leaver", 1.0), ("stayer", 2.0)))})
    plan = plan_round(AggregationSettings(), state, RoundInputs((), removed_member_ids=("leaver",)))
    assert json.loads(encode_json(plan.state))["buffers"]["norm"]["member_norms"] == [["stayer", 2]]
