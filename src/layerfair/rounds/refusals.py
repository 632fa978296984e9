"""Why each member's uploads have been refused since it last had an update admitted."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, replace
from operator import attrgetter

from layerfair._support.serialization import encode_json
from layerfair.metadata import MetadataStore, Snapshot, Transaction
from layerfair.protocol.problems import ErrorCode
from layerfair.rounds import keys
from layerfair.rounds.records import Identity, Member, find_record, get_record, get_revisions


@dataclass(frozen=True)
class Refusal:
    """The refusals of one member's uploads with one code. `detail` is that of the latest."""

    code: ErrorCode
    detail: str
    last_refused_at: float
    count: int = 1


@dataclass(frozen=True)
class RefusedUpload:
    update_id: str
    refusal: Refusal


RefusedUploads = dict[ErrorCode, RefusedUpload]


def list_refusals(snapshot: Snapshot, member_id: str) -> list[Refusal]:
    """Return one entry for each code, the latest first."""
    return find_record(snapshot, keys.build_key(keys.REFUSALS, member_id), list[Refusal]) or []


def merge_refusals(refusals: Iterable[Refusal]) -> list[Refusal]:
    merged: dict[ErrorCode, Refusal] = {}
    for refusal in sorted(refusals, key=attrgetter("last_refused_at"), reverse=True):
        later = merged.get(refusal.code)
        merged[refusal.code] = (
            replace(later, count=later.count + refusal.count) if later else refusal
        )
    return list(merged.values())


async def save_refusals(metadata: MetadataStore, uploads: Mapping[str, RefusedUploads]) -> bool:
    """Add `uploads`, by credential hash, to the members' records. Return False to be called again.

    A refusal is omitted if a retry has been admitted meanwhile, or if no enrolled member sent it.
    """
    hash_by_key = {
        keys.build_key(prefix, credential_hash): credential_hash
        for prefix in (keys.CREDENTIALS, keys.RETIRED_HASHES)
        for credential_hash in uploads
    }
    snapshot = await metadata.read(*hash_by_key)
    uploads_by_member: dict[str, list[RefusedUpload]] = {}
    for key, credential_hash in hash_by_key.items():
        if (entry := snapshot.get(key)) and entry.value:
            member_id = get_record(snapshot, key, Identity).member_id
            uploads_by_member.setdefault(member_id, []).extend(uploads[credential_hash].values())
    if not uploads_by_member:
        return True
    compared_keys = [
        key
        for member_id, member_uploads in uploads_by_member.items()
        for key in (
            keys.build_key(keys.MEMBERS, member_id),
            keys.build_key(keys.REFUSALS, member_id),
            *(keys.build_key(keys.UPDATES, member_id, item.update_id) for item in member_uploads),
        )
    ]
    snapshot, puts = await metadata.read(*compared_keys), {}
    for member_id, member_uploads in uploads_by_member.items():
        if added := [i.refusal for i in member_uploads if _is_unresolved(snapshot, member_id, i)]:
            refusals = merge_refusals([*added, *list_refusals(snapshot, member_id)])
            puts[keys.build_key(keys.REFUSALS, member_id)] = encode_json(refusals)
    transaction = Transaction(get_revisions(snapshot, *compared_keys), puts)
    return not puts or await metadata.commit(transaction) is not None


def _is_unresolved(snapshot: Snapshot, member_id: str, upload: RefusedUpload) -> bool:
    member = find_record(snapshot, keys.build_key(keys.MEMBERS, member_id), Member)
    if member is None or member.revoked_at is not None:
        return False
    is_admitted = snapshot.get(keys.build_key(keys.UPDATES, member_id, upload.update_id))
    return not is_admitted or upload.refusal.code == "update_id_conflict"
