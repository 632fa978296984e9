"""The routes that describe the deployment and this server's health."""

import time
from typing import Any

from aiohttp import web

from layerfair.errors import UnavailableError
from layerfair.rounds import keys
from layerfair.rounds.records import find_record
from layerfair.rounds.schedule import decide_action
from layerfair.rounds.state import read_round_state
from layerfair.server.api.access import CALLER
from layerfair.server.node import NODE, Node

_OVERDUE_SECONDS = 60
routes = web.RouteTableDef()


@routes.get("/healthz", name="public-health")
async def get_health(request: web.Request) -> web.Response:
    return web.Response(text="ok\n")


@routes.get("/readyz", name="public-readiness")
async def get_readiness(request: web.Request) -> web.Response:
    node = request.app[NODE]
    if not node.table.get_health(node.config.server_index).is_ready:
        raise UnavailableError("this server cannot reach a majority, or is catching up")
    urls = " ".join(node.config.servers[index].url for index in node.table.list_up())
    return web.Response(text="ok\n", headers={"Layerfair-Reachable-Servers": urls})


def _describe_server(node: Node, server_index: int, is_administrator: bool) -> dict[str, Any]:
    address, health = node.config.servers[server_index], node.table.get_health(server_index)
    state = (
        "healthy"
        if health.is_ready and health.is_complete and not health.missing_shard_count
        else "repairing"
    )
    description: dict[str, Any] = {
        "name": address.name,
        "url": address.url,
        "state": state if node.table.is_up(server_index) else "down",
    }
    if is_administrator:
        fields = ("free_disk_bytes", "missing_shard_count", "metadata_bytes")
        description |= {name: getattr(health, name) for name in fields}
    return description


def _describe_delay(node: Node, closed_seconds: float) -> str:
    counts = {
        server.name: node.table.get_health(index).missing_shard_count
        for index, server in enumerate(node.config.servers)
    }
    causes = [f"{name} has {n} missing or corrupt shard(s)" for name, n in counts.items() if n]
    return "; ".join(
        [f"it closed {closed_seconds:.0f} s ago", *causes, "see the coordinator's log"]
    )


async def read_status(node: Node, member_id: str | None) -> dict[str, Any]:
    state, _ = await read_round_state(node.metadata, node.config.rounds)
    credentials = keys.build_range(keys.CREDENTIALS, count_only=True)
    snapshot = await node.metadata.read(keys.TERM, credentials)
    coordinator_index, now = find_record(snapshot, keys.TERM, int), time.time()
    open_seconds = now - state.open_round.opened_at
    decision = decide_action(state, open_seconds, now - state.published.published_at)
    reason = decision.reason
    if decision.action == "publish" and open_seconds > _OVERDUE_SECONDS:
        reason += f": {_describe_delay(node, open_seconds)}"
    return {
        "published_version": state.published.version,
        "digest": state.published.model.digest,
        "committed_version": state.committed_version,
        "open_round": state.open_round.number,
        "update_count": state.update_count,
        "waiting_reason": reason,
        "member_id": member_id,
        # Every credential but the administrator's belongs to one enrolled member.
        "member_count": snapshot.count(credentials.key) - 1,
        "settings": state.settings.model_dump(),
        "coordinator": None
        if coordinator_index is None
        else node.config.servers[coordinator_index].name,
        "servers": [
            _describe_server(node, i, member_id is None) for i in range(node.table.server_count)
        ],
    }


@routes.get("/v1/status")
async def get_status(request: web.Request) -> web.Response:
    return web.json_response(await read_status(request.app[NODE], request[CALLER].member_id))
