"""Store and delete a member's reference and targets. Only workers and backups read them."""

from layerfair._support.serialization import encode_json
from layerfair.errors import RequestError, UnavailableError
from layerfair.metadata import Snapshot, Transaction
from layerfair.rounds import keys
from layerfair.rounds.members import confirm_member
from layerfair.rounds.records import (
    Published,
    RetainedVersion,
    find_record,
    get_record,
    get_revisions,
)
from layerfair.rounds.releases.records import RETAINED_RANGES, list_retained_releases
from layerfair.rounds.stand_ins import (
    StoredReference,
    StoredTargets,
    get_targets,
    list_member_keys,
    list_replaced_ids,
    select_valid_versions,
    withdraw_reference,
)
from layerfair.server.ingest import ensure_disk_space
from layerfair.server.model_context import ModelContext
from layerfair.storage.catalog import declare_intent
from layerfair.storage.layout import ObjectReference, create_reference
from layerfair.storage.reader import ObjectLostError, read_object
from layerfair.storage.writer import create_memory_source, write_object
from layerfair.tensors.reference_file import decode_reference
from layerfair.tensors.stand_in import are_targets_similar
from layerfair.tensors.stand_in_targets import Targets, decode_targets


async def store_reference(
    context: ModelContext, member_id: str, credential_key: str, content: bytes
) -> None:
    """Return once the member's stored reference is durable, and as new as `content`.

    Of the files that arrive during one version, the first stands.
    """
    key, targets_key = list_member_keys(member_id)
    # A removal from a named model leaves the credential unchanged.
    compared_keys = (key, credential_key, keys.STAND_IN_REVOCATION)
    snapshot = await context.metadata.read(*compared_keys, keys.PUBLISHED)
    confirm_member(snapshot, credential_key, member_id)
    decode_reference(content)
    version = get_record(snapshot, keys.PUBLISHED, Published).version
    previous = find_record(snapshot, key, StoredReference)
    if previous and previous.received_version >= version:
        return
    file = create_reference("reference", len(content))
    puts = {key: encode_json(StoredReference(file, version))}
    revisions = get_revisions(snapshot, *compared_keys)
    await _commit_file(context, file, content, Transaction(revisions, puts, [targets_key]))


async def store_targets(
    context: ModelContext, member_id: str, reference_id: str, release_digest: str, content: bytes
) -> None:
    """Store what a worker computed from the member's current reference and a retained release.

    A replacement's first version may take the place of a release, as in `list_replaced_ids`.
    Readers check again that the release is valid, so no round or release conflicts with this write.
    """
    targets = decode_targets(content)
    reference_key, key = list_member_keys(member_id)
    snapshot = await context.metadata.read(reference_key, key, keys.PUBLISHED, *RETAINED_RANGES)
    reference = find_record(snapshot, reference_key, StoredReference)
    if reference is None or reference.file.object_id != reference_id:
        raise RequestError("conflict", f"{member_id!r:.80} has no reference {reference_id!r:.80}")
    releases = list_retained_releases(snapshot)
    versions = [release.version for release in releases if release.model.digest == release_digest]
    is_match = False
    if member_id in list_replaced_ids(snapshot):
        replacement = await read_replacement(context, snapshot)
        if replacement and replacement.model.digest == release_digest:
            old_file = get_targets(snapshot)[member_id].file
            if is_match := await _match_old_targets(context, reference.file, targets, old_file):
                versions = [replacement.version]
            elif not select_valid_versions(snapshot, versions):
                deletion = Transaction(get_revisions(snapshot, key), deletes=[key])
                await context.metadata.commit(deletion)
                raise RequestError("conflict", "the outputs differ from the replaced model's")
    if not (valid_versions := select_valid_versions(snapshot, versions)):
        raise RequestError(
            "conflict",
            f"the release with digest {release_digest!r:.80} is unknown, discarded or withdrawn",
        )
    file = create_reference("targets", len(content))
    puts = {key: encode_json(StoredTargets(file, min(valid_versions), is_match))}
    revisions = get_revisions(snapshot, reference_key)
    await _commit_file(context, file, content, Transaction(revisions, puts))


async def read_replacement(context: ModelContext, snapshot: Snapshot) -> RetainedVersion | None:
    """Return the first version of the model that `snapshot` publishes, if it is retained."""
    version = get_record(snapshot, keys.PUBLISHED, Published).lineage.schema_version
    key = keys.build_key(keys.VERSIONS, version)
    return find_record(await context.metadata.read(key), key, RetainedVersion)


async def _match_old_targets(
    context: ModelContext,
    reference_file: ObjectReference,
    targets: Targets,
    old_file: ObjectReference,
) -> bool:
    try:
        reference = decode_reference(await read_object(context.node.network, reference_file))
        old_targets = decode_targets(await read_object(context.node.network, old_file))
    except ObjectLostError:
        return False
    return are_targets_similar(reference, targets, old_targets)


async def _commit_file(
    context: ModelContext, file: ObjectReference, content: bytes, transaction: Transaction
) -> None:
    node = context.node
    await ensure_disk_space(node, len(content))
    async with declare_intent(node.metadata, file) as intent:
        await write_object(node.network, file, create_memory_source(content), node.reserved_bytes)
        if not await intent.commit(context.metadata, transaction):
            raise UnavailableError("the member's records changed during the upload")


async def delete_reference(context: ModelContext, member_id: str) -> None:
    key = keys.build_key(keys.REFERENCES, member_id)
    while entry := (await context.metadata.read(key)).get(key):
        # Without the comparison, a delayed commit could delete a later reference.
        transaction = Transaction({key: entry.revision}).merge(withdraw_reference(member_id))
        if await context.metadata.commit(transaction):
            return
