"""Find and seal the servers that a restore supersedes."""

import asyncio
from collections.abc import Container
from pathlib import Path
from urllib.parse import urlsplit

import aiohttp

from layerfair._support.concurrency import gather_or_cancel
from layerfair.admin.kit_record import read_record
from layerfair.admin.successor import list_old_urls
from layerfair.admin_actions.audit import AuditEntry
from layerfair.backup.manifest import Manifest
from layerfair.backup.seal_order import SealOrder, SealResult, open_seal_session, send_seal_order
from layerfair.client.connection import select_proxy
from layerfair.cluster.probes import find_running_server
from layerfair.cluster.provisioning import Deployment
from layerfair.errors import ConfigurationError
from layerfair.metadata import Snapshot
from layerfair.protocol.kit import load_kit
from layerfair.rounds import keys
from layerfair.rounds.records import find_record, list_records


def list_announced_urls(
    source: Deployment, manifest: Manifest, snapshot: Snapshot
) -> frozenset[str]:
    """Return every server URL that the source or the backup shows to have reached members."""
    urls = list_old_urls(source, manifest) | read_record(load_kit(source.admin_kit)).announced_urls
    if order := find_record(snapshot, keys.SEAL_ORDER, SealOrder):
        urls = urls.union(order.old_urls, order.server_urls)
    entries = list_records(snapshot, keys.AUDIT_ENTRIES, AuditEntry)
    return urls.union(*(entry.details.get("server_urls", ()) for entry in entries))


def check_no_server_ready(urls: frozenset[str], ca_path: Path) -> None:
    if url := find_running_server(sorted(urls), ca_path, is_readiness_required=True):
        raise ConfigurationError(
            f"{url} still runs. A restore seals that deployment permanently, and discards "
            "everything after the backup. To test the backup, run `layerfair backup rehearse`. To "
            "change the servers, run `layerfair move`. To restore anyway, pass --seal-running. "
            "Nothing was changed"
        )


def seal_reachable_servers(
    order: SealOrder, ca_path: Path, revoked_serials: Container[int]
) -> dict[str, SealResult]:
    """Send `order` to all of its old URLs once, and return the answers by URL.

    A machine with one of `revoked_serials` may be stolen, so it must not supply an access list.
    The new servers seal it.
    """

    async def send_order(session: aiohttp.ClientSession, url: str) -> SealResult | None:
        proxy = select_proxy(urlsplit(url))
        result = await send_seal_order(session, url, order, proxy.geturl()) if proxy else None
        # A proxy for the internet may not reach the server.
        return result or await send_seal_order(session, url, order)

    async def send_to_all() -> list[SealResult | None]:
        async with open_seal_session(ca_path, revoked_serials) as session:
            return await gather_or_cancel(send_order(session, url) for url in order.old_urls)

    results = zip(order.old_urls, asyncio.run(send_to_all()), strict=True)
    return {url: result for url, result in results if result}
