"""Authenticated requests with retries and failover, for members and administrators."""

import json
import math
import random
import ssl
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from os import PathLike
from pathlib import Path
from typing import Any, Self, TypeVar
from urllib.parse import quote, urlencode

from layerfair.client.call import Call, DeadlineExceededError
from layerfair.client.connection import Connection
from layerfair.client.errors import (
    AuthenticationError,
    PersistentFailureError,
    RateLimitedError,
    RequestTimeoutError,
    RetryableError,
)
from layerfair.client.failover import select_ready_server
from layerfair.client.pool import Probe, ServerPool
from layerfair.client.state import StateFile, get_state_directory
from layerfair.errors import ConfigurationError
from layerfair.protocol.kit import load_kit
from layerfair.protocol.moves import SERVERS_HEADER

Result = TypeVar("Result")

DEFAULT_RETRY_TIMEOUT_SECONDS = 300.0
_MAX_BACKOFF_SECONDS = 5.0


def quote_path_segment(text: str) -> str:
    """Percent-encode a member ID or an update ID for use in a path."""
    return quote(text, safe="")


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
        self.state_directory = get_state_directory(self.kit, parent_directory)
        self.state_file = StateFile(self.state_directory)
        state = self.state_file.read()
        is_same_kit = state.get("kit_urls") == list(self.kit.server_urls)
        urls = state["server_urls"] if is_same_kit else self.kit.server_urls
        self.pool = ServerPool(urls, context, self.kit.member_index)
        self.pool.revoked_serials = frozenset(state.get("revoked_serials", ()))
        # Servers close a connection that has presented no credential after one response.
        self.pool.probe_headers = {"Authorization": f"Bearer {self.kit.credential}"}
        # The administrator's commands must keep addressing the old deployment during a move.
        if self.kit.member_id is not None:
            self.pool.on_announced_urls = self._adopt_urls
        self.failure_count = 0

    def execute(
        self,
        description: str,
        attempt: Callable[[Call], Result],
        timeout: float | None,
        retry_timeout: float | None = None,
    ) -> Result:
        """Run the idempotent `attempt` until it returns or raises a non-retryable error."""
        call = Call(self.pool, self.kit.credential, timeout)
        if timeout is not None:
            retry_timeout = math.inf
        elif retry_timeout is None:
            retry_timeout = self.retry_timeout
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
                    self._prepare_retry(call, error, retry_timeout)
        except DeadlineExceededError:
            limit = f"{retry_timeout:g} s without progress" if timeout is None else f"{timeout:g} s"
            causes = call.describe_errors()
            raise RequestTimeoutError(f"{description} timed out after {limit}{causes}") from None

    def _prepare_retry(self, call: Call, error: RetryableError, retry_timeout: float) -> None:
        """Wait until a server is ready, and make it the call's server."""

        def sleep(seconds: float) -> None:
            if call.get_failing_seconds() > retry_timeout:
                raise DeadlineExceededError
            call.sleep(seconds)

        jitter = random.SystemRandom().uniform(1, 1.5)
        is_first_failure = call.url not in call.errors
        call.record_failure(error)
        if isinstance(error, RateLimitedError):
            sleep(error.retry_after * jitter)
            return
        self.failure_count += 1
        self.pool.mark_failed(call.url)
        probes: list[Probe] = []
        while True:
            # The delay is proportional to the outage so far, so a short outage is not prolonged.
            backoff = min(0.05 + call.get_failing_seconds() / 10, _MAX_BACKOFF_SECONDS)
            sleep(0 if is_first_failure else backoff * jitter)
            is_first_failure = False
            call.warn_if_stalled()
            # On a slow link, a probe may outlast the selection that started it.
            earlier = [probe for probe in probes if probe.error is None]
            probes = [
                probe
                for url in call.rank_urls()
                for probe in (*(p for p in earlier if p.url == url), self.pool.start_probe(url))
            ]
            ready_url = select_ready_server(self.pool, probes, sleep)
            call.errors |= {probe.url: probe.error for probe in probes if probe.error}
            errors = [call.errors.get(probe.url) for probe in probes]
            persistent = [e.error for e in errors if isinstance(e, PersistentFailureError)]
            if len(persistent) == len(errors):
                raise persistent[0]
            if ready_url:
                call.url = ready_url
                return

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
    ) -> Any:
        """Like `request_bytes`, but return the parsed response, or None if it is empty."""
        return self._send_request(Connection.read_json, method, path, body, query, timeout)

    def get_status(
        self, timeout: float | None = None, first_url: str | None = None
    ) -> dict[str, Any]:
        """Return `GET /v1/status`, and adopt the server URLs and revocations that it lists."""

        def attempt(call: Call) -> tuple[dict[str, Any], list[str]]:
            nonlocal first_url
            call.url, first_url = first_url or call.url, None
            with call.open_response("GET", "/v1/status") as connection:
                announced_urls = connection.response.headers.get(SERVERS_HEADER, "").split()
                return connection.read_json(), announced_urls

        status, announced_urls = self.execute("GET /v1/status", attempt, timeout)
        if serials := set(status.get("revoked_serials", ())) - self.pool.revoked_serials:
            self.pool.revoked_serials |= serials
            with suppress(ConfigurationError), self.state_file.edit() as state:
                state["revoked_serials"] = sorted(serials.union(state.get("revoked_serials", ())))
        urls = [server["url"] for server in status["servers"]]
        if status.get("move") and self.pool.on_announced_urls:
            urls += status["move"]["server_urls"]
        if self.kit.credential_name and (status.get("move") or {}).get("state") == "activated":
            urls += announced_urls
        self._adopt_urls(urls)
        return status

    def _adopt_urls(self, listed_urls: Iterable[str]) -> None:
        urls = sorted(set(listed_urls))
        # With no URL in common, this kit reaches the servers through a gateway or a tunnel.
        if urls != sorted(self.pool.urls) and set(urls) & set(self.pool.urls):
            self.pool.set_urls(urls)
            with suppress(ConfigurationError), self.state_file.edit() as state:
                state.update(kit_urls=list(self.kit.server_urls), server_urls=urls)

    def close(self) -> None:
        self.pool.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()
