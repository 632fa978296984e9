"""Choose the version that a download sends, never one older than the member has received (P2)."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Self

from layerfair._support.serialization import encode_json
from layerfair.errors import RequestError, UnavailableError
from layerfair.metadata import Entry, MetadataStore, Range, Snapshot, Transaction
from layerfair.protocol.primary_metric import PRIMARY_METRIC_HEADER
from layerfair.rounds import keys
from layerfair.rounds.final_seal import check_unsealed
from layerfair.rounds.member_settings import get_encoded_settings
from layerfair.rounds.members import Caller, confirm_member
from layerfair.rounds.model_store import read_active_model
from layerfair.rounds.records import (
    OpenRound,
    Published,
    RetainedVersion,
    StoredStep,
    find_record,
    get_primary_metric,
    get_record,
    get_revisions,
)
from layerfair.rounds.releases.evaluations import find_notice, list_notice_keys
from layerfair.storage.layout import StoredModel

# The inputs of a selection that are equal for all callers.
SHARED_KEYS = (
    keys.PUBLISHED,
    keys.OPEN_ROUND,
    keys.RELEASES,
    keys.MEMBER_SETTINGS,
    *keys.SETTINGS_KEYS,
    keys.AUDIT_COUNT,
)
# Whatever invalidates a credential writes the first, and a new candidate writes the second.
_GUARD_KEYS = (keys.AUDIT_COUNT, keys.RELEASES)


@dataclass(frozen=True)
class ModelSelection:
    """Weights that may be sent once `transaction`, if there is one, has been committed."""

    version: int
    model: StoredModel
    steps: tuple[StoredStep, ...] = ()
    """Consecutive recent steps, which may also lead past this version."""
    transaction: Transaction | None = None
    headers: Mapping[str, str] = field(default_factory=dict)
    inputs: Snapshot | None = None
    """If set, it has confirmed the caller's credential, and has the audit count."""

    def find_steps(self, held_digest: str) -> tuple[StoredModel, ...] | None:
        """Return the fewest step files that turn the model `held_digest` into this version."""
        files: tuple[StoredModel, ...] = ()
        digest = self.model.digest
        for step in reversed(self.steps):
            if digest != held_digest and step.digest == digest:
                files, digest = (step.file, *files), step.base_digest
        return files if digest == held_digest else None


def _get_served_key(caller: Caller) -> str:
    return keys.build_key(keys.SERVED_VERSIONS, caller.member_id or "")


def _list_caller_keys(caller: Caller) -> list[str]:
    notice_keys = [key for key in list_notice_keys(caller.member_id) if key not in SHARED_KEYS]
    return [*notice_keys, _get_served_key(caller), caller.credential_key]


async def read_selection_inputs(metadata: MetadataStore, caller: Caller) -> Snapshot:
    """Raise RequestError if the credential is no longer valid."""
    snapshot = await read_active_model(metadata, *SHARED_KEYS, *_list_caller_keys(caller))
    confirm_member(snapshot, caller.credential_key, caller.member_id)
    return snapshot


@dataclass(frozen=True)
class CallerInputs:
    """The caller's own entries in a result of `read_selection_inputs`."""

    entries: tuple[Entry, ...]
    guard_revisions: Mapping[str, int]

    @classmethod
    def from_snapshot(cls, snapshot: Snapshot, caller: Caller) -> Self:
        entries = tuple(filter(None, map(snapshot.get, _list_caller_keys(caller))))
        return cls(entries, get_revisions(snapshot, *_GUARD_KEYS))

    def add_shared_inputs(self, shared: Snapshot) -> Snapshot | None:
        """Add a later snapshot of `SHARED_KEYS`, or return None if `entries` may be outdated.

        The served version may be outdated anyway, since a selection's transaction compares it.
        """
        if get_revisions(shared, *_GUARD_KEYS) != self.guard_revisions:
            return None
        check_unsealed(shared)
        entries = (*shared.list(""), *self.entries)
        return Snapshot(shared.revision, {Range(entry.key): [entry] for entry in entries})


async def select_version(
    metadata: MetadataStore,
    caller: Caller,
    is_requested: Callable[[ModelSelection], bool],
    schema_version: int,
    inputs: Snapshot | None = None,
) -> ModelSelection:
    """Select the latest version or, to resume its download, the last one that the member got.

    `inputs` replaces the call of `read_selection_inputs`, and must be read during the request.
    """
    served_key = _get_served_key(caller)
    snapshot = inputs or await read_selection_inputs(metadata, caller)
    published = get_record(snapshot, keys.PUBLISHED, Published)
    open_round = get_record(snapshot, keys.OPEN_ROUND, OpenRound)
    # The response names the quantized tensors according to the schema of `schema_version`.
    if schema_version != open_round.schema_version <= published.version:
        raise UnavailableError("this server has not yet loaded the schema of the latest version")
    served_version = find_record(snapshot, served_key, int)
    transaction, headers = None, {"Layerfair-Settings": get_encoded_settings(snapshot)}
    headers[PRIMARY_METRIC_HEADER] = get_primary_metric(snapshot)
    if notice := find_notice(snapshot, caller.member_id):
        headers |= notice.encode_headers()
    if served_version != published.version:
        puts = {served_key: encode_json(published.version)}
        transaction = Transaction(get_revisions(snapshot, served_key), puts)
    if is_requested(
        latest := ModelSelection(
            published.version, published.model, published.steps, transaction, headers, snapshot
        )
    ):
        return latest
    if served_version is not None:
        key = keys.build_key(keys.VERSIONS, served_version)
        retained = find_record(await metadata.read(key), key, RetainedVersion)
        if retained and is_requested(
            selection := ModelSelection(
                served_version, retained.model, published.steps, None, headers
            )
        ):
            return selection
    raise RequestError(
        "model_superseded", f"the latest version is {published.version}; download that"
    )
