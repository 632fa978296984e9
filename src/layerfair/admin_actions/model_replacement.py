"""The administrator's request to publish another model, with its own schema."""

import json
import time
from dataclasses import dataclass
from pathlib import Path

from layerfair._support.serialization import encode_json
from layerfair.admin_actions.attachments import AttachmentCopy, list_revisions
from layerfair.admin_actions.audit import Action, Change
from layerfair.admin_actions.round_control import (
    VersionChangedError,
    refuse_during_replacement,
    set_pinned,
)
from layerfair.errors import UnavailableError
from layerfair.metadata import Snapshot, Transaction
from layerfair.protocol.attachments import select_digests
from layerfair.rounds import keys
from layerfair.rounds.last_known import LastKnownByVersion
from layerfair.rounds.records import OpenRound, Replacement, get_record, get_revisions
from layerfair.rounds.releases.transitions import (
    CHANGE_RANGES,
    ReleaseChange,
    check_candidate_scores,
)
from layerfair.storage.catalog import Intent
from layerfair.storage.layout import StoredModel
from layerfair.tensors import ModelSchema
from layerfair.tensors.model_file import (
    BUFFERS_METADATA_KEY,
    FROZEN_METADATA_KEY,
    import_weights,
    is_exported,
    map_weights,
)


@dataclass(frozen=True)
class AttachmentSource:
    model_name: str
    version: int


@dataclass(frozen=True)
class ModelOptions:
    """The patterns of `layerfair init`. With None, tensors keep that property of the old model."""

    layers: dict[str, list[str]] | None = None
    buffers: list[str] | None = None
    frozen: list[str] | None = None
    attachments: AttachmentSource | None = None
    """The version whose files replace the model's, in the same transaction."""


def import_replacement(
    source_path: Path, destination_path: Path, options: ModelOptions, previous: ModelSchema
) -> ModelSchema:
    """Validate the uploaded file, write it in the published layout and return its schema."""
    weights, header = map_weights(source_path)
    layers: dict[str, list[str]] = {}
    buffer_names, frozen_names = [], []
    for tensor in (tensor for tensor in previous.tensors if tensor.name in weights):
        if tensor.is_frozen:
            frozen_names.append(tensor.name)
        elif (layer := previous.layers[tensor.layer_index]).is_buffer:
            buffer_names.append(tensor.name)
        elif not is_exported(header.metadata):
            layers.setdefault(layer.name, []).append(tensor.name)
    inherited_metadata = {
        BUFFERS_METADATA_KEY: json.dumps(buffer_names if options.buffers is None else []),
        FROZEN_METADATA_KEY: json.dumps(frozen_names if options.frozen is None else []),
    }
    return import_weights(
        weights,
        inherited_metadata | header.metadata,
        destination_path,
        layers if options.layers is None else options.layers,
        options.buffers or (),
        options.frozen or (),
    )


def request_replacement(
    arguments: object,
    model: StoredModel,
    schema: ModelSchema,
    intent: Intent,
    best_version: int | None,
    last_known: LastKnownByVersion,
    attachments: AttachmentCopy | None = None,
) -> Action:
    """Make the open round close at once and publish `model`, which `intent` has made durable.

    This pins `best_version`, which retention would otherwise delete once it no longer competes.
    """
    pin = None if best_version is None else set_pinned(best_version, True)
    compared_keys = (keys.REPLACEMENT, keys.ROLLBACK, keys.OPEN_ROUND, keys.ATTACHMENTS)

    def plan_change(snapshot: Snapshot) -> Change:
        refuse_during_replacement(snapshot)
        if snapshot.get(keys.ROLLBACK):
            raise UnavailableError("the open round is closing for a rollback")
        if not snapshot.get(intent.keys[0]):
            raise UnavailableError("storing the model took too long and was aborted")
        if best_version is not None and not snapshot.get(
            keys.build_key(keys.VERSIONS, best_version)
        ):
            raise VersionChangedError(best_version)
        version, now = get_record(snapshot, keys.OPEN_ROUND, OpenRound).number, time.time()
        puts = {
            keys.REPLACEMENT: encode_json(Replacement(version, model, now)),
            keys.build_key(keys.SCHEMAS, version): encode_json(schema),
        }
        revisions = get_revisions(snapshot, *compared_keys)
        if pin and (pinning := pin.plan(snapshot)):
            revisions |= pinning.transaction.expected_revisions
            puts |= pinning.transaction.puts
        details: dict[str, object] = {
            "new_version": version,
            "digest": model.digest,
            "tensor_count": len(schema.tensors),
            "frozen_tensor_count": sum(tensor.is_frozen for tensor in schema.tensors),
            "trainable_layer_count": sum(not layer.is_buffer for layer in schema.layers),
        }
        if attachments:
            puts |= attachments.plan_writes(list_revisions(snapshot), version)
            details["attachment_digests"] = select_digests(attachments.revisions)
        check_candidate_scores(snapshot, last_known)
        change = ReleaseChange(snapshot, now, last_known)
        change.close_candidate("withdrawn", "an administrator replaced the model")
        transaction = Transaction(revisions, puts).merge(change.build_transaction())
        return Change(intent.extend(transaction), details)

    ranges = [*compared_keys, *CHANGE_RANGES, *intent.keys, *(pin.ranges if pin else ())]
    return Action("model.replace", arguments, ranges, plan_change)
