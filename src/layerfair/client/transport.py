"""Authenticated requests with retries and failover, for members and administrators."""

import json
import logging
import math
import random
import ssl
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from os import PathLike
from pathlib import Path
from typing import Any, Self, TypeVar
from urllib.parse import quote, urlencode

from layerfair.client.connection import Buffer, Connection
from layerfair.client.errors import (
    AuthenticationError,
    PersistentFailureError,
    RateLimitedError,
    RequestTimeoutError,
    RetryableError,
    ServerFailedError,
    parse_problem,
)
from layerfair.client.failover import StallMonitor, select_ready_server
from layerfair.client.pool import ServerPool
from layerfair.client.state import StateFile, get_state_directory
from layerfair.errors import ConfigurationError
from layerfair.kit import load_kit

logger = logging.getLogger("layerfair.client")
Result = TypeVar("Result")

DEFAULT_RETRY_TIMEOUT_SECONDS = 300.0
# Short, because a probe with a longer timeout follows and leaves its connection in the pool.
_CONNECT_TIMEOUT_SECONDS = 1.5
_MAX_BACKOFF_SECONDS = 5.0
_CONNECTION_FAILURES_PER_SERVER = 3


def quote_path_segment(text: str) -> str:
    """Percent-encode a member ID or an update ID for use in a path."""
    return quote(text, safe="")


class Call:
    """The deadline and retry state of one operation. `url` is the current attempt's server."""

    def __init__(self, transport: "Transport", timeout: float | None) -> None:
        if timeout is not None and not timeout >= 0:
            raise ValueError(f"timeout must be None or at least 0, received {timeout!r}")
        self._transport = transport
        self._deadline = math.inf if timeout is None else time.monotonic() + timeout
        self.url = transport.pool.get_preferred_url()
        self.progress_at = time.monotonic()
        self.errors: dict[str, RetryableError] = {}
        self._failure_counts: Counter[str] = Counter()
        self._positions: Counter[str] = Counter()
        self._stall_factor = 1

    def get_remaining_seconds(self) -> float:
        remaining_seconds = self._deadline - time.monotonic()
        if remaining_seconds <= 0:
            raise DeadlineExceededError
        return remaining_seconds

    def sleep(self, seconds: float) -> None:
        time.sleep(min(seconds, self.get_remaining_seconds()))

    def record_position(self, position: int) -> None:
        """Record a transfer's byte position. Bytes that are transferred again are not progress."""
        if position > self._positions[self.url]:
            self._positions[self.url] = position
            self._failure_counts[self.url] = 0
            self.progress_at = time.monotonic()
            self.errors.clear()

    def record_failure(self, error: RetryableError) -> None:
        logger.debug("request to %s failed: %s", self.url, error)
        self.errors[self.url] = error
        is_server_failure = isinstance(error, ServerFailedError)
        self._failure_counts[self.url] += (
            _CONNECTION_FAILURES_PER_SERVER if is_server_failure else 1
        )

    def rank_urls(self) -> list[str]:
        """Prefer servers that have failed least, then the one with the longest partial upload."""
        return sorted(
            self._transport.pool.urls,
            key=lambda url: (
                self._failure_counts[url] // _CONNECTION_FAILURES_PER_SERVER,
                -self._positions[url],
            ),
        )

    @contextmanager
    def open_response(
        self,
        method: str,
        target: str,
        headers: Mapping[str, str] | None = None,
        body: Iterable[Buffer] = (),
        stall_timeout: float = 10.0,
    ) -> Iterator[Connection]:
        """Send one request to `url`, and yield the connection if the response is successful.

        `stall_timeout` detects a connection that was silently dropped although the server is
        ready. It doubles on each expiry, so that a slow server eventually has enough time.
        """
        pool = self._transport.pool
        monitor = StallMonitor(pool, self.url)

        def check_stall(active_at: float) -> None:
            self.get_remaining_seconds()
            monitor.check(active_at)
            if time.monotonic() - active_at > stall_timeout * self._stall_factor:
                self._stall_factor *= 2
                raise RetryableError(f"no response for {time.monotonic() - active_at:.0f} s")

        headers = {"Authorization": f"Bearer {self._transport.kit.credential}", **(headers or {})}
        connect_timeout = min(_CONNECT_TIMEOUT_SECONDS, self.get_remaining_seconds())
        with pool.open_connection(self.url, connect_timeout) as connection:
            connection.send_request(method, target, headers, body, check_stall)
            response = connection.response
            if response.status >= 300:
                retry_after = response.headers.get("Retry-After", "")
                raise parse_problem(response.status, connection.read_body(), retry_after)
            yield connection


class DeadlineExceededError(Exception):
    """Internal. TimeoutError is an OSError, and would be handled as a network failure."""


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
        parent_directory = None if state_directory is None else Path(state_directory)
        self.state_directory = get_state_directory(self.kit, parent_directory)
        self.state_file = StateFile(self.state_directory)
        state = self.state_file.read()
        is_same_kit = state.get("kit_urls") == list(self.kit.server_urls)
        self.pool = ServerPool(
            state["server_urls"] if is_same_kit else self.kit.server_urls, context
        )
        self.failure_count = 0

    def execute(
        self,
        description: str,
        attempt: Callable[[Call], Result],
        timeout: float | None,
        retry_timeout: float | None = None,
    ) -> Result:
        """Run the idempotent `attempt` until it returns or raises a non-retryable error."""
        call = Call(self, timeout)
        if timeout is not None:
            retry_timeout = math.inf
        elif retry_timeout is None:
            retry_timeout = self.retry_timeout
        try:
            while True:
                credential = self.kit.credential
                try:
                    return attempt(call)
                except AuthenticationError:
                    # The operator may have replaced the kit after rotating its credential.
                    self.kit = load_kit(self.kit.directory)
                    if self.kit.credential == credential:
                        raise
                except RetryableError as error:
                    self._prepare_retry(call, error, retry_timeout)
        except DeadlineExceededError:
            limit = f"{retry_timeout:g} s without progress" if timeout is None else f"{timeout:g} s"
            causes = "".join(f"; {url}: {error}" for url, error in sorted(call.errors.items()))
            raise RequestTimeoutError(f"{description} timed out after {limit}{causes}") from None

    def _prepare_retry(self, call: Call, error: RetryableError, retry_timeout: float) -> None:
        """Wait until a server is ready, and make it the call's server."""

        def sleep(seconds: float) -> None:
            if time.monotonic() - call.progress_at > retry_timeout:
                raise DeadlineExceededError
            call.sleep(seconds)

        jitter = random.SystemRandom().uniform(1, 1.5)
        if isinstance(error, RateLimitedError):
            call.errors[call.url] = error
            sleep(error.retry_after * jitter)
            return
        self.failure_count += 1
        self.pool.mark_failed(call.url)
        is_first_failure = call.url not in call.errors
        call.record_failure(error)
        while True:
            # The delay is proportional to the outage so far, so a short outage is not prolonged.
            backoff = min(0.05 + (time.monotonic() - call.progress_at) / 10, _MAX_BACKOFF_SECONDS)
            sleep(0 if is_first_failure else backoff * jitter)
            is_first_failure = False
            probes = [self.pool.start_probe(url) for url in call.rank_urls()]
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
        parameters = {name: value for name, value in (query or {}).items() if value is not None}
        target = f"{path}?{urlencode(parameters)}" if parameters else path
        content = b"" if body is None else json.dumps(body).encode()
        headers = {"Content-Type": "application/json", "Content-Length": str(len(content))}

        def attempt(call: Call) -> bytes:
            arguments = (headers, [content]) if content else ()
            with call.open_response(method, target, *arguments) as connection:
                return connection.read_body()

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
        content = self.request_bytes(method, path, body=body, query=query, timeout=timeout)
        return json.loads(content) if content else None

    def get_status(self, timeout: float | None = None) -> dict[str, Any]:
        """Return `GET /v1/status`, and adopt the server URLs that it lists."""
        status: dict[str, Any] = self.request_json("GET", "/v1/status", timeout=timeout)
        urls = sorted({server["url"] for server in status["servers"]})
        # With no URL in common, this kit reaches the servers through a gateway or a tunnel.
        if urls != sorted(self.pool.urls) and set(urls) & set(self.pool.urls):
            self.pool.set_urls(urls)
            with suppress(ConfigurationError), self.state_file.edit() as state:
                state.update(kit_urls=list(self.kit.server_urls), server_urls=urls)
        return status

    def close(self) -> None:
        self.pool.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()
