"""An `AggregatorState` of format 4 keeps every value."""

import json

import pytest
from pydantic import ValidationError

from layerfair._support.serialization import decode_json, encode_json
from layerfair.aggregation import AggregatorState

GUARD = {
    "last_good_version": 17,
    "good_version_count": 9,
    "restore_count": 2,
    "regression_excess": 0.25,
    "rise_count": 3,
    "mean_rise": 0.5,
    "has_loss_doubled": True,
    "failures": {"a": {"first_version": 4, "version": 19, "is_exempt": True}},
}
NORMS = {
    "update_norms": {"a": 0.125},
    "peak_norm": 4.0,
    "peak_member_count": 6,
    "version_norms": [
        {"version": 17, "median_norm": 1.5, "peak_norm": 3.0, "peak_member_count": 5}
    ],
    "step_norm": 0.75,
    "is_step_long": True,
    "unconfirmed_step_norm": 8.0,
}
UPDATES = {"a": {"base_version": 18, "progress": 0.375, "applied_version": 19}}


def decode_format_4(**fields):
    return decode_json(AggregatorState, json.dumps({"format_version": 4, **fields}).encode())


def test_fields_move_into_their_records():
    state = decode_format_4(
        version=20,
        history=UPDATES,
        has_direction=True,
        discarded_versions=[[3, 9], [8, 14], [17, 16]],
        **GUARD,
        **NORMS,
    )
    fields = json.loads(encode_json(state))
    assert (fields["version"], fields["guard"], fields["norms"]) == (20, GUARD, NORMS)
    assert fields["history"] == {"updates": UPDATES, "has_direction": True}
    assert state.lineage.restores == ((10, 2), (15, 7), (17, 16))
    assert decode_json(AggregatorState, encode_json(state)) == state


def test_omitted_fields_have_their_defaults():
    assert decode_format_4() == AggregatorState()


def test_unknown_field_is_refused():
    with pytest.raises(ValidationError, match="curvature"):
        decode_format_4(curvature=1)
