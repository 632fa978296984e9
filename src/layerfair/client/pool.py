"""The known servers: their order of preference, idle connections and readiness probes."""

import math
import os
import random
import ssl
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, wait
from contextlib import contextmanager
from dataclasses import dataclass, field
from email.message import Message

from layerfair.client.connection import Connection
from layerfair.client.errors import PersistentFailureError, RetryableError, parse_problem
from layerfair.errors import ConfigurationError
from layerfair.protocol.readiness import DISK_FAILING_HEADER, SLOW_HEADER

PROBE_TIMEOUT_SECONDS = 20.0
_PROBE_SHARING_SECONDS = 2.0
_RECOVERY_PROBE_SECONDS = 5.0
# Firewalls drop idle connections without notifying either end.
_MAX_IDLE_SECONDS = 50.0


@dataclass
class Probe:
    """One `GET /readyz` on a background thread. `duration` is None until it has finished."""

    url: str
    started_at: float = field(default_factory=time.monotonic)
    duration: float | None = None
    error: RetryableError | None = None
    reachable_urls: Sequence[str] = ()
    """The servers that answer this server's heartbeats."""
    is_disk_failing: bool = False

    @property
    def is_ready(self) -> bool:
        return self.duration is not None and self.error is None


def _close_abandoned_connection(future: Future[Connection]) -> None:
    if future.exception() is None:
        future.result().close()


class ServerPool:
    """Thread-safe. `member_index` selects the first server, and the others are in random order.

    A failed server keeps its position in the order and is skipped until a probe succeeds, so an
    even spread returns after a failure, and no request waits to find out whether it recovered.
    A server that reports itself as slow is skipped likewise, unless all others have failed.
    """

    def __init__(
        self, urls: Sequence[str], context: ssl.SSLContext, member_index: int | None
    ) -> None:
        self._member_index = member_index
        self.context = context
        self.urls: list[str] = []
        self._lock = threading.RLock()
        self._failed_at: dict[str, float] = {}
        self._slow_at: dict[str, float] = {}
        self._probes: dict[str, Probe] = {}
        # Keyed by process ID too, because a forked child must not use its parent's TLS sessions.
        self._idle: dict[tuple[int, str], list[tuple[float, Connection]]] = defaultdict(list)
        self._is_closed = False
        self.connect_seconds: dict[str, float] = {}
        """By URL: how long the latest connection took to open."""
        self.probe_path = "/readyz"
        self.on_announced_urls: Callable[[Iterable[str]], None] | None = None
        self.probe_headers: dict[str, str] = {}
        self.revoked_serials: frozenset[str] = frozenset()
        self.set_urls(urls)

    def set_urls(self, urls: Sequence[str]) -> None:
        sorted_urls = sorted(set(urls))
        # SystemRandom, because training scripts seed the global generator identically.
        order = random.SystemRandom().sample(sorted_urls, len(sorted_urls))
        if self._member_index is not None:
            first_url = sorted_urls[self._member_index % len(sorted_urls)]
            order.sort(key=lambda url: url != first_url)
        self.urls = order

    def get_preferred_url(self) -> str:
        """Return the first server that is neither failed nor slow, and probe those before it."""
        with self._lock:
            for url in self.urls:
                skipped_at = self._failed_at if url in self._failed_at else self._slow_at
                if url not in skipped_at:
                    return url
                if time.monotonic() - skipped_at[url] > _RECOVERY_PROBE_SECONDS:
                    skipped_at[url] = time.monotonic()
                    self.start_probe(url)
            return min(self.urls, key=lambda url: url in self._failed_at)

    def record_headers(self, url: str, headers: Message) -> None:
        """Skip the server at `url` from now on if its response says that it is slow."""
        if SLOW_HEADER in headers:
            with self._lock:
                self._slow_at[url] = time.monotonic()

    def mark_failed(self, url: str) -> None:
        with self._lock:
            self._failed_at[url] = time.monotonic()
            self.discard_connections(url)

    def discard_connections(self, url: str) -> None:
        """Make the next request or probe open a connection, since the open ones may be dropped."""
        with self._lock:
            self._probes.pop(url, None)
            for _, connection in self._idle.pop((os.getpid(), url), []):
                connection.close()

    def start_probe(self, url: str) -> Probe:
        """Start a probe, or return a recent one that is still running."""
        with self._lock:
            probe = self._probes.get(url)
            if (
                probe is None
                or probe.duration is not None
                or time.monotonic() - probe.started_at > _PROBE_SHARING_SECONDS
            ):
                probe = self._probes[url] = Probe(url)
                threading.Thread(target=self._run_probe, args=(probe,), daemon=True).start()
            return probe

    def _run_probe(self, probe: Probe) -> None:
        def check_stall(active_at: float) -> None:
            if self._is_closed or time.monotonic() - active_at > PROBE_TIMEOUT_SECONDS:
                raise RetryableError(f"no response to GET {self.probe_path}")

        try:
            with self.open_connection(probe.url, PROBE_TIMEOUT_SECONDS) as connection:
                connection.send_request("GET", self.probe_path, self.probe_headers, (), check_stall)
                response, body = connection.response, connection.read_body()
            if response.status >= 500:
                raise parse_problem(response.status, body, "")
            probe.reachable_urls = response.headers.get("Layerfair-Reachable-Servers", "").split()
            probe.is_disk_failing = response.headers.get(DISK_FAILING_HEADER) == "true"
            with self._lock:
                self._failed_at.pop(probe.url, None)
                self._slow_at.pop(probe.url, None)
                self.record_headers(probe.url, response.headers)
        except RetryableError as error:
            probe.error = error
        except ConfigurationError as error:
            probe.error = PersistentFailureError(error)
        probe.duration = time.monotonic() - probe.started_at

    @contextmanager
    def open_connection(
        self, url: str, connect_timeout: float, total_timeout: float = math.inf
    ) -> Iterator[Connection]:
        """Yield an idle or new connection, and keep it afterwards if it is reusable.

        `connect_timeout` limits each socket operation, and `total_timeout` also the name lookup.
        """
        connection = self._pop_idle(url) or self._connect(url, connect_timeout, total_timeout)
        if connection.serial in self.revoked_serials:
            connection.close()
            raise RetryableError("the server's certificate belongs to a replaced machine")
        try:
            yield connection
        finally:
            with self._lock:
                if connection.is_reusable() and not self._is_closed:
                    self._idle[os.getpid(), url].append((time.monotonic(), connection))
                else:
                    connection.close()

    def _connect(self, url: str, connect_timeout: float, total_timeout: float) -> Connection:
        future: Future[Connection] = Future()

        def connect() -> None:
            started_at = time.monotonic()
            try:
                connection = Connection(url, self.context, connect_timeout)
            except Exception as error:
                future.set_exception(error)
            else:
                self.connect_seconds[url] = time.monotonic() - started_at
                future.set_result(connection)

        if total_timeout > threading.TIMEOUT_MAX:
            connect()
        else:
            # A name lookup cannot be interrupted, and an executor's thread would delay the exit.
            threading.Thread(target=connect, daemon=True).start()
            if not wait([future], total_timeout).done:
                future.add_done_callback(_close_abandoned_connection)
                raise RetryableError("the name lookup or the connection timed out")
        return future.result()

    def _pop_idle(self, url: str) -> Connection | None:
        with self._lock:
            idle = self._idle[os.getpid(), url]
            while idle:
                released_at, connection = idle.pop()
                if time.monotonic() - released_at < _MAX_IDLE_SECONDS and connection.is_reusable():
                    return connection
                connection.close()
        return None

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            while self._idle:
                for _, connection in self._idle.popitem()[1]:
                    connection.close()
