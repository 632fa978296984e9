"""Choose a restored deployment's credentials and servers, so that nothing revoked returns.

Either the backup or the operator's deployment directory can be the newer of the two.
"""

import time
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from typing import Literal

from layerfair._support.serialization import decode_json, decode_stored_json, encode_json
from layerfair.admin.access import ACCESS_LIST_FILE_NAME
from layerfair.admin.kit_record import read_record
from layerfair.admin_actions.audit import AuditEntry, get_entry_count
from layerfair.admin_actions.credentials import REVOCATION_ACTION, ROTATION_ACTION
from layerfair.backup.manifest import Manifest
from layerfair.cluster.maintenance import list_serials
from layerfair.cluster.provisioning import Deployment
from layerfair.config import ServerAddress, merge_addresses
from layerfair.coordinator.bootstrap import BootstrapFile
from layerfair.errors import ConfigurationError
from layerfair.metadata import Snapshot
from layerfair.protocol.credentials import INITIAL_CREDENTIAL_NAME
from layerfair.protocol.kit import generate_credential, hash_credential, load_kit
from layerfair.rounds import keys
from layerfair.rounds.credentials import (
    NamedCredential,
    create_initial_credential,
    encode_credentials,
    encode_retired_hashes,
    list_named_credentials,
    list_retired_hashes,
)
from layerfair.rounds.members import list_member_records
from layerfair.rounds.records import Member, Update, find_record, list_records


@dataclass(frozen=True)
class AccessList:
    """Who has access at one moment. The administrator kit holds a copy."""

    format_version: Literal[1, 2]
    published_version: int
    audit_entry_count: int
    members: tuple[Member, ...]
    credentials: tuple[NamedCredential, ...] = ()
    """Empty in the lists of 0.2."""

    def is_later_than(self, other: "AccessList") -> bool:
        # Versions increase across restores, and audit entries order the changes within a version.
        order = (self.published_version, self.audit_entry_count)
        return order > (other.published_version, other.audit_entry_count)

    def has_credential(self, credential_hash: str) -> bool:
        return any(item.credential_hash == credential_hash for item in self.credentials)

    def list_valid_hashes(self) -> set[str]:
        members = (member for member in self.members if member.revoked_at is None)
        return {member.credential_hash for member in members} | {
            credential.credential_hash for credential in self.credentials
        }

    def list_revoked_hashes(self) -> set[str]:
        return {member.credential_hash for member in self.members if member.revoked_at is not None}

    def revoke_hashes(self, hashes: frozenset[str]) -> "AccessList":
        members = (
            replace(member, revoked_at=time.time())
            if member.revoked_at is None and member.credential_hash in hashes
            else member
            for member in self.members
        )
        credentials = (item for item in self.credentials if item.credential_hash not in hashes)
        return replace(self, members=tuple(members), credentials=tuple(credentials))

    def list_holders(self) -> set[str]:
        """Describe everyone who has access."""
        members = (member for member in self.members if member.revoked_at is None)
        return {
            *(f"member {member.member_id!r}" for member in members),
            *(f"credential {credential.name!r}" for credential in self.credentials),
        }

    def encode_records(self) -> dict[str, bytes]:
        values = encode_credentials(*self.credentials)
        for member in self.members:
            values[keys.build_key(keys.MEMBERS, member.member_id)] = encode_json(member)
            if member.revoked_at is None:
                values |= list_member_records(member)
        return values


@dataclass(frozen=True)
class RestoredAccess:
    access_list: AccessList
    is_later_than_backup: bool
    kit_credential: str = field(repr=False)
    """The secret for the new administrator kit."""
    new_credential_name: str | None = None
    """Set if `kit_credential` is new, because the source's may have been revoked."""
    removed_holders: tuple[str, ...] = ()
    """Those who have access according to the later list, but whose revocation is recorded."""


def _read_saved_list(source: Deployment) -> AccessList:
    if not (path := source.admin_kit / ACCESS_LIST_FILE_NAME).exists():
        return AccessList(1, 0, 0, ())
    try:
        return decode_json(AccessList, path.read_bytes(), is_partial=True)
    except ValueError as error:
        raise ConfigurationError(f"cannot read {path}: {error}") from None


def _get_backup_list(snapshot: Snapshot, published_version: int) -> AccessList:
    members = tuple(list_records(snapshot, keys.MEMBERS, Member))
    credentials = tuple(list_named_credentials(snapshot))
    return AccessList(1, published_version, get_entry_count(snapshot), members, credentials)


def apply_access_list(
    snapshot: Snapshot, values: dict[str, bytes], access_list: AccessList
) -> dict[str, bytes]:
    """Return the renumbered `values` of `snapshot` with `access_list` in force.

    Members that were revoked after the backup lose their pending updates and their history, also
    if they were enrolled again.
    """
    previous = _get_backup_list(snapshot, 0)
    enrollments = {(m.member_id, m.enrolled_at) for m in access_list.members if not m.revoked_at}
    revoked_ids = {
        member.member_id
        for member in previous.members
        if not member.revoked_at and (member.member_id, member.enrolled_at) not in enrollments
    }
    values = {key: value for key, value in values.items() if not key.startswith(keys.CREDENTIALS)}
    for key, value in values.items():
        if key.startswith(keys.ADMISSIONS) and keys.parse_last_part(key) in revoked_ids:
            values[key] = encode_json(replace(decode_json(Update, value), is_revoked=True))
    if revoked_ids:
        revoked_ids.update(find_record(snapshot, keys.REVOCATIONS, list[str]) or ())
        values[keys.REVOCATIONS] = encode_json(sorted(revoked_ids))
    retired_hashes = previous.list_valid_hashes() - access_list.list_valid_hashes()
    return values | encode_retired_hashes(*retired_hashes) | access_list.encode_records()


def choose_access(
    source: Deployment,
    snapshot: Snapshot,
    published_version: int,
    live_list: AccessList | None = None,
) -> RestoredAccess:
    """Take the later of the backup's access list and the kit's, less all recorded revocations."""
    latest = _get_backup_list(snapshot, published_version)
    saved, kit = _read_saved_list(source), load_kit(source.admin_kit)
    if live_list and live_list.is_later_than(saved):  # A read-only kit has not saved it.
        saved = live_list
    revoked_hashes = read_record(kit).revoked_hashes.union(
        list_retired_hashes(snapshot), latest.list_revoked_hashes(), saved.list_revoked_hashes()
    )
    if is_later := saved.is_later_than(latest):
        latest = replace(
            saved, format_version=1, credentials=saved.credentials or latest.credentials
        )
    kit_hash = hash_credential(kit.credential)
    # A copy of the kit may have rotated its credential, in which case `latest` has the successor.
    is_outdated = kit_hash in (revoked_hashes if is_later else list_retired_hashes(snapshot))
    is_outdated = is_outdated or saved is live_list  # That list lacks no valid credential.
    if not (latest.has_credential(kit_hash) or saved.has_credential(kit_hash) or is_outdated):
        latest = _apply_unlisted_rotation(source, snapshot, latest, kit_hash)
    remaining = latest.revoke_hashes(revoked_hashes)
    removed_holders = tuple(sorted(latest.list_holders() - remaining.list_holders()))
    if remaining.has_credential(kit_hash):
        return RestoredAccess(remaining, is_later, kit.credential, None, removed_holders)
    new_hash = hash_credential(secret := generate_credential())
    added = NamedCredential(f"restore-{new_hash[:8]}", "administrator", new_hash)
    remaining = replace(remaining, credentials=(*remaining.credentials, added))
    return RestoredAccess(remaining, is_later, secret, added.name, removed_holders)


def _apply_unlisted_rotation(
    source: Deployment, snapshot: Snapshot, latest: AccessList, kit_hash: str
) -> AccessList:
    """Handle a kit that the HTTP API or an earlier release has rotated, which saved no list."""
    path = source.load_server_configs()[0].bootstrap_path
    initial_hash = decode_stored_json(BootstrapFile, path.read_bytes(), path).admin_credential_hash
    if kit_hash == initial_hash:
        return latest
    credentials = tuple(item for item in latest.credentials if item.name != INITIAL_CREDENTIAL_NAME)
    # It is certainly the later credential only if the backup records no revocation but that of the
    # initial one.
    actions = [entry.action for entry in list_records(snapshot, keys.AUDIT_ENTRIES, AuditEntry)]
    known_count = int(bool(initial_hash) and not latest.has_credential(initial_hash))
    if actions.count(ROTATION_ACTION) + actions.count(REVOCATION_ACTION) <= known_count:
        credentials += (create_initial_credential(kit_hash),)
    return replace(latest, credentials=credentials)


def _list_revoked_serials(servers: Iterable[ServerAddress]) -> set[str]:
    return {serial for server in servers for serial in server.revoked_serials}


def _list_source_serials(source: Deployment) -> set[str]:
    configs = source.load_server_configs()
    return {serial for config in configs for serial in list_serials(source, config)}


def find_latest_servers(source: Deployment, manifest: Manifest) -> tuple[ServerAddress, ...]:
    """Return the addresses after the latest replacement or restore, each of which adds serials."""
    servers = source.list_addresses()
    revoked_serials = _list_revoked_serials(manifest.servers)
    if _list_source_serials(source) <= revoked_serials:
        return manifest.servers or servers
    if revoked_serials and revoked_serials <= _list_revoked_serials(servers):
        return servers
    return merge_addresses(servers, manifest.servers)


def list_old_serials(source: Deployment, manifest: Manifest) -> set[str]:
    """Return the serial numbers of all server certificates that the source or the backup knows."""
    used_serials = {
        keys.parse_last_part(key)
        for key, _, _ in manifest.entries
        if key.startswith(keys.CERTIFICATES)
    }
    used_serials |= read_record(load_kit(source.admin_kit)).issued_serials
    return used_serials | _list_revoked_serials(manifest.servers) | _list_source_serials(source)
