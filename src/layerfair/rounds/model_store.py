"""The metadata as one named model sees it, so that no reader or writer has to know of the others.

It maps the keys, hides the members that are not eligible, and fails every write to a retired model.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property

from layerfair._support.serialization import decode_json
from layerfair.metadata import RECHECK_SECONDS, Entry, MetadataStore, Range, Snapshot, Transaction
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.rounds import keys
from layerfair.rounds.models import (
    SHARED_PREFIXES,
    ModelRecord,
    find_model_key,
    get_model_record,
    get_record_key,
    scope_key,
    scope_ranges,
    scope_transaction,
)
from layerfair.rounds.records import Identity, Member, get_revision, list_records


@dataclass(frozen=True)
class ModelState:
    record: ModelRecord
    revision: int

    @cached_property
    def _member_ids(self) -> frozenset[str]:
        return frozenset(self.record.member_ids or ())

    def is_eligible(self, member_id: str) -> bool:
        return self.record.member_ids is None or member_id in self._member_ids

    def find_key(self, entry: Entry) -> str | None:
        """Return the model's key for a stored entry, or None if the entry is hidden."""
        if self.record.member_ids is not None:
            member_id = _find_member_id(entry)
            if member_id is not None and not self.is_eligible(member_id):
                return None
        return find_model_key(self.record.name, entry.key)


def _find_member_id(entry: Entry) -> str | None:
    if entry.key.startswith(keys.MEMBERS) and entry.key != keys.MEMBERS:
        return keys.parse_last_part(entry.key)
    if entry.key.startswith(keys.CREDENTIALS) and not entry.key.startswith(keys.NAMED_CREDENTIALS):
        return decode_json(Identity, entry.value).member_id if entry.value else None
    return None


class ModelStore:
    """Implements `MetadataStore`. A read raises RequestError if the model does not exist."""

    def __init__(
        self, store: MetadataStore, model_name: str, is_for_training: bool = False
    ) -> None:
        """With `is_for_training`, reads fail too once the model is retired."""
        self._is_for_training = is_for_training
        self.deployment_store = store
        self.model_name = model_name
        self.last_seen_state: ModelState | None = None
        self._record_key = get_record_key(model_name)
        self._member_count = (-1, 0)

    async def read(self, *ranges: Range | str) -> Snapshot:
        return (await self._read_with_state(ranges))[0]

    async def read_active(self, *ranges: Range | str) -> Snapshot:
        snapshot, state = await self._read_with_state(ranges)
        state.record.check_active()
        return snapshot

    async def read_state(self) -> ModelState:
        return (await self._read_with_state(()))[1]

    async def count_enrolled_members(self, audit_revision: int) -> int:
        """Count the eligible ones. Every change of that number also writes the audit count."""
        if self._member_count[0] != audit_revision:
            snapshot = await self.read(keys.build_range(keys.MEMBERS))
            members = list_records(snapshot, keys.MEMBERS, Member)
            self._member_count = audit_revision, sum(m.revoked_at is None for m in members)
        return self._member_count[1]

    async def commit(self, transaction: Transaction) -> int | None:
        written_keys = [*transaction.puts, *transaction.deletes, *transaction.delete_prefixes]
        scoped = scope_transaction(self.model_name, transaction)
        if all(key.startswith(SHARED_PREFIXES) for key in written_keys):
            return await self.deployment_store.commit(scoped)
        state = self.last_seen_state or await self.read_state()
        while True:
            state.record.check_active()
            revisions = {self._record_key: state.revision, **scoped.expected_revisions}
            fenced = replace(scoped, expected_revisions=revisions)
            if (revision := await self.deployment_store.commit(fenced)) is not None:
                return revision
            compared_revision, state = state.revision, await self.read_state()
            if state.revision == compared_revision:
                return None

    async def wait_for_change(
        self,
        prefixes: str | Sequence[str],
        after_revision: int,
        timeout: float = RECHECK_SECONDS,
        key_count: int = 1,
    ) -> bool:
        prefixes = [prefixes] if isinstance(prefixes, str) else prefixes
        scoped = [scope_key(self.model_name, prefix) for prefix in prefixes]
        return await self.deployment_store.wait_for_change(
            scoped, after_revision, timeout, key_count
        )

    async def get_size_bytes(self) -> int:
        return await self.deployment_store.get_size_bytes()

    async def list_alarms(self) -> list[str]:
        return await self.deployment_store.list_alarms()

    async def close(self) -> None:
        await self.deployment_store.close()

    async def _read_with_state(self, ranges: Sequence[Range | str]) -> tuple[Snapshot, ModelState]:
        """The record can list 5,000 members, so its value is read only when it has changed."""
        scoped, key = scope_ranges(self.model_name, ranges), self._record_key
        state = self.last_seen_state
        snapshot = await self.deployment_store.read(*scoped, Range(key, keys_only=bool(state)))
        if state and state.revision != get_revision(snapshot, key):
            snapshot, state = await self.deployment_store.read(*scoped, key), None
        if state is None:
            record = get_model_record(snapshot, self.model_name)
            state = self.last_seen_state = ModelState(record, get_revision(snapshot, key))
        if self._is_for_training:
            state.record.check_active()
        return snapshot.map_keys(state.find_key), state


def open_model_store(store: MetadataStore, model_name: str) -> MetadataStore:
    return store if model_name == DEFAULT_MODEL else ModelStore(store, model_name)


async def read_active_model(store: MetadataStore, *ranges: Range | str) -> Snapshot:
    """Read `ranges`, or raise RequestError if the model is retired in the same snapshot."""
    return await (store.read_active if isinstance(store, ModelStore) else store.read)(*ranges)


def get_model_name(store: MetadataStore) -> str:
    return store.model_name if isinstance(store, ModelStore) else DEFAULT_MODEL
