"""Issue kits. Credentials are generated here, and servers see only their hashes.

A new credential is saved in a pending file before any server learns of it, and moves into the kit
once the change is confirmed. An interrupted command therefore loses nothing, and the same command
completes it. Commands that write kits hold the administrator kit's lock, so they run in turn.
"""

import difflib
from collections.abc import Collection, Sequence
from contextlib import AbstractContextManager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from layerfair._support.files import delete_file, replace_file, sync_path
from layerfair.admin.access import (
    CREDENTIALS_PATH,
    record_before_request,
    record_revocations,
    save_access_list,
)
from layerfair.admin.kit_record import (
    get_record_directory,
    is_in_deployment,
    is_writable,
    list_linked_kits,
)
from layerfair.admin.session import AdminSession
from layerfair.client.call import Call
from layerfair.client.errors import ApiError, AuthenticationError
from layerfair.cluster.locks import lock_directory
from layerfair.errors import ConfigurationError
from layerfair.protocol.kit import (
    Kit,
    derive_directory_name,
    generate_credential,
    hash_credential,
    is_same_certificate,
    load_kit,
    write_kit,
)

# The longest IDs, escaped as JSON, fill a request's size limit at about 300 members.
BATCH_SIZE = 250


def fetch_member_list(session: AdminSession) -> dict[str, dict[str, Any]]:
    return {member["member_id"]: member for member in session.get_member_list()["members"]}


def check_member_exists(member_id: str, known_ids: Collection[str]) -> None:
    """Raise unless `member_id` is in the member list.

    The error suggests a similar ID, or the one whose kit directory is named `member_id`.
    """
    if member_id in known_ids:
        return
    ids_by_alias = {
        alias: known_id
        for known_id in known_ids
        for alias in (derive_directory_name(known_id), known_id.casefold())
    }
    aliases = difflib.get_close_matches(member_id.casefold(), ids_by_alias, n=1)
    suggestion = f"did you mean {ids_by_alias[aliases[0]]!r}? " if aliases else ""
    raise ConfigurationError(
        f"there is no member {member_id!r}; {suggestion}`layerfair member list` shows the IDs"
    )


def lock_kits(session: AdminSession) -> AbstractContextManager[None]:
    return lock_directory(get_record_directory(session.transport.kit))


def _read_replaced_hash(
    session: AdminSession, directory: Path, member_id: str | None
) -> str | None:
    """Return the hash in the kit to be overwritten. Raise if that kit has another owner."""
    if not (directory / "kit.json").exists():
        return None
    kit, authority = load_kit(directory), session.transport.kit.ca_path.read_bytes()
    if kit.member_id != member_id or not is_same_certificate(kit.ca_path.read_bytes(), authority):
        raise ConfigurationError(
            f"{directory} holds the kit of another member or deployment; "
            "choose another --output directory"
        )
    return hash_credential(kit.credential)


def issue_named_kit(session: AdminSession, name: str, role: str, directory: Path) -> None:
    """Write a new kit, then register its credential, unless an earlier attempt did both."""
    with lock_kits(session):
        replaced_hash = _read_replaced_hash(session, directory, None)
        existing = session.get(CREDENTIALS_PATH)["credentials"]
        if {"name": name, "role": role, "credential_hash": replaced_hash} not in existing:
            for other in existing:
                if name == other["name"] or replaced_hash == other["credential_hash"]:
                    raise ConfigurationError(
                        f"the name {name!r} or the kit in {directory} belongs to the credential "
                        f"{other['name']!r}; choose another name, or revoke that credential first"
                    )
            transport, credential = session.transport, generate_credential()
            transport.get_status()  # Learns the addresses of replaced machines.
            urls, authority = sorted(transport.pool.urls), transport.kit.ca_path.read_bytes()
            write_kit(directory, None, urls, authority, credential, None, name, is_durable=True)
            body = {"name": name, "role": role, "credential_hash": hash_credential(credential)}
            session.apply("POST", CREDENTIALS_PATH, body)
        save_access_list(session)


def _update_running_successor(kit: Kit, deployment_id: str | None, credential: str) -> None:
    """Write `credential` to the moved or restored directory of the deployment that accepts it."""
    # `member revoke` imports this module, and should not wait for NumPy.
    from layerfair.cluster.provisioning import Deployment
    from layerfair.deployment_id import read_deployment_id

    for successor in list_linked_kits(kit, includes_predecessors=False, includes_originals=False)[
        1:
    ]:
        shares_credential = successor.credential == kit.credential
        if shares_credential and is_writable(successor) and is_in_deployment(successor):
            config = Deployment(successor.directory.parent).load_server_configs()[0]
            if read_deployment_id(config) == deployment_id:
                content = f"{credential}\n".encode()
                replace_file(successor.directory / "credential", content, inherits_owner=True)


def rotate_administrator_credential(session: AdminSession) -> None:
    directory = session.transport.kit.directory
    pending_path = directory / ".credential.pending"

    def request_status(call: Call) -> Any:
        call.credential = credential
        with suppress(AuthenticationError), call.open_response("GET", "/v1/status") as connection:
            return connection.read_json("servers")
        return None

    with lock_kits(session):
        old_kit = session.transport.kit = load_kit(directory)  # Another may have rotated it.
        old_hash = hash_credential(old_kit.credential)
        if not pending_path.exists():
            replace_file(pending_path, f"{generate_credential()}\n".encode())
        credential = pending_path.read_text().strip()
        retired_hashes = {old_hash} - {hash_credential(credential)}
        # The old credential fails if an earlier attempt was applied, so the new one decides.
        with suppress(AuthenticationError):
            record_before_request(session, *retired_hashes)
            body = {"credential_hash": hash_credential(credential)}
            session.apply("PUT", "/v1/admin/credential", body)
        if not (status := session.transport.execute("GET /v1/status", request_status, None)):
            raise ConfigurationError(f"the credential in {directory} is unknown or was rotated")
        _update_running_successor(old_kit, status.get("deployment_id"), credential)
        pending_path.replace(directory / "credential")
        sync_path(directory)
        record_revocations(session, *retired_hashes)
        save_access_list(session)  # The transport reloads the kit when its credential is refused.


@dataclass(frozen=True)
class KitIssuer:
    session: AdminSession
    output_directory: Path

    def get_kit_directory(self, member_id: str) -> Path:
        return self.output_directory / derive_directory_name(member_id)

    def add_members(self, member_ids: Sequence[str]) -> list[str]:
        """Return the members whose kits were written. The others were already enrolled."""
        with lock_kits(self.session):
            return self._add_members(member_ids)

    def _add_members(self, member_ids: Sequence[str]) -> list[str]:
        member_list = fetch_member_list(self.session)

        def choose_credential(member_id: str) -> str | None:
            if (known := member_list.get(member_id)) is None:
                return self._prepare_credential(member_id)
            if known["revoked_at"] is not None:
                return self._prepare_credential(member_id, known["credential_hash"])
            pending = self._read_pending(member_id)
            is_applied = pending and hash_credential(pending) == known["credential_hash"]
            return pending if is_applied else None

        credentials = {
            member_id: credential
            for member_id in member_ids
            if (credential := choose_credential(member_id))
        }
        members = [
            {"member_id": member_id, "credential_hash": hash_credential(credential)}
            for member_id, credential in credentials.items()
        ]
        for start in range(0, len(members), BATCH_SIZE):
            body = {"members": members[start : start + BATCH_SIZE]}
            self._register("/v1/admin/members", body, credentials)
        self._write_kits(credentials, first_index=len(member_list))
        return list(credentials)

    def rotate_credential(self, member_id: str) -> None:
        with lock_kits(self.session):
            member_list = fetch_member_list(self.session)
            check_member_exists(member_id, member_list)
            credential = self._prepare_credential(member_id)
            new_hash = hash_credential(credential)
            # After an interrupted attempt, only the kit still has the old credential.
            old_hashes = {
                member_list[member_id]["credential_hash"],
                _read_replaced_hash(self.session, self.get_kit_directory(member_id), member_id),
            }
            retired_hashes = list(filter(None, old_hashes - {new_hash}))
            record_before_request(self.session, *retired_hashes)
            body = {"member_id": member_id, "credential_hash": new_hash}
            self._register("/v1/admin/members/rotate", body, {member_id: credential})
            record_revocations(self.session, *retired_hashes)
            self._write_kits({member_id: credential}, list(member_list).index(member_id))

    def _register(self, path: str, body: object, credentials: dict[str, str]) -> None:
        """Send new `credentials`, and drop one that was retired since an interrupted attempt."""
        try:
            self.session.apply("POST", path, body)
        except ApiError as error:
            for member_id, credential in credentials.items():
                if f"{hash_credential(credential)} was rotated or revoked" in str(error):
                    delete_file(self._get_pending_path(member_id))
                    raise ConfigurationError(
                        f"the credential that an interrupted command gave {member_id!r} has since "
                        "been replaced; run this command again to issue a new one"
                    ) from None
            raise

    def _get_pending_path(self, member_id: str) -> Path:
        return self.output_directory / f".{derive_directory_name(member_id)}.pending"

    def _read_pending(self, member_id: str) -> str | None:
        path = self._get_pending_path(member_id)
        return path.read_text().strip() if path.exists() else None

    def _prepare_credential(self, member_id: str, revoked_hash: str | None = None) -> str:
        directory = self.get_kit_directory(member_id)
        spent_hashes = {revoked_hash, _read_replaced_hash(self.session, directory, member_id)}
        credential = self._read_pending(member_id)
        if credential is None or hash_credential(credential) in spent_hashes:
            credential = generate_credential()
            replace_file(self._get_pending_path(member_id), f"{credential}\n".encode())
        return credential

    def _write_kits(self, credentials: dict[str, str], first_index: int) -> None:
        transport = self.session.transport
        save_access_list(self.session)
        transport.get_status()  # Learns the addresses of replaced machines.
        urls, authority = sorted(transport.pool.urls), transport.kit.ca_path.read_bytes()
        for index, (member_id, credential) in enumerate(credentials.items(), first_index):
            directory = self.get_kit_directory(member_id)
            kit_urls = load_kit(directory).server_urls if (directory / "kit.json").exists() else ()
            # With no URL in common, the existing kit reaches the servers through a reverse proxy.
            proxy_urls = kit_urls if set(kit_urls).isdisjoint(urls) else ()
            kit_urls = proxy_urls or tuple(urls)
            write_kit(directory, member_id, kit_urls, authority, credential, index, is_durable=True)
            delete_file(self._get_pending_path(member_id))
