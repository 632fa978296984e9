"""Wait until the deployment has its full redundancy, as before stopping a server."""

import json
import time
from collections.abc import Callable

from layerfair.admin.session import Session
from layerfair.client.call import Call
from layerfair.client.errors import RequestTimeoutError, RetryableError
from layerfair.errors import UnavailableError

_POLL_SECONDS = 0.25
_REQUEST_TIMEOUT_SECONDS = 5.0


def _find_problem(session: Session, url: str) -> str | None:
    """Ask this very server, since the others' view of a restarted server can be out of date."""

    def attempt(call: Call) -> str | None:
        call.url = url
        try:
            with call.open_response("GET", "/v1/status") as connection:
                servers = json.loads(connection.read_body())["servers"]
        except RetryableError as error:
            return f"{url}: {error}"
        states = (
            f"{one['name']} is {one['state']}" for one in servers if one["state"] != "healthy"
        )
        return ", ".join(states) or None

    return session.transport.execute(f"GET {url}/v1/status", attempt, _REQUEST_TIMEOUT_SECONDS)


def wait_until_healthy(session: Session, timeout: float, on_wait: Callable[[str], None]) -> int:
    """Return the server count once every server reports all servers as healthy."""
    deadline, last_problem = time.monotonic() + timeout, None
    while True:
        try:
            status = session.transport.get_status(_REQUEST_TIMEOUT_SECONDS)
            problems = (_find_problem(session, url) for url in session.transport.pool.urls)
            if (problem := next(filter(None, problems), None)) is None:
                return len(status["servers"])
        except RequestTimeoutError as error:
            problem = str(error)
        if time.monotonic() >= deadline:
            raise UnavailableError(f"not healthy after {timeout:g} s: {problem}")
        if problem != last_problem:
            on_wait(last_problem := problem)
        time.sleep(_POLL_SECONDS)
