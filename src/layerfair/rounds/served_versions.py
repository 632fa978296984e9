"""Choose the version that a download sends, never one older than the member has received (P2)."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

from layerfair._support.serialization import encode_json
from layerfair.errors import RequestError, UnavailableError
from layerfair.metadata import MetadataStore, Transaction
from layerfair.protocol.primary_metric import PRIMARY_METRIC_HEADER
from layerfair.rounds import keys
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


@dataclass(frozen=True)
class ModelSelection:
    """Weights that may be sent once `transaction`, if there is one, has been committed."""

    version: int
    model: StoredModel
    steps: tuple[StoredStep, ...] = ()
    """Consecutive recent steps, which may also lead past this version."""
    transaction: Transaction | None = None
    headers: Mapping[str, str] = field(default_factory=dict)

    def find_steps(self, held_digest: str) -> tuple[StoredModel, ...] | None:
        """Return the fewest step files that turn the model `held_digest` into this version."""
        files: tuple[StoredModel, ...] = ()
        digest = self.model.digest
        for step in reversed(self.steps):
            if digest != held_digest and step.digest == digest:
                files, digest = (step.file, *files), step.base_digest
        return files if digest == held_digest else None


async def select_version(
    metadata: MetadataStore,
    caller: Caller,
    is_requested: Callable[[ModelSelection], bool],
    schema_version: int,
) -> ModelSelection:
    """Select the latest version or, to resume its download, the last one that the member got."""
    served_key = keys.build_key(keys.SERVED_VERSIONS, caller.member_id or "")
    snapshot = await read_active_model(
        metadata,
        keys.OPEN_ROUND,
        keys.MEMBER_SETTINGS,
        *keys.SETTINGS_KEYS,
        *list_notice_keys(caller.member_id),
        served_key,
        caller.credential_key,
    )
    confirm_member(snapshot, caller.credential_key, caller.member_id)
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
            published.version, published.model, published.steps, transaction, headers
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
