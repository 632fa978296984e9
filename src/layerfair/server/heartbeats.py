"""Keep the peer table current, by asking every server for its health."""

import errno
import logging
import time
from dataclasses import dataclass
from functools import partial

from aiohttp import web

from layerfair._support.serialization import decode_json, encode_json
from layerfair.protocol.status import ServerProblem
from layerfair.rpc import PeerClient, PeerError, PeerTable, ServerHealth
from layerfair.rpc.handshake import MISMATCH_STATUS
from layerfair.rpc.hedging import call_with_duplicate

logger = logging.getLogger(__name__)

HEARTBEAT_INTERVAL_SECONDS = 0.25
_HEARTBEAT_PATH = "/heartbeat"
_HEARTBEAT_TIMEOUT_SECONDS = 2.0
# On a saturated link, one connection can lose packets for longer than the timeout.
_DUPLICATE_SECONDS = 0.7


def create_heartbeat_route(table: PeerTable, server_index: int) -> web.RouteDef:
    async def send_health(request: web.Request) -> web.Response:
        if not table.is_up(server_index):
            return web.Response(status=503, text="the server is starting")
        return web.Response(body=encode_json(table.get_health(server_index)))

    return web.post(_HEARTBEAT_PATH, send_health)


@dataclass(frozen=True)
class PeerMonitor:
    """`client` must not be shared, so that a heartbeat never queues behind bulk data."""

    client: PeerClient
    server_index: int
    server_name: str

    async def check_health(self) -> None:
        table, index = self.client.table, self.server_index
        was_up = table.is_up(index)
        send = partial(self.client.request_unconditionally, index, _HEARTBEAT_PATH, b"", None)
        deadline = time.monotonic() + _HEARTBEAT_TIMEOUT_SECONDS
        try:
            response = await call_with_duplicate(
                lambda: send(deadline - time.monotonic()), _DUPLICATE_SECONDS
            )
        except PeerError as error:
            is_mismatch = error.status == MISMATCH_STATUS
            problem = ServerProblem(code="identity_mismatch", detail=error.body)
            is_new_mismatch = is_mismatch and problem not in table.get_health(index).problems
            has_exited = getattr(error.__cause__, "errno", None) == errno.ECONNREFUSED
            table.mark_down(index, problem if is_mismatch else None, has_exited)
            if was_up or is_new_mismatch:
                logger.warning("%s is down: %s", self.server_name, error)
        else:
            table.set_health(index, decode_json(ServerHealth, response))
            if not was_up:
                logger.info("%s is up", self.server_name)
