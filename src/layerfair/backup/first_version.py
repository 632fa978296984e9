"""Build the metadata with which a named model starts, with no I/O.

Its first version is not 0 if it continues another model's history, or if a backup was restored:
a model of the same name may have been added after that backup, and members hold its versions (P2).
"""

from collections.abc import Set
from dataclasses import replace

from layerfair._support.serialization import decode_json, encode_json
from layerfair.aggregation import AggregatorState
from layerfair.aggregation.member_state import select_members
from layerfair.backup.manifest import build_snapshot
from layerfair.backup.renumbering import Renumbering, renumber_rounds, shift_state
from layerfair.config import RoundSettings
from layerfair.rounds import keys
from layerfair.rounds.records import Checkpoint, OpenRound, Published, RoundRecord
from layerfair.rounds.transitions import list_version_records
from layerfair.storage.layout import StoredModel
from layerfair.tensors import ModelSchema


def select_history(checkpoint: Checkpoint, member_ids: Set[str]) -> Checkpoint:
    """Keep the state of `member_ids`, but no momentum or earlier version."""
    state = select_members(checkpoint.state.drop_direction(), member_ids)
    initial = AggregatorState.create(state.version)
    selected = replace(state, guard=initial.guard, lineage=initial.lineage)
    return Checkpoint(selected, {key: checkpoint.history[key] for key in state.history.updates})


def build_first_version(
    model: StoredModel,
    schema: ModelSchema,
    overrides: dict[str, object],
    configured: RoundSettings,
    checkpoint: Checkpoint,
    first_version: int,
    now: float,
) -> Renumbering:
    """`first_version` must be at least the version of `checkpoint`, whose state it continues."""
    published = Published(0, model, now)
    values = {
        keys.PUBLISHED: encode_json(published),
        keys.COMMITTED: encode_json(0),
        keys.OPEN_ROUND: encode_json(OpenRound(1, now)),
        keys.SETTINGS: encode_json(overrides),
        keys.build_key(keys.SCHEMAS, 0): encode_json(schema),
        **list_version_records(published),
    }
    if first_version == 0:
        return Renumbering(values, {})
    snapshot = build_snapshot(values)
    state = shift_state(checkpoint.state, -checkpoint.state.version)
    result = renumber_rounds(
        snapshot, replace(checkpoint, state=state), configured, first_version, now, {}
    )
    record = decode_json(
        RoundRecord, result.values[key := keys.build_key(keys.ROUNDS, first_version)]
    )
    assert record.publication is not None  # For the type checker: that round is published.
    publication = replace(record.publication, restore_reason="an administrator added the model")
    result.values[key] = encode_json(replace(record, publication=publication))
    return result
