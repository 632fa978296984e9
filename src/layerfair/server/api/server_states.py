"""Derive each server's state and problems from the peer table."""

from layerfair.protocol.status import ServerProblem, ServerState, ServerStatus
from layerfair.rpc.timing import STALE_SECONDS
from layerfair.server.node import Node

_ADMINISTRATOR_FIELDS = ("free_disk_bytes", "missing_shard_count", "metadata_bytes")
_UNREACHABLE = ServerProblem(code="unreachable", detail="it does not answer heartbeats")
_CONTROL_UNRESPONSIVE = ServerProblem(
    code="control_unresponsive", detail="the control process does not respond"
)
_EXCLUDED = ServerProblem(
    code="excluded",
    detail="it is excluded from rounds, because a link is cut or slow or a stage failed",
)


def is_peer_table_current(node: Node) -> bool:
    table = node.table
    return table.get_health_age(node.config.server_index) < table.extend_for_starvation(
        STALE_SECONDS
    )


def _assess_server(node: Node, server_index: int) -> tuple[ServerState, tuple[ServerProblem, ...]]:
    if not is_peer_table_current(node):
        is_own = server_index == node.config.server_index
        return ("down", (_CONTROL_UNRESPONSIVE,)) if is_own else ("unknown", ())
    table = node.table
    health = table.get_health(server_index)
    if not table.is_up(server_index):
        return "down", health.problems or (_UNREACHABLE,)
    if health.problems or not health.is_ready:
        return "degraded", health.problems
    coordinator = max(map(table.get_health, table.list_up()), key=lambda other: other.claimed_term)
    if coordinator.claimed_term and server_index not in coordinator.participant_indexes:
        return "degraded", (_EXCLUDED,)
    return "healthy" if health.has_all_shards else "repairing", ()


def list_server_statuses(
    node: Node, settings_differences: dict[str, str], is_administrator: bool
) -> tuple[ServerStatus, ...]:
    """Return each server's status, with its disk figures only if `is_administrator`."""
    statuses = []
    for index, address in enumerate(node.config.servers):
        state, problems = _assess_server(node, index)
        # The state stays, so that `cluster wait` lets edited files be applied one at a time.
        if detail := settings_differences.get(address.name):
            problems += (ServerProblem(code="settings_mismatch", detail=detail),)
        health, is_up = node.table.get_health(index), node.table.is_up(index)
        fields = {name: getattr(health, name) for name in _ADMINISTRATOR_FIELDS if is_administrator}
        statuses.append(
            ServerStatus(
                name=address.name,
                url=address.url,
                site=address.site,
                generation=health.generation if is_up else address.generation,
                state=state,
                problems=problems,
                **fields,
            )
        )
    return tuple(statuses)
