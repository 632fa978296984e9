"""The cause that a congested server gives for refusing a member."""

from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import make_mocked_request

from layerfair.errors import UnavailableError
from layerfair.protocol.status import ServerProblem
from layerfair.rpc import PeerTable, ServerHealth
from layerfair.server.api.congestion import (
    MEMBER_CONNECTIONS,
    MemberConnections,
    refuse_while_congested,
)


@pytest.mark.parametrize(
    ("codes", "expected"),
    [
        (["slow_network"], "server-1 has slow links"),
        (["slow_network", "no_majority"], "server-1 reaches no majority"),
    ],
)
async def test_refusal_names_its_cause(codes, expected):
    table, app = PeerTable(3), web.Application()
    problems = tuple(ServerProblem(code=code, detail="") for code in codes)
    table.set_health(0, ServerHealth(problems=problems))
    config = SimpleNamespace(server_index=0, address=SimpleNamespace(name="server-1"))
    app[MEMBER_CONNECTIONS] = MemberConnections(SimpleNamespace(table=table, config=config))
    with pytest.raises(UnavailableError, match=expected):
        await refuse_while_congested(make_mocked_request("GET", "/v1/model", app=app), None)
