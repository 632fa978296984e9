"""Authenticated requests with retries and failover, for members and administrators."""

import json
import math
import ssl
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from os import PathLike
from pathlib import Path
from typing import Any, NamedTuple, Self, TypeVar
from urllib.parse import quote, urlencode

from layerfair.client.call import Call, DeadlineExceededError
from layerfair.client.connection import Connection
from layerfair.client.errors import (
    ApiError,
    AuthenticationError,
    ProxyError,
    RequestTimeoutError,
    RetryableError,
    create_proxy_failure,
)
from layerfair.client.pool import ServerPool
from layerfair.client.retries import prepare_retry
from layerfair.client.state import StateFile
from layerfair.client.state_import import prepare_state_directory
from layerfair.errors import ConfigurationError
from layerfair.protocol.evaluation import SAVED_HEADER
from layerfair.protocol.kit import is_server_url, load_kit
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.protocol.moves import SERVERS_HEADER

Result = TypeVar("Result")

DEFAULT_RETRY_TIMEOUT_SECONDS = 300.0
# What a call learns about the servers is saved later if the state is locked for longer.
_STATE_LOCK_SECONDS = 0.2


def quote_path_segment(text: str) -> str:
    """Percent-encode a member ID or an update ID for use in a path."""
    return quote(text, safe="")


class Confirmation(NamedTuple):
    is_saved: bool
    status: int
    document: Any


def read_confirmation(reply: Connection) -> Confirmation:
    response = reply.response
    return Confirmation(SAVED_HEADER in response.headers, response.status, reply.read_json())


class Transport:
    """Thread-safe access to the API with a member kit or the administrator kit.

    A call's `timeout` limits its total duration. With `timeout=None`, a call fails only after
    `retry_timeout` seconds of failed attempts without progress.
    """

    def __init__(
        self,
        kit_directory: str | PathLike[str],
        *,
        retry_timeout: float = DEFAULT_RETRY_TIMEOUT_SECONDS,
        state_directory: str | PathLike[str] | None = None,
        model_name: str = DEFAULT_MODEL,
    ) -> None:
        self.kit = load_kit(Path(kit_directory).expanduser().absolute())
        self.retry_timeout = retry_timeout
        try:
            context = ssl.create_default_context(cafile=self.kit.ca_path)
        except OSError as error:
            raise ConfigurationError(f"cannot load {self.kit.ca_path}: {error}") from error
        if self.kit.trust_system_certificates:
            context.load_default_certs()
        parent_directory = None if state_directory is None else Path(state_directory)
        self.state_directory = prepare_state_directory(self.kit, parent_directory, model_name)
        self.model_name = model_name
        self.state_file = self._servers_file = StateFile(self.state_directory)
        if model_name != DEFAULT_MODEL:  # All models share what is known about the servers.
            self._servers_file = StateFile(prepare_state_directory(self.kit, parent_directory))
        state = self._servers_file.read()
        is_same_kit = state.get("kit_urls") == list(self.kit.server_urls)
        urls = list(filter(is_server_url, state.get("server_urls", ()))) if is_same_kit else []
        self.pool = ServerPool(urls or self.kit.server_urls, context, self.kit.member_index)
        self._serials_key = "revoked_serials"
        if self.kit.member_id is None and not self.state_directory.is_relative_to(
            self.kit.directory
        ):
            # The operator's kits share this state, and a rehearsal revokes the running servers.
            self._serials_key += f" {' '.join(sorted(self.kit.server_urls))}"
        self.pool.revoked_serials = frozenset(
            [*state.get("revoked_serials", ()), *state.get(self._serials_key, ())]
        )
        # Servers close a connection that has presented no credential after one response.
        self.pool.probe_headers = {"Authorization": f"Bearer {self.kit.credential}"}
        # The administrator's commands must keep addressing the old deployment during a move.
        if self.kit.member_id is not None:
            self.pool.on_announced_urls = self._adopt_urls
        self.failure_count = 0
        self._has_unsaved_urls = self._has_unsaved_serials = False
        # Kit URLs that answered when no learned one did, such as a proxy's.
        self._fallback_urls: set[str] = set()

    def execute(
        self,
        description: str,
        attempt: Callable[[Call], Result],
        timeout: float | None,
        retry_timeout: float | None = None,
    ) -> Result:
        """Run the idempotent `attempt` until it returns or raises a non-retryable error."""
        if timeout is not None:
            retry_timeout = math.inf
        elif retry_timeout is None:
            retry_timeout = self.retry_timeout
        call = Call(self.pool, self.kit.credential, timeout, retry_timeout, self.model_name)
        try:
            while True:
                try:
                    return attempt(call)
                except AuthenticationError:
                    # The operator may have replaced the kit after rotating its credential.
                    self.kit = load_kit(self.kit.directory)
                    if self.kit.credential == call.credential:
                        raise
                    call.credential = self.kit.credential
                    self.pool.probe_headers = {"Authorization": f"Bearer {call.credential}"}
                except RetryableError as error:
                    self._prepare_retry(call, error)
        except ApiError as error:
            error.follows_unanswered_write = call.has_unanswered_write
            raise
        except DeadlineExceededError:
            limit = f"{retry_timeout:g} s without progress" if timeout is None else f"{timeout:g} s"
            causes = call.describe_errors()
            raise RequestTimeoutError(f"{description} timed out after {limit}{causes}") from None

    def _prepare_retry(self, call: Call, error: RetryableError) -> None:
        self.failure_count += 1
        known_urls = self.pool.urls
        prepare_retry(call, self.pool, error, self.kit.server_urls)
        if call.url not in (*known_urls, *self.pool.urls) and call.url in self.kit.server_urls:
            self._fallback_urls.add(call.url)
            self._has_unsaved_urls = True
            self.pool.set_urls([*self.pool.urls, call.url])

    def request_bytes(
        self,
        method: str,
        path: str,
        *,
        body: Any = None,
        query: Mapping[str, Any] | None = None,
        timeout: float | None = None,
    ) -> bytes:
        """Send an idempotent request with an optional JSON `body`, and return the response body.

        Query parameters whose value is None are omitted. Raises ApiError for a 4xx response.
        """
        return self._send_request(Connection.read_body, method, path, body, query, timeout)

    def _send_request(
        self,
        read_response: Callable[[Connection], Result],
        method: str,
        path: str,
        body: Any,
        query: Mapping[str, Any] | None,
        timeout: float | None,
    ) -> Result:
        parameters = {name: value for name, value in (query or {}).items() if value is not None}
        target = f"{path}?{urlencode(parameters)}" if parameters else path
        content = b"" if body is None else json.dumps(body).encode()
        headers = {"Content-Type": "application/json", "Content-Length": str(len(content))}

        def attempt(call: Call) -> Result:
            arguments = (headers, [content]) if content else ()
            with call.open_response(method, target, *arguments) as connection:
                return read_response(connection)

        return self.execute(f"{method} {path}", attempt, timeout)

    def request_json(
        self,
        method: str,
        path: str,
        *,
        body: Any = None,
        query: Mapping[str, Any] | None = None,
        timeout: float | None = None,
        required_keys: Sequence[str] = (),
    ) -> Any:
        """Like `request_bytes`, but return the parsed response, or None if it is empty."""
        return self._send_request(
            lambda reply: reply.read_json(*required_keys), method, path, body, query, timeout
        )

    def request_change(self, method: str, path: str, body: Any, query: Mapping[str, Any]) -> Any:
        """Like `request_json`, but do not take a proxy's own response for a server's."""
        return self.confirm_change(
            f"{method} {path}",
            self._send_request(read_confirmation, method, path, body, query, None),
        )

    def confirm_change(self, description: str, confirmation: Confirmation) -> Any:
        """Return the document of an administrative change, or raise if a proxy has sent it."""

        def is_header_sent(reply: Connection) -> bool:
            reply.read_json("settings")
            return SAVED_HEADER in reply.response.headers

        is_saved, status, document = confirmation
        # Servers before 0.6.0 never send the header. The change may have replaced this credential.
        with suppress(AuthenticationError):
            if not is_saved and self._send_request(
                is_header_sent, "GET", "/v1/admin/settings", None, None, None
            ):
                raise ProxyError(
                    f"a proxy responded to {description} in place of layerfair with HTTP "
                    f"{status}; `layerfair audit` shows whether the change was applied",
                    status,
                )
        return document

    def put_evaluation(self, path: str, body: Any, timeout: float | None = None) -> None:
        content = json.dumps(body).encode()
        self.execute(f"PUT {path}", lambda call: call.put_evaluation(path, content), timeout)

    def send_change(
        self,
        method: str,
        path: str,
        content: bytes = b"",
        headers: Mapping[str, str] | None = None,
        timeout: float | None = None,
    ) -> None:
        """Send a binary body, and retry until a server, not a proxy, confirms the change."""
        all_headers = {"Content-Length": str(len(content)), **(headers or {})}

        def attempt(call: Call) -> None:
            with call.open_response(method, path, all_headers, [content]) as connection:
                connection.read_no_content()
                if SAVED_HEADER not in connection.response.headers:
                    raise create_proxy_failure(connection.response.status, b"")

        self.execute(f"{method} {path}", attempt, timeout)

    def get_status(
        self, timeout: float | None = None, first_url: str | None = None
    ) -> dict[str, Any]:
        """Return `GET /v1/status`, and adopt the server URLs and revocations that it lists."""

        def attempt(call: Call) -> tuple[dict[str, Any], list[str]]:
            nonlocal first_url
            call.url, first_url = first_url or call.url, None
            with call.open_response("GET", "/v1/status") as connection:
                announced_urls = connection.response.headers.get(SERVERS_HEADER, "").split()
                return connection.read_json("servers"), announced_urls

        status, announced_urls = self.execute("GET /v1/status", attempt, timeout)
        if serials := set(status.get("revoked_serials", ())) - self.pool.revoked_serials:
            self.pool.revoked_serials |= serials
            self._has_unsaved_serials = True
        urls = [server["url"] for server in status["servers"]]
        if status.get("move") and self.pool.on_announced_urls:
            urls += status["move"]["server_urls"]
        if self.kit.credential_name and (status.get("move") or {}).get("state") == "activated":
            urls += announced_urls
        self._adopt_urls(urls)
        return status

    def _adopt_urls(self, listed_urls: Iterable[str]) -> None:
        urls, known_urls = set(listed_urls), set(self.pool.urls)
        # With no URL in common, this kit reaches the servers through a gateway or a tunnel.
        if urls & known_urls and (all_urls := urls | self._fallback_urls) != known_urls:
            self.pool.set_urls(list(all_urls))
            self._has_unsaved_urls = True
        if self._has_unsaved_urls or self._has_unsaved_serials:
            with suppress(ConfigurationError, RequestTimeoutError):
                self._save_state()

    def _save_state(self) -> None:
        with self._servers_file.edit(_STATE_LOCK_SECONDS) as state:
            if self._has_unsaved_urls:
                urls = sorted(self.pool.urls)
                state.update(kit_urls=list(self.kit.server_urls), server_urls=urls)
            if serials := self.pool.revoked_serials:
                state[self._serials_key] = sorted(serials.union(state.get(self._serials_key, ())))
        self._has_unsaved_urls = self._has_unsaved_serials = False

    def close(self) -> None:
        self.pool.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()
