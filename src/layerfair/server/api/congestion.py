"""Send members to another server while this one is slow.

A server that is merely slow marks its responses, and finishes its transfers. One whose links have
stalled refuses members and resets their connections, since a client waits while bytes arrive.
"""

import asyncio
import time
from dataclasses import dataclass, field

from aiohttp import web
from aiohttp.typedefs import Handler

from layerfair._support.concurrency import sleep_until_tick
from layerfair._support.sockets import reset_connection
from layerfair.errors import UnavailableError
from layerfair.protocol.models import remove_model_prefix
from layerfair.protocol.readiness import SLOW_HEADER
from layerfair.rpc.succession import ConditionTimer
from layerfair.rpc.timing import HEARTBEAT_SECONDS, SETTLING_SECONDS
from layerfair.server.lag_monitor import SLOW_PROBLEMS
from layerfair.server.node import Node

# The routes that show why the server is congested, and those that an operator directs at it.
_EXEMPT_PREFIXES = ("/v1/status", "/v1/admin")


@dataclass
class MemberConnections:
    """The open connections of one HTTP worker that have carried a member's request."""

    node: Node
    _protocols: set[web.RequestHandler] = field(default_factory=set)
    _monitor: asyncio.Task[None] | None = None

    def is_congested(self) -> bool:
        return self.node.table.get_health(self.node.config.server_index).has_problem("slow_network")

    def is_slow(self) -> bool:
        health = self.node.table.get_health(self.node.config.server_index)
        return any(problem in SLOW_PROBLEMS.values() for problem in health.problems)

    def describe_refusal(self) -> str:
        name, index = self.node.config.address.name, self.node.config.server_index
        if self.node.table.get_health(index).has_problem("no_majority"):
            return f"{name} reaches no majority of servers"
        return f"{name} has slow links to the other servers; use one of those"

    def add_connection(self, protocol: web.RequestHandler) -> None:
        self._protocols.add(protocol)
        if self._monitor is None or self._monitor.done():
            self._monitor = asyncio.create_task(self._reset_when_congested())

    async def _reset_when_congested(self) -> None:
        """Also idle connections are reset, since a response can still be in the socket's buffer."""
        timer = ConditionTimer()
        while self._protocols:
            await sleep_until_tick(HEARTBEAT_SECONDS)
            transports = {item: item.transport for item in self._protocols if item.transport}
            self._protocols = set(transports)
            # Slow metadata alone delays new requests, but no running transfer.
            is_due = self.is_congested() and self.node.network.peers.get_roles().has_stalled_links
            if timer.measure_duration(is_due, time.monotonic()) >= SETTLING_SECONDS:
                for transport in transports.values():
                    reset_connection(transport)


MEMBER_CONNECTIONS = web.AppKey("member_connections", MemberConnections)


@web.middleware
async def refuse_while_congested(request: web.Request, handler: Handler) -> web.StreamResponse:
    connections = request.app[MEMBER_CONNECTIONS]
    path = remove_model_prefix(request.path)
    if path.startswith("/v1/") and not path.startswith(_EXEMPT_PREFIXES):
        if connections.is_congested():
            raise UnavailableError(connections.describe_refusal())
        connections.add_connection(request.protocol)
    response = await handler(request)
    if not response.prepared and connections.is_slow():
        response.headers[SLOW_HEADER] = "true"
    return response
