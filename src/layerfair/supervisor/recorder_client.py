"""Has the supervisors of f + 1 servers record a revision. See `log_recorder`.

Every quorum then includes a server that either has the revision, or knows that its disk is old.
"""

import asyncio
import ssl
from collections.abc import Callable, Sequence
from functools import partial
from http import HTTPStatus

import aiohttp

from layerfair._support.quorum import get_minority_count
from layerfair._support.timeouts import timeout_unless_overloaded
from layerfair.config import ServerConfig
from layerfair.deployment_id import read_deployment_id
from layerfair.errors import UnavailableError
from layerfair.metadata.batching import Batcher
from layerfair.metadata.etcd import READ_TIMEOUT_SECONDS
from layerfair.metadata.gateway import KEEPALIVE_SECONDS, create_probed_socket
from layerfair.metadata.hedging import HedgedRequests

HEDGE_DELAY_SECONDS = 0.1
_MAX_BATCH_SIZE = 2**16


class RecorderClient:
    """`locate_supervisor` returns the URL and the TLS context for each of `server_indexes`."""

    def __init__(
        self,
        config: ServerConfig,
        server_indexes: list[int],
        locate_supervisor: Callable[[int], tuple[str, ssl.SSLContext]],
    ) -> None:
        self._message = {"deployment_id": read_deployment_id(config)}
        self._locate_supervisor = locate_supervisor
        self._supervisors = HedgedRequests(
            server_indexes, get_minority_count(len(server_indexes)) + 1
        )
        self._requests = Batcher(self._record_batch, _MAX_BATCH_SIZE)
        self._recorded_revision = 0
        self._server_requests = {
            index: Batcher(partial(self._record_server_batch, index), _MAX_BATCH_SIZE)
            for index in server_indexes
        }
        self._server_revisions = dict.fromkeys(server_indexes, 0)
        self._session: aiohttp.ClientSession | None = None

    async def record_revision(self, revision: int) -> None:
        if revision > self._recorded_revision:
            await self._requests.submit(revision)

    def prefer_peers(self, peer_indexes: list[int]) -> None:
        peers = iter(peer_indexes)  # The own server keeps its rank.
        indexes = self._supervisors.server_indexes
        self._supervisors.server_indexes = [
            next(peers) if i in peer_indexes else i for i in indexes
        ]

    async def record_on_server(self, server_index: int, revision: int) -> None:
        if revision > self._server_revisions[server_index]:
            await self._server_requests[server_index].submit(revision)

    async def close(self) -> None:
        self._supervisors.close()
        for requests in (self._requests, *self._server_requests.values()):
            requests.cancel()
        if self._session is not None:
            await self._session.close()

    async def _record_server_batch(self, server_index: int, revisions: Sequence[int]) -> list[None]:
        if (revision := max(revisions)) > self._server_revisions[server_index]:
            await self._send_request(server_index, revision)
            self._server_revisions[server_index] = revision
        return [None] * len(revisions)

    async def _record_batch(self, revisions: Sequence[int]) -> list[None]:
        if (revision := max(revisions)) > self._recorded_revision:
            await self._supervisors.wait_for_replies(
                lambda index: self.record_on_server(index, revision),
                lambda: asyncio.sleep(HEDGE_DELAY_SECONDS),
            )
            self._recorded_revision = revision
        return [None] * len(revisions)

    async def _send_request(self, server_index: int, revision: int) -> None:
        if self._session is None:  # A session can only be created inside the event loop.
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(
                    keepalive_timeout=KEEPALIVE_SECONDS, socket_factory=create_probed_socket
                ),
                timeout=aiohttp.ClientTimeout(total=None),
            )
        url, context = self._locate_supervisor(server_index)
        failure = f"the supervisor at {url} has not recorded revision {revision}"
        try:
            async with (
                timeout_unless_overloaded(READ_TIMEOUT_SECONDS),
                self._session.get(
                    url, params={"revision": revision}, json=self._message, ssl=context
                ) as response,
            ):
                await response.read()
        except (aiohttp.ClientError, OSError) as error:
            raise UnavailableError(f"{failure}: {str(error) or 'timeout'}") from error
        # A release before 0.4 records nothing, and answers 200 with its report.
        if response.status != HTTPStatus.NO_CONTENT:
            raise UnavailableError(f"{failure}: HTTP status {response.status}")
