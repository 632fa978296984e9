"""The state of a `FairAggregator` as one safetensors file."""

from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Literal

from pydantic import TypeAdapter

from layerfair._support.files import stage_file
from layerfair.aggregation import AggregationSettings, AggregatorState
from layerfair.aggregation.migration import migrate_settings
from layerfair.errors import InvalidModelError
from layerfair.in_process.encodings import EXACT_ENCODINGS, Encodings
from layerfair.in_process.releases import ReleaseRecord
from layerfair.tensors import ModelSchema, Weights
from layerfair.tensors.model_file import map_weights, write_model

_METADATA_KEY = "layerfair.aggregator"


@dataclass(frozen=True)
class CheckpointHeader:
    schema: ModelSchema
    settings: AggregationSettings
    state: AggregatorState
    max_staleness: int
    retained_version_count: int
    retained_versions: tuple[int, ...]
    encodings: Encodings = EXACT_ENCODINGS
    # Formats 1 and 2 have no releases.
    releases: ReleaseRecord | None = None
    format_version: Literal[1, 2, 3, 4] = 4
    # In the caller's order. Earlier files have none.
    tensor_names: tuple[str, ...] = ()
    pinned_versions: tuple[int, ...] = ()
    # `StandInTracker.release_versions`, which lists the members that have targets.
    target_versions: dict[str, int] = field(default_factory=dict)


def write_checkpoint(path: Path, header: CheckpointHeader, arrays: Weights) -> None:
    """Replace `path` atomically, so that a crash leaves the previous checkpoint intact."""
    metadata = {_METADATA_KEY: TypeAdapter(CheckpointHeader).dump_json(header).decode()}
    with stage_file(path) as temporary_path:
        write_model(arrays, temporary_path, metadata)


def read_checkpoint(path: Path) -> tuple[CheckpointHeader, Weights]:
    """Return the header and read-only views of the arrays."""
    try:
        arrays, file_header = map_weights(path)
        if _METADATA_KEY not in file_header.metadata:
            raise ValueError(f"it has no {_METADATA_KEY!r} metadata")
        header = TypeAdapter(CheckpointHeader).validate_json(file_header.metadata[_METADATA_KEY])
    except ValueError as error:
        raise InvalidModelError(f"cannot load aggregator checkpoint {path}: {error}") from error
    header = replace(header, settings=migrate_settings(header.settings, header.format_version))
    if header.state.has_migrated_history:
        header = replace(header, state=_bound_applied_versions(header.state, header.max_staleness))
    return header, arrays


def _bound_applied_versions(state: AggregatorState, max_staleness: int) -> AggregatorState:
    """Lower each `applied_version` by `max_staleness`, which is constant for an aggregator."""
    history = dict(state.history.updates)
    for member_id, stored in state.history.updates.items():
        bound = min(stored.applied_version, stored.base_version + 1 + max_staleness)
        # Earlier releases kept some updates of discarded rounds. Their bound stays.
        if not any(stored.base_version <= parent < bound for _, parent in state.lineage.restores):
            history[member_id] = replace(stored, applied_version=bound)
    return replace(state, history=replace(state.history, updates=history))
