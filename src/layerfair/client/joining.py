"""Create a member's kit from an invitation. The operator gets only its credential's hash."""

import json
import math
import time
from contextlib import suppress
from dataclasses import dataclass, replace
from os import PathLike
from pathlib import Path
from tempfile import TemporaryDirectory
from urllib.parse import urlencode

from layerfair._support.files import create_directory, delete_file, replace_file
from layerfair.client.errors import ApiError, AuthenticationError
from layerfair.client.state import lock_file
from layerfair.client.transport import DEFAULT_RETRY_TIMEOUT_SECONDS, Transport
from layerfair.errors import ConfigurationError
from layerfair.protocol.invitations import (
    REDEMPTION_PATH,
    Invitation,
    format_fingerprint,
    load_invitation,
)
from layerfair.protocol.kit import (
    generate_credential,
    hash_credential,
    is_same_certificate,
    load_kit,
    write_kit,
)

_INVITATION_FILE_NAME = "invitation-hash"  # Of the invitation that created the kit's credential.
_MAX_POLL_SECONDS = 30.0


@dataclass(frozen=True)
class JoinResult:
    member_id: str
    fingerprint: str
    is_approved: bool


def _write_kit(directory: Path, invitation: Invitation, credential: str) -> None:
    write_kit(
        directory,
        invitation.member_id,
        invitation.server_urls,
        invitation.ca_certificate.encode(),
        credential,
        invitation.member_index,
        trust_system_certificates=invitation.trust_system_certificates,
        is_durable=True,
    )


def _is_accepted(kit_directory: Path, retry_timeout: float) -> bool:
    with Transport(kit_directory, retry_timeout=retry_timeout) as transport:
        with suppress(AuthenticationError):
            return bool(transport.get_status())
        return False


def _redeem_invitation(invitation: Invitation, credential: str, retry_timeout: float) -> Invitation:
    """Return `invitation` with the addresses that the servers have announced since a move."""
    target = f"{REDEMPTION_PATH}?{urlencode({'member_id': invitation.member_id})}"
    content = json.dumps({"credential_hash": hash_credential(credential)}).encode()
    with TemporaryDirectory() as name:
        _write_kit(Path(name), invitation, invitation.secret)
        with Transport(name, retry_timeout=retry_timeout, state_directory=name) as transport:
            transport.send_change("PUT", target, content, {"Content-Type": "application/json"})
            if set(transport.pool.urls) == set(invitation.server_urls):
                return invitation
            return replace(invitation, server_urls=sorted(transport.pool.urls))


def _prepare_kit(directory: Path, invitation: Invitation, retry_timeout: float) -> None:
    """Write a kit whose credential is saved before any server learns of it."""
    secret_hash, marker_path = hash_credential(invitation.secret), directory / _INVITATION_FILE_NAME
    pending_path = directory / f".{secret_hash[:16]}.pending"
    if (directory / "kit.json").exists():
        kit, authority = load_kit(directory), invitation.ca_certificate.encode()
        is_same_authority = is_same_certificate(kit.ca_path.read_bytes(), authority)
        if kit.member_id != invitation.member_id or not is_same_authority:
            raise ConfigurationError(
                f"{directory} holds the kit of another member or deployment; choose another one"
            )
        is_redeemed = marker_path.exists() and marker_path.read_text() == secret_hash
        if is_redeemed or _is_accepted(directory, retry_timeout):
            return
    if not pending_path.exists():
        replace_file(pending_path, generate_credential().encode())
    credential = pending_path.read_text()
    try:
        invitation = _redeem_invitation(invitation, credential, retry_timeout)
    except AuthenticationError as error:
        # The operator may have approved an attempt whose reply was lost.
        with TemporaryDirectory() as name:
            _write_kit(Path(name), invitation, credential)
            if not _is_accepted(Path(name), retry_timeout):
                raise ApiError(f"{error}; ask for a new one", error.status, error.code) from None
    _write_kit(directory, invitation, credential)
    replace_file(marker_path, secret_hash.encode())
    delete_file(pending_path)


def join_deployment(
    invitation_path: str | PathLike[str],
    kit_directory: str | PathLike[str],
    *,
    wait_seconds: float = 0.0,
    retry_timeout: float = DEFAULT_RETRY_TIMEOUT_SECONDS,
) -> JoinResult:
    """Create the kit, request its approval, and wait up to `wait_seconds` for that.

    A repeated call keeps the credential, so it completes an interrupted one.
    """
    if math.isnan(wait_seconds) or wait_seconds < 0:
        raise ConfigurationError(f"wait_seconds must not be negative, received {wait_seconds}")
    invitation, directory = load_invitation(invitation_path), Path(kit_directory).expanduser()
    create_directory(directory)
    with lock_file(directory / ".join.lock"):
        _prepare_kit(directory, invitation, retry_timeout)
    credential, started_at = load_kit(directory).credential, time.monotonic()
    fingerprint = format_fingerprint(hash_credential(credential))
    while True:
        try:
            _redeem_invitation(invitation, credential, retry_timeout)
        except AuthenticationError as error:  # An approval deletes the invitation.
            if _is_accepted(directory, retry_timeout):
                return JoinResult(invitation.member_id, fingerprint, is_approved=True)
            raise ApiError(f"{error}; ask for a new one", error.status, error.code) from None
        if (elapsed_seconds := time.monotonic() - started_at) >= wait_seconds:
            return JoinResult(invitation.member_id, fingerprint, is_approved=False)
        time.sleep(
            min(0.5 + elapsed_seconds / 10, _MAX_POLL_SECONDS, wait_seconds - elapsed_seconds)
        )
