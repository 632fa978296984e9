"""Store and delete a member's reference. Only stand-in workers and backups read it."""

from layerfair._support.serialization import encode_json
from layerfair.errors import RequestError, UnavailableError
from layerfair.metadata import Snapshot, Transaction
from layerfair.rounds import keys
from layerfair.rounds.members import confirm_member
from layerfair.rounds.records import OpenRound, Published, find_record, get_record, get_revisions
from layerfair.rounds.releases.records import ReleaseResults, get_releases
from layerfair.rounds.stand_ins import StoredReference, withdraw_reference
from layerfair.server.ingest import ensure_disk_space
from layerfair.server.model_context import ModelContext
from layerfair.storage.catalog import declare_intent
from layerfair.storage.layout import create_reference
from layerfair.storage.writer import create_memory_source, write_object
from layerfair.tensors.reference_file import decode_reference


async def store_reference(
    context: ModelContext, member_id: str, credential_key: str, content: bytes
) -> None:
    """Return once the member's stored reference is durable, and as new as `content`.

    Of the files for one release that arrive during one version, the first stands.
    """
    key, node = keys.build_key(keys.REFERENCES, member_id), context.node
    compared_keys = (key, credential_key, keys.PUBLISHED, keys.ROLLBACK, keys.OPEN_ROUND)
    snapshot = await context.metadata.read(*compared_keys, keys.RELEASES)
    confirm_member(snapshot, credential_key, member_id)
    release_number = decode_reference(content).release_number
    release_version = await _read_release_version(context, snapshot, release_number)
    version = get_record(snapshot, keys.PUBLISHED, Published).version
    previous = find_record(snapshot, key, StoredReference)
    if previous and (previous.release_number, previous.received_version) >= (
        release_number,
        version,
    ):
        return
    await ensure_disk_space(node, len(content))
    file = create_reference("reference", len(content))
    record = StoredReference(file, release_number, release_version, version)
    async with declare_intent(node.metadata, file) as intent:
        await write_object(node.network, file, create_memory_source(content), node.reserved_bytes)
        revisions = get_revisions(snapshot, *compared_keys)
        if not await intent.commit(
            context.metadata, Transaction(revisions, {key: encode_json(record)})
        ):
            raise UnavailableError("the round or the member's records changed during the upload")


async def _read_release_version(context: ModelContext, snapshot: Snapshot, number: int) -> int:
    """A candidate may have replaced the release since the member downloaded it."""
    release = current = get_releases(snapshot).current
    if release and number < release.number:
        key = keys.build_key(keys.RELEASE_RESULTS, number)
        results = find_record(await context.metadata.read(key), key, ReleaseResults)
        release = results.release if results else None
    published = get_record(snapshot, keys.PUBLISHED, Published)
    if release is None or release.number != number:
        raise RequestError("conflict", f"release {number} is not a recent release")
    open_round = get_record(snapshot, keys.OPEN_ROUND, OpenRound)
    has_closed_round = open_round.number > published.version + 1
    restoring_version = open_round.restoring_version if has_closed_round else None
    pending_versions = (find_record(snapshot, keys.ROLLBACK, int), restoring_version)
    if (
        release.version < published.lineage.schema_version
        or any(version is not None and version < release.version for version in pending_versions)
        # The regression guard can discard a release's version, and leave the release deployed.
        or (release is not current and published.lineage.is_discarded(release.version))
    ):
        raise RequestError(
            "conflict", f"a rollback or a model replacement has discarded release {number}"
        )
    return release.version


async def delete_reference(context: ModelContext, member_id: str) -> None:
    key = keys.build_key(keys.REFERENCES, member_id)
    while entry := (await context.metadata.read(key)).get(key):
        # Without the comparison, a delayed commit could delete a later reference.
        transaction = Transaction({key: entry.revision}).merge(withdraw_reference(member_id))
        if await context.metadata.commit(transaction):
            return
