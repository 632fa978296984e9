"""The authority-signed order with which a restore seals the deployments that precede it.

A restored deployment stores its order, and a move copies it. The orders' first versions therefore
rank all deployments of an authority, and no order can seal its own deployment or a later one.
"""

import ssl
from collections.abc import Container
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import aiohttp

from layerfair._support.serialization import decode_json, encode_json
from layerfair.backup.access_list import ACCESS_RANGES, AccessList, get_access_list
from layerfair.deployment_identity import DeploymentIdentity
from layerfair.errors import UnavailableError
from layerfair.metadata import MetadataStore, Transaction
from layerfair.rounds import keys
from layerfair.rounds.final_seal import FinalSeal, encode_final_seal
from layerfair.rounds.models import find_highest_version, read_all_models
from layerfair.rounds.records import find_record, get_record

SEAL_PATH = "/seal"
_MAX_RESULT_BYTES = 64 << 20
_REQUEST_TIMEOUT = aiohttp.ClientTimeout(total=10, sock_connect=3)


@dataclass(frozen=True)
class SealOrder:
    deployment_id: str
    first_version: int
    server_urls: tuple[str, ...]
    old_urls: tuple[str, ...]
    expires_at: float
    """When the old servers' certificates have expired, so that the order need not be sent."""
    signature: str = ""

    def encode_message(self) -> bytes:
        """Return what the authority signs."""
        return b"layerfair seal order\0" + encode_json(replace(self, signature=""))


@dataclass(frozen=True)
class SealResult:
    deployment_id: str | None
    published_version: int
    access_list: AccessList | None = None
    """None if the deployment does not precede the order's, and is therefore not sealed."""
    is_final: bool = False
    """Whether `access_list` was in force until this order sealed the deployment."""


class SealUnsupportedError(UnavailableError):
    """The server runs a release before 0.5."""


def encode_backup_message(deployment_id: str) -> bytes:
    """Return the message whose signature is the credential for a backup of a sealed deployment."""
    return f"layerfair sealed backup\0{deployment_id}".encode()


async def apply_seal_order(metadata: MetadataStore, order: SealOrder) -> SealResult:
    """Seal this deployment if it precedes that of the verified `order`."""
    while True:
        ranges = (keys.DEPLOYMENT, keys.SEAL_ORDER, keys.FINAL_SEAL, keys.SUSPENSION)
        snapshot = await read_all_models(metadata, (*ranges, *ACCESS_RANGES), [keys.PUBLISHED])
        # These raise while a restore or a move is loading, since its own order may be missing.
        identity = get_record(snapshot, keys.DEPLOYMENT, DeploymentIdentity)
        access_list = get_access_list(snapshot)
        if not identity.is_current:
            raise UnavailableError("this server runs another release than its deployment")
        result = SealResult(identity.deployment_id, find_highest_version(snapshot))
        own_order = find_record(snapshot, keys.SEAL_ORDER, SealOrder)
        if own_order and own_order.first_version >= order.first_version:
            return result
        if seal := find_record(snapshot, keys.FINAL_SEAL, FinalSeal):
            is_confirmed = snapshot.get(keys.SUSPENSION) is None
            is_final = is_confirmed and seal.successor_id == order.deployment_id
            return replace(result, access_list=access_list, is_final=is_final)
        reason = (
            "these servers are permanently sealed, because a backup was restored to "
            f"{', '.join(order.server_urls)}. Ask the operator for the new kit.json"
        )
        puts = encode_final_seal(FinalSeal(reason, order.deployment_id))
        await metadata.commit(Transaction({keys.FINAL_SEAL: 0}, puts))


def open_seal_session(ca_path: Path, refused_serials: Container[int] = ()) -> aiohttp.ClientSession:
    """Return a session that accepts the authority's certificates, except `refused_serials`."""

    class CheckedSSLObject(ssl.SSLObject):
        def do_handshake(self) -> None:
            super().do_handshake()
            certificate: Any = self.getpeercert()
            if int(certificate["serialNumber"], 16) in refused_serials:
                raise ssl.SSLCertVerificationError("the certificate is revoked")

    context = ssl.create_default_context(cafile=ca_path)
    context.sslobject_class = CheckedSSLObject
    connector = aiohttp.TCPConnector(ssl=context, force_close=True)
    return aiohttp.ClientSession(
        connector=connector, timeout=_REQUEST_TIMEOUT, auto_decompress=False
    )


async def send_seal_order(
    session: aiohttp.ClientSession, url: str, order: SealOrder, proxy_url: str | None = None
) -> SealResult | None:
    """Return None if `url` gives no valid answer, such as a server without a majority."""
    try:
        body = encode_json(order)
        async with session.put(
            url + SEAL_PATH, data=body, allow_redirects=False, proxy=proxy_url
        ) as response:
            if response.status == 401:  # Every release answers an unknown route this way.
                raise SealUnsupportedError(
                    f"{url} runs a release before 0.5, which cannot be sealed, and still accepts "
                    "the members' kits. Stop that server, or upgrade it"
                )
            if response.status != 200 or not 0 < (response.content_length or 0) < _MAX_RESULT_BYTES:
                return None
            return decode_json(SealResult, await response.read(), is_partial=True)
    except (aiohttp.ClientError, TimeoutError, ValueError):
        return None
