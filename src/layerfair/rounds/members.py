"""Members and their credentials."""

from dataclasses import dataclass

from layerfair._support.serialization import decode_json, encode_json
from layerfair.deployment_identity import DeploymentIdentity
from layerfair.errors import RequestError, UnavailableError
from layerfair.metadata import MetadataStore, Snapshot
from layerfair.rounds import keys
from layerfair.rounds.credentials import NamedCredential
from layerfair.rounds.final_seal import check_unsealed
from layerfair.rounds.records import Identity, Member, find_record, get_record, list_records
from layerfair.rounds.schedule import SUSPENDED_REASON

MEMBER_COUNT_RANGES = (
    keys.build_range(keys.CREDENTIALS, count_only=True),
    keys.build_range(keys.NAMED_CREDENTIALS, count_only=True),
)


@dataclass(frozen=True)
class Caller:
    """An authenticated member, or else the holder of `named_credential`."""

    member_id: str | None
    credential_key: str
    named_credential: NamedCredential | None = None


def list_member_records(member: Member) -> dict[str, bytes]:
    """Return the keys and values of a member that is not revoked."""
    return {
        keys.build_key(keys.MEMBERS, member.member_id): encode_json(member),
        keys.build_key(keys.CREDENTIALS, member.credential_hash): encode_json(
            Identity(member.member_id)
        ),
    }


def count_members(snapshot: Snapshot) -> int:
    """Count the members that are not revoked, in a snapshot of `MEMBER_COUNT_RANGES`."""
    return snapshot.count(keys.CREDENTIALS) - snapshot.count(keys.NAMED_CREDENTIALS)


def create_authentication_error() -> RequestError:
    return RequestError("unauthenticated", "the credential is unknown, rotated or revoked")


def is_credential_valid(snapshot: Snapshot, credential_key: str, member_id: str | None) -> bool:
    """Return whether `snapshot` has the credential, as that of `member_id` if there is one.

    Raise FinalSealError if the deployment accepts no credential any more.
    """
    check_unsealed(snapshot)
    entry = snapshot.get(credential_key)
    return entry is not None and (
        member_id is None or decode_json(Identity, entry.value).member_id == member_id
    )


def confirm_member(snapshot: Snapshot, credential_key: str, member_id: str | None) -> None:
    if not is_credential_valid(snapshot, credential_key, member_id):
        raise create_authentication_error()


async def authenticate(metadata: MetadataStore, credential_hash: str) -> Caller:
    """Return the credential's owner. The read is linearizable, so a revocation applies at once."""
    key = keys.build_key(keys.CREDENTIALS, credential_hash)
    named_key = keys.build_key(keys.NAMED_CREDENTIALS, credential_hash)
    snapshot = await metadata.read(
        key, named_key, keys.DEPLOYMENT, keys.FINAL_SEAL, keys.SUSPENSION
    )
    check_unsealed(snapshot)
    # Before the migration, a request could write records that the running majority cannot read.
    if not get_record(snapshot, keys.DEPLOYMENT, DeploymentIdentity).is_current:
        raise UnavailableError("this server runs another release than its deployment")
    if identity := find_record(snapshot, key, Identity):
        if snapshot.get(keys.SUSPENSION):  # A 401 would end the member's loop.
            raise UnavailableError(SUSPENDED_REASON)
        return Caller(identity.member_id, key)
    if credential := find_record(snapshot, named_key, NamedCredential):
        return Caller(None, named_key, credential)
    raise create_authentication_error()


async def read_revoked_ids(metadata: MetadataStore) -> frozenset[str]:
    return get_revoked_ids(await metadata.read(keys.build_range(keys.MEMBERS)))


def get_revoked_ids(snapshot: Snapshot) -> frozenset[str]:
    members = list_records(snapshot, keys.MEMBERS, Member)
    return frozenset(member.member_id for member in members if member.revoked_at is not None)
