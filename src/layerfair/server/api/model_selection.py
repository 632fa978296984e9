"""Offer every route for every model, and decide whether a caller may use a named model."""

from collections.abc import Iterable, Iterator

from aiohttp import web
from aiohttp.typedefs import Handler

from layerfair.errors import RequestError
from layerfair.protocol.models import DEFAULT_MODEL, add_model_prefix, remove_model_prefix
from layerfair.rounds.model_store import ModelState, ModelStore
from layerfair.server.api.access import CALLER, confirm_caller
from layerfair.server.api.served_model import NAMED_MODEL, SERVED_MODELS, get_model_name

_CONFIRMING_PREFIX = "confirming-"


def list_model_routes(routes: Iterable[web.AbstractRouteDef]) -> Iterator[web.RouteDef]:
    """Yield a copy of each authenticated route, with the model's name in its path."""
    for route in routes:
        assert isinstance(route, web.RouteDef)  # For the type checker: none is static.
        path, name = add_model_prefix(route.path, "{model_name}"), route.kwargs.get("name")
        if path != route.path and not (name or "").startswith(("public-", "invited-")):
            options = route.kwargs | ({"name": f"{name}-of-model"} if name else {})
            yield web.RouteDef(route.method, path, route.handler, options)


def _is_permitted(request: web.Request, state: ModelState) -> bool:
    member_id = request[CALLER].member_id
    return member_id is None or state.is_eligible(member_id)


def _check_access(request: web.Request, state: ModelState) -> None:
    """A member keeps the receipts of its updates (P1), whatever happens to the model."""
    path = remove_model_prefix(request.path)
    if request.method == "GET" and path.startswith("/v1/updates/"):
        return
    if not _is_permitted(request, state):
        raise RequestError(
            "forbidden",
            f"member {request[CALLER].member_id!r} is not eligible for model {state.record.name!r}",
        )
    # The latest version of a retired model may contain updates that the retirement rejected.
    if path == "/v1/model" or (request.method == "PUT" and not path.startswith("/v1/admin/")):
        state.record.check_active()


async def _read_state(request: web.Request, store: ModelStore) -> ModelState:
    await confirm_caller(request)  # A revoked credential must not learn which models exist.
    _check_access(request, state := await store.read_state())
    return state


@web.middleware
async def select_model(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Load the named model of the request. This must follow `control_access`.

    The first read of a "confirming-*" route finds no credential for a member that is not eligible,
    so the last seen state suffices to let such a request proceed.
    """
    if (model_name := get_model_name(request)) == DEFAULT_MODEL:
        return await handler(request)
    models = request.app[SERVED_MODELS]
    store = models.get_store(model_name)
    state = store.last_seen_state
    is_confirming = (request.match_info.route.name or "").startswith(_CONFIRMING_PREFIX)
    if not (is_confirming and state and state.record.is_active and _is_permitted(request, state)):
        state = await _read_state(request, store)
    request[NAMED_MODEL] = await models.load_model(store, state.record)
    try:
        return await handler(request)
    except RequestError:
        _check_access(request, store.last_seen_state or state)
        raise
