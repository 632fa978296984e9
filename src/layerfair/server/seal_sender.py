"""Keep sending a restore's order to the old addresses, so that a site that returns is sealed."""

import asyncio
import logging
import time
from functools import partial

import aiohttp

from layerfair._support.concurrency import gather_or_cancel
from layerfair.backup.seal_order import (
    SealOrder,
    SealUnsupportedError,
    open_seal_session,
    send_seal_order,
)
from layerfair.errors import UnavailableError
from layerfair.metadata import MetadataStore
from layerfair.rounds import keys
from layerfair.rounds.records import find_record
from layerfair.server.node import Node

logger = logging.getLogger(__name__)

_RETRY_SECONDS = 1.0
# Another old deployment can start at an address that has answered.
_REPEAT_SECONDS = 10.0


async def _wait_for_order(metadata: MetadataStore) -> SealOrder | None:
    """Return None if the deployment does not descend from a restore."""
    while True:
        try:
            snapshot = await metadata.read(keys.PUBLISHED, keys.SEAL_ORDER)
            if snapshot.get(keys.PUBLISHED):
                return find_record(snapshot, keys.SEAL_ORDER, SealOrder)
            await metadata.wait_for_change(keys.PUBLISHED, snapshot.revision)
        except (UnavailableError, OSError):
            await asyncio.sleep(_RETRY_SECONDS)


async def _send_until_expiry(session: aiohttp.ClientSession, order: SealOrder, url: str) -> None:
    last_warning = None
    while time.time() < order.expires_at:
        try:
            if (result := await send_seal_order(session, url, order)) is None:
                await asyncio.sleep(_RETRY_SECONDS)
                continue
            warning = f"the old server {url} runs, and is sealed" if result.access_list else None
        except SealUnsupportedError as error:
            warning = str(error)
        if warning and warning != last_warning:
            logger.warning("%s", last_warning := warning)
        await asyncio.sleep(_REPEAT_SECONDS)


async def seal_old_servers(node: Node) -> None:
    if order := await _wait_for_order(node.metadata):
        urls = set(order.old_urls) - {node.config.address.url}
        async with open_seal_session(node.config.ca_path) as session:
            await gather_or_cancel(map(partial(_send_until_expiry, session, order), urls))
