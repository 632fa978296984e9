"""The records of named models, and the mapping of each model's keys to stored keys.

All code that handles rounds uses the keys in `keys`, as if there were one model. The default model
stores them unchanged, and has no record. Any other stores them under its own prefix.
"""

from collections.abc import Iterable
from dataclasses import dataclass, replace

from layerfair.errors import ModelRetiredError, RequestError
from layerfair.metadata import MetadataStore, Range, Snapshot, Transaction
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.rounds import keys
from layerfair.rounds.records import Published, find_record, get_record, list_records

SHARED_PREFIXES = (
    "cluster/",
    "intent/",
    "object/",
    "value-owner/",
    keys.AUDIT_COUNT,
    keys.AUDIT_ENTRIES,
    keys.AUDIT_REQUESTS,
    keys.CERTIFICATES,
    keys.CREDENTIALS,
    keys.DEPLOYMENT,
    keys.ERASURE_COUNT,
    keys.HOLDS,
    keys.INTENT_MARK,
    keys.LOADED_OBJECTS,
    keys.MEMBERS,
    keys.MODELS,
    keys.RETIRED_HASHES,
    keys.SEAL_ORDER,
    keys.SUSPENSION,
    keys.TERM,
)
"""The keys that are the same for all models. Every other key exists once per model."""
MODEL_RANGE = keys.build_range(keys.MODELS)


@dataclass(frozen=True)
class ModelRecord:
    """It is never deleted, so that no name has two sequences of versions (P2)."""

    name: str
    added_at: float
    retired_at: float | None = None
    schema_version: int = 0
    """The first version with the current schema."""
    member_ids: tuple[str, ...] | None = None
    """The eligible members. None stands for all, including those that are enrolled later."""
    champion_name: str | None = None
    """The model with whose release members compare this one's."""

    @property
    def is_active(self) -> bool:
        return self.retired_at is None

    def check_active(self) -> None:
        if not self.is_active:
            raise ModelRetiredError(self.name)


def get_record_key(model_name: str) -> str:
    return keys.build_key(keys.MODELS, model_name)


def get_model_record(snapshot: Snapshot, model_name: str) -> ModelRecord:
    if record := find_record(snapshot, get_record_key(model_name), ModelRecord):
        return record
    raise RequestError("not_found", f"there is no model named {model_name!r:.80}")


def list_model_records(snapshot: Snapshot) -> list[ModelRecord]:
    return list_records(snapshot, keys.MODELS, ModelRecord)


def list_model_names(snapshot: Snapshot, includes_retired: bool = True) -> list[str]:
    """Return the default model's name, and those in a snapshot of `MODEL_RANGE`."""
    records = list_model_records(snapshot)
    return [DEFAULT_MODEL, *(r.name for r in records if includes_retired or r.is_active)]


def scope_key(model_name: str, key: str) -> str:
    """Return the stored key, or the stored prefix, for a model's `key`."""
    if model_name == DEFAULT_MODEL or key.startswith(SHARED_PREFIXES):
        return key
    return f"{keys.MODEL_DATA}{model_name}/{key}"


def split_stored_key(stored_key: str) -> tuple[str, str]:
    """Return the model's name and its key. A shared key counts as the default model's."""
    if not stored_key.startswith(keys.MODEL_DATA):
        return DEFAULT_MODEL, stored_key
    _, model_name, key = stored_key.split("/", 2)
    return model_name, key


def scope_ranges(model_name: str, ranges: Iterable[Range | str]) -> list[Range | str]:
    return [
        scope_key(model_name, item)
        if isinstance(item, str)
        else replace(item, key=scope_key(model_name, item.key))
        for item in ranges
    ]


def scope_transaction(model_name: str, transaction: Transaction) -> Transaction:
    return Transaction(
        {scope_key(model_name, key): item for key, item in transaction.expected_revisions.items()},
        {scope_key(model_name, key): value for key, value in transaction.puts.items()},
        [scope_key(model_name, key) for key in transaction.deletes],
        [scope_key(model_name, key) for key in transaction.delete_prefixes],
    )


def find_model_key(model_name: str, stored_key: str) -> str | None:
    """Invert `scope_key`. Return None for a key of another model."""
    owner_name, key = split_stored_key(stored_key)
    return key if owner_name == model_name or stored_key.startswith(SHARED_PREFIXES) else None


def select_model(snapshot: Snapshot, model_name: str) -> Snapshot:
    """Return the shared entries and the model's own, under the keys that the model uses."""
    return snapshot.map_keys(lambda entry: find_model_key(model_name, entry.key))


def find_highest_version(snapshot: Snapshot) -> int:
    """`snapshot` must have every model's published version."""
    published_keys = (scope_key(name, keys.PUBLISHED) for name in list_model_names(snapshot))
    return max(get_record(snapshot, key, Published).version for key in published_keys)


async def read_all_models(
    metadata: MetadataStore, ranges: Iterable[Range | str], model_ranges: Iterable[Range | str]
) -> Snapshot:
    """Read `ranges`, the models' records and every model's `model_ranges`, at one revision."""
    ranges, model_ranges, names = list(ranges), list(model_ranges), [DEFAULT_MODEL]
    while True:
        scoped = (item for name in names for item in scope_ranges(name, model_ranges))
        snapshot = await metadata.read(*ranges, MODEL_RANGE, *scoped)
        if (stored_names := list_model_names(snapshot)) == names:
            return snapshot
        names = stored_names
