"""Requests with the administrator kit."""

import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from layerfair.client.call import Call
from layerfair.client.errors import RequestTimeoutError
from layerfair.client.transport import Transport
from layerfair.errors import ConfigurationError, UnavailableError
from layerfair.protocol.models import DEFAULT_MODEL, MODELS_PATH

# With 5,000 members, a busy server needs longer than the usual stall timeout.
_RANKING_SECONDS = 60.0


@dataclass(frozen=True)
class AdminSession:
    transport: Transport

    def get(self, path: str, **query: Any) -> Any:
        return self.transport.request_json("GET", path, query=query)

    def list_versions(self) -> list[dict[str, Any]]:
        """Return the retained versions. A server ranks them by every member's scores first."""
        path = "/v1/admin/versions"

        def attempt(call: Call) -> list[dict[str, Any]]:
            with call.open_response("GET", path, stall_timeout=_RANKING_SECONDS) as connection:
                return list(connection.read_json("versions")["versions"])

        return self.transport.execute(f"GET {path}", attempt, timeout=None)

    def get_member_list(self) -> dict[str, Any]:
        """Return all members and the default model's version, whichever model this session has."""
        is_named = self.transport.model_name != DEFAULT_MODEL
        prefix = f"{MODELS_PATH}/{DEFAULT_MODEL}" if is_named else "/v1"
        return dict(self.get(f"{prefix}/admin/members"))

    def apply(self, method: str, path: str, body: Any = None) -> Any:
        """Send an action. All attempts share one request ID, so it is applied at most once."""
        with self.start_action() as request_id:
            return self.transport.request_change(method, path, body, {"request_id": request_id})

    @contextmanager
    def start_action(self) -> Iterator[str]:
        """Yield a new request ID, and report a timeout in the block as an unknown outcome."""
        try:
            yield uuid.uuid4().hex
        except RequestTimeoutError as error:
            raise UnavailableError(
                f"{describe_outage(error)}\nThe change may or may not have been applied; "
                "`layerfair audit` shows which."
            ) from None


def describe_outage(error: RequestTimeoutError) -> str:
    causes = str(error).replace("; https://", "\n  https://")
    if "disk space" in causes:
        return f"{causes}\nFree disk space on these servers, and run the command again."
    return (
        f"{causes}\nNo server that reaches a majority answered. Rounds are delayed until a "
        "majority runs, and nothing is lost. Start the servers that are down with "
        "`layerfair server DIRECTORY`, and check their logs and the network between them."
    )


@contextmanager
def open_session(
    kit_directory: Path,
    timeout: float,
    is_member_allowed: bool = False,
    model_name: str = DEFAULT_MODEL,
) -> Iterator[AdminSession]:
    """A request fails after `timeout` seconds of failed attempts without progress."""
    with Transport(kit_directory, retry_timeout=timeout, model_name=model_name) as transport:
        if transport.kit.member_id is None:
            # Imported here because a member's commands run without pydantic's extension module.
            from layerfair.admin.kit_record import repair_links

            repair_links(transport.kit)
        elif not is_member_allowed:
            raise ConfigurationError(
                f"{kit_directory} is the kit of member {transport.kit.member_id!r}; "
                "this command needs the administrator kit"
            )
        try:
            yield AdminSession(transport)
        except RequestTimeoutError as error:
            raise UnavailableError(describe_outage(error)) from None
