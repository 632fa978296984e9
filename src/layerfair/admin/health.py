"""Read the deployment's health, and wait until it has its full redundancy."""

import time
from collections.abc import Callable
from contextlib import suppress

from layerfair.admin.kit_record import is_in_deployment, list_linked_kits
from layerfair.admin.loaded_backups import delete_loaded_backups
from layerfair.admin.session import AdminSession
from layerfair.client.call import Call
from layerfair.client.errors import RequestTimeoutError, RetryableError, ServerFailedError
from layerfair.client.pool import Probe
from layerfair.cluster.replacements import get_replacement_path, read_replacements
from layerfair.errors import ConfigurationError, UnavailableError
from layerfair.protocol.status import Status

_POLL_SECONDS = 0.25
_REQUEST_TIMEOUT_SECONDS = 5.0
_PROBE_TIMEOUT_SECONDS = 2.0


def fetch_status(session: AdminSession) -> Status:
    """Return the status, or raise an UnavailableError that lists which servers answer."""
    try:
        return Status.model_validate(session.transport.get_status())
    except RequestTimeoutError:
        pool, deadline = session.transport.pool, time.monotonic() + _PROBE_TIMEOUT_SECONDS
    probes = [pool.start_probe(url) for url in sorted(pool.urls)]
    while any(probe.duration is None for probe in probes) and time.monotonic() < deadline:
        time.sleep(_POLL_SECONDS)
    if any(probe.is_ready for probe in probes):
        summary = "the health is unknown: the status request timed out, although a server is ready"
    elif any(map(_has_response, probes)):
        summary = "no server is ready. Rounds are delayed until a majority is, and nothing is lost"
    else:
        summary = "the health is unknown: no server answers"
    lines = [f"{summary}.", *map(_describe_probe, probes)]
    if not all(map(_has_response, probes)):
        lines.append(
            "Start the servers that are down with `layerfair server DIRECTORY`, and check their "
            "logs and the network."
        )
    raise UnavailableError("\n".join(lines))


def _has_response(probe: Probe) -> bool:
    return probe.is_ready or isinstance(probe.error, ServerFailedError)


def _describe_probe(probe: Probe) -> str:
    if _has_response(probe):
        return f"  {probe.url} answers: {probe.error or 'ready'}"
    return f"  {probe.url} does not answer: {probe.error or 'timed out'}"


def _find_pending_replacement(session: AdminSession, status: Status) -> str | None:
    """Describe a prepared replacement that `status` lacks. Its predecessor may be healthy."""
    servers = {server.name: server for server in status.servers}
    for kit in list_linked_kits(session.transport.kit):
        for name, replacement in read_replacements(kit.directory).items():
            if status.deployment_id is None:  # Servers before 0.4 report no generation either.
                is_pending = name in servers and servers[name].url in replacement.urls[:-1]
            else:
                is_pending = (
                    status.deployment_id == replacement.deployment_id
                    and servers[name].generation < replacement.generation
                )
            if is_pending:
                return (
                    f"the new machine of {name} ({replacement.urls[-1]}) has not joined. If it "
                    "runs, its log says what it waits for; otherwise start it. If it will never be "
                    f"used, run `layerfair cluster replace {name} --cancel` (if this kit is a "
                    f"copy, also delete {get_replacement_path(kit.directory, name)})"
                )
    return None


def _find_problem(session: AdminSession, url: str) -> str | None:
    """Return why one server does not report a healthy deployment, if it does not.

    The request goes to `url`, since the other servers may not have noticed its restart.
    """

    def attempt_request(call: Call) -> str | None:
        call.url = url
        try:
            with call.open_response("GET", "/v1/status") as connection:
                status = Status.model_validate_json(connection.read_body())
        except RetryableError as error:
            return f"{url}: {error}"
        descriptions = (
            " ".join(
                [f"{server.name} is {server.state}", *(f"({p.detail})" for p in server.problems)]
            )
            for server in status.servers
            if server.state != "healthy"
        )
        problems = (", ".join(descriptions), _find_pending_replacement(session, status))
        return "; ".join(filter(None, problems)) or None

    return session.transport.execute(
        f"GET {url}/v1/status", attempt_request, _REQUEST_TIMEOUT_SECONDS
    )


def _update_deployment_directory(session: AdminSession, status: Status) -> None:
    delete_loaded_backups(kit := session.transport.kit, status.published_version)
    if is_in_deployment(kit):
        # `layerfair status` imports this module, and should not wait for NumPy.
        from layerfair.cluster.maintenance import record_joined_machines
        from layerfair.cluster.provisioning import Deployment

        with suppress(OSError, ConfigurationError):  # It may be read-only or incomplete.
            record_joined_machines(Deployment(kit.directory.resolve().parent), status)


def wait_until_healthy(
    session: AdminSession, timeout: float, on_wait: Callable[[str], None]
) -> int:
    """Return the server count once every server reports all servers as healthy.

    A server whose replacement is prepared counts only once the new machine has taken over.
    """
    deadline, last_problem = time.monotonic() + timeout, None
    while True:
        try:
            status = session.transport.get_status(_REQUEST_TIMEOUT_SECONDS)
            problems = (_find_problem(session, url) for url in session.transport.pool.urls)
            if (problem := next(filter(None, problems), None)) is None:
                _update_deployment_directory(session, Status.model_validate(status))
                return len(status["servers"])
        except RequestTimeoutError as error:
            problem = str(error)
        if time.monotonic() >= deadline:
            raise UnavailableError(f"not healthy after {timeout:g} s: {problem}")
        if problem != last_problem:
            on_wait(last_problem := problem)
        time.sleep(_POLL_SECONDS)
