"""The routes that describe the deployment and this server's health."""

from aiohttp import web

from layerfair.admin_actions.server_changes import read_used_serials
from layerfair.protocol.moves import FORWARDED_HEADER, REVOKED_SERIALS_HEADER
from layerfair.protocol.readiness import DISK_FAILING_HEADER
from layerfair.server.api.access import CALLER
from layerfair.server.api.problems import create_problem
from layerfair.server.api.served_model import get_served_model
from layerfair.server.api.server_states import is_peer_table_current
from layerfair.server.node import NODE

routes = web.RouteTableDef()


@routes.get("/healthz", name="public-health")
async def get_health(request: web.Request) -> web.Response:
    return web.Response(text="ok\n")


@routes.get("/readyz", name="public-readiness")
async def get_readiness(request: web.Request) -> web.Response:
    """Answer 200 if this server is ready. It reads no metadata, so it works without a majority."""
    node = request.app[NODE]
    table, name = node.table, node.config.address.name
    if not is_peer_table_current(node):
        return create_problem("unavailable", f"the control process of {name} does not respond")
    if seal := node.metadata.last_seen_final_seal:
        return create_problem("unavailable", seal.reason)
    health = table.get_health(node.config.server_index)
    reachable = [
        node.config.servers[index] for index in table.list_reachable(node.config.server_index)
    ]
    if health.is_ready:
        response = web.Response(text="ok\n")
    elif 0 < len(reachable) < table.majority_count:
        response = create_problem(
            "unavailable",
            f"no majority: {name} reaches only {', '.join(server.name for server in reachable)}, "
            f"and needs {table.majority_count} of {table.server_count} servers",
        )
    else:
        details = "; ".join(problem.detail for problem in health.problems) or "it is starting"
        response = create_problem("unavailable", f"{name} is not ready: {details}")
    response.headers[DISK_FAILING_HEADER] = str(health.has_problem("disk_failing")).lower()
    response.headers["Layerfair-Reachable-Servers"] = " ".join(server.url for server in reachable)
    if FORWARDED_HEADER in request.headers:
        serials = {serial for server in node.config.servers for serial in server.revoked_serials}
        response.headers[REVOKED_SERIALS_HEADER] = " ".join(sorted(serials))
    return response


@routes.get("/v1/status", name="confirming-status")
async def get_status(request: web.Request) -> web.Response:
    status = await get_served_model(request).status_reader.read_status(request[CALLER])
    if credential := request[CALLER].named_credential:
        fields: dict[str, object] = {
            "credential_name": credential.name,
            "credential_role": credential.role,
        }
        if credential.role == "administrator":
            fields["used_serials"] = await read_used_serials(request.app[NODE].metadata)
        status = status.model_copy(update=fields)
    return web.json_response(text=status.model_dump_json(exclude_unset=True))
