"""One operation's deadline, retry state and requests."""

import logging
import math
import random
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager

from layerfair.client.connection import Buffer, Connection, StallCallback
from layerfair.client.errors import (
    PersistentFailureError,
    RateLimitedError,
    RetryableError,
    ServerFailedError,
    create_proxy_failure,
    infer_problem_body,
    parse_problem,
)
from layerfair.client.failover import (
    LONG_POLL_PROBE_INTERVAL_SECONDS,
    PROBE_INTERVAL_SECONDS,
    StallMonitor,
)
from layerfair.client.pool import ServerPool
from layerfair.protocol.evaluation import SAVED_HEADER
from layerfair.protocol.long_polls import INTERIM_HEADER, INTERIM_VALUE
from layerfair.protocol.models import DEFAULT_MODEL, add_model_prefix
from layerfair.protocol.moves import SERVERS_HEADER

logger = logging.getLogger("layerfair.client")

# Short, because a probe with a longer timeout follows and measures how long connections take.
_CONNECT_TIMEOUT_SECONDS = 1.5
_CONNECT_TIMEOUT_RATIO = 3
# After heavy packet loss, TCP can leave one connection idle for far longer than this. A server
# reads a little of every queued upload every 2 s.
_DOWNLOAD_STALL_SECONDS = 4.0
_UPLOAD_STALL_SECONDS = 10.0
_FAILURES_PER_SERVER = 3
_LONG_TRANSFER_SECONDS = 30.0
_MAX_RETRY_AFTER_SECONDS = 60.0
# A longer Retry-After is spent on another server.
_SHORT_RETRY_AFTER_SECONDS = 5.0
_MIN_LOCK_TIMEOUT_SECONDS = 5.0
_FIRST_WARNING_SECONDS = 10.0  # Longer than a failover.
_WARNING_INTERVAL_SECONDS = 60.0


class Call:
    """The deadline and retry state of one operation. `url` is the current attempt's server."""

    def __init__(
        self,
        pool: ServerPool,
        credential: str,
        timeout: float | None,
        retry_timeout: float,
        model_name: str = DEFAULT_MODEL,
    ) -> None:
        if timeout is not None and not timeout >= 0:
            raise ValueError(f"timeout must be None or at least 0, received {timeout!r}")
        self._pool = pool
        self._model_name = model_name
        self.credential = credential
        self.retry_timeout = retry_timeout
        self._started_at = time.monotonic()
        self._deadline = math.inf if timeout is None else self._started_at + timeout
        self.url = pool.get_preferred_url()
        self._failing_since: float | None = None
        self.errors: dict[str, RetryableError] = {}
        self.refusals: dict[str, PersistentFailureError] = {}
        """The servers whose latest attempt failed persistently. Probes do not change this."""
        self.has_unanswered_write = False
        self._retry_times: dict[str, float] = {}
        self._failure_counts: Counter[str] = Counter()
        self._offsets: Counter[str] = Counter()
        self.sending_seconds: dict[str, float] = defaultdict(float)
        """By URL: how long an upload's bytes took, which another server would need again."""
        self._stall_factor = 1
        self._warned_at = -math.inf

    def create_parallel_call(self, url: str, timeout: float) -> "Call":
        """Return a call for another thread's request to `url`."""
        call = Call(self._pool, self.credential, timeout, 0, self._model_name)
        call.url = url
        return call

    def resume_upload(self, url: str, offset: int, sending_seconds: float) -> bool:
        """Adopt an earlier call's progress. Return False if `url` is no longer a known server."""
        if url not in self._pool.urls:
            return False
        self.url, self._offsets[url], self.sending_seconds[url] = url, offset, sending_seconds
        return True

    def get_offset(self) -> int:
        return self._offsets[self.url]

    def get_remaining_seconds(self) -> float:
        """Return a positive duration, or raise DeadlineExceededError."""
        remaining_seconds = self._deadline - time.monotonic()
        if remaining_seconds <= 0:
            raise DeadlineExceededError
        return remaining_seconds

    def check_deadline(self) -> None:
        if time.monotonic() >= self._deadline:
            raise DeadlineExceededError

    def sleep(self, seconds: float) -> None:
        time.sleep(min(seconds, self.get_remaining_seconds()))

    def get_lock_timeout(self) -> float:
        timeout = max(self.retry_timeout, _MIN_LOCK_TIMEOUT_SECONDS)
        return max(0, min(timeout, self._deadline - time.monotonic()))

    def get_retry_delay(self) -> float:
        """Return what remains of the Retry-After of the call's server."""
        return max(0, self._retry_times.get(self.url, 0) - time.monotonic())

    def has_failed_repeatedly(self, url: str) -> bool:
        return self._failure_counts[url] >= _FAILURES_PER_SERVER

    def reset_stall_timeout(self) -> None:
        self._stall_factor = 1

    def record_offset(self, offset: int) -> None:
        """Record a transfer's byte offset. Bytes that are transferred again are not progress."""
        if offset > self._offsets[self.url]:
            self._offsets[self.url] = offset
            self.record_progress()

    def record_progress(self) -> None:
        self._failure_counts[self.url] = 0
        self._failing_since = None
        self.errors.clear()
        self.refusals.clear()
        self.reset_stall_timeout()

    def get_failing_seconds(self) -> float:
        """Return the time since the first failure that no progress has followed."""
        return 0.0 if self._failing_since is None else time.monotonic() - self._failing_since

    def record_failure(self, error: RetryableError) -> None:
        logger.debug("request to %s failed: %s", self.url, error)
        self.errors[self.url] = error
        self._failing_since = self._failing_since or time.monotonic()
        self.refusals.pop(self.url, None)
        if isinstance(error, PersistentFailureError):
            self.refusals[self.url] = error
        # A long upload stays on a server that has its bytes through a brief 503, such as during
        # an election, because another server would need all of them again.
        is_long_transfer = self._offsets[self.url] > 0 and (
            max(time.monotonic() - self._started_at, self.sending_seconds[self.url])
            > _LONG_TRANSFER_SECONDS
        )
        should_switch = isinstance(error, ServerFailedError) and not is_long_transfer
        if isinstance(error, RateLimitedError):
            delay = min(max(1, error.retry_after), _MAX_RETRY_AFTER_SECONDS)
            jitter = random.SystemRandom().uniform(1, 1.5)
            self._retry_times[self.url] = time.monotonic() + delay * jitter
            should_switch = delay > min(_SHORT_RETRY_AFTER_SECONDS, self.retry_timeout)
        self._failure_counts[self.url] += _FAILURES_PER_SERVER if should_switch else 1

    def describe_errors(self) -> str:
        return "".join(f"; {url}: {error}" for url, error in sorted(self.errors.items()))

    def warn_if_stalled(self) -> None:
        now, seconds = time.monotonic(), self.get_failing_seconds()
        if seconds > _FIRST_WARNING_SECONDS and now - self._warned_at > _WARNING_INTERVAL_SECONDS:
            self._warned_at = now
            logger.warning(
                "no layerfair server has completed the request in %.0f s; still retrying%s",
                seconds,
                self.describe_errors(),
            )

    def rank_urls(self, urls: Iterable[str]) -> list[str]:
        """Prefer servers that have failed least, then the one with the longest partial upload."""
        return sorted(
            urls,
            key=lambda url: (
                self._failure_counts[url] // _FAILURES_PER_SERVER,
                -self._offsets[url],
            ),
        )

    def _get_connect_timeout(self) -> float:
        """Allow for this server's latest connection, and for more after each failure."""
        measured = _CONNECT_TIMEOUT_RATIO * self._pool.connect_seconds.get(self.url, 0)
        return max(_CONNECT_TIMEOUT_SECONDS, measured) * (1 + self._failure_counts[self.url])

    @contextmanager
    def _record_unanswered_write(self, method: str) -> Iterator[None]:
        try:
            yield
        except (RetryableError, DeadlineExceededError) as error:
            self.has_unanswered_write |= method != "GET" and not isinstance(error, RateLimitedError)
            raise

    @contextmanager
    def open_response(
        self,
        method: str,
        target: str,
        headers: Mapping[str, str] | None = None,
        body: Iterable[Buffer] = (),
        stall_timeout: float = 10.0,
        is_long_poll: bool = False,
        on_response_stall: StallCallback | None = None,
    ) -> Iterator[Connection]:
        """Send one request to `url`, and yield the connection if the response is successful.

        `stall_timeout` detects a connection that was silently dropped although the server is
        ready. It applies while the response is awaited; a body that stops moving is resumed on a
        new connection sooner. Each expiry without progress doubles them, for a slow server.
        `on_response_stall` is called while the response is awaited, after all of `body`.
        """
        interval = LONG_POLL_PROBE_INTERVAL_SECONDS if is_long_poll else PROBE_INTERVAL_SECONDS
        monitor = StallMonitor(self._pool, self.url, interval)
        phase_timeout = min(stall_timeout, _UPLOAD_STALL_SECONDS)
        phase_callback: StallCallback | None = None

        def iterate_body() -> Iterator[Buffer]:
            nonlocal phase_timeout, phase_callback
            yield from body
            phase_timeout, phase_callback = stall_timeout, on_response_stall

        def check_stall(active_at: float) -> None:
            self.check_deadline()
            monitor.check(active_at)
            if phase_callback:
                phase_callback(active_at)
            if time.monotonic() - active_at > phase_timeout * self._stall_factor:
                self._stall_factor *= 2
                raise RetryableError(f"no response for {time.monotonic() - active_at:.0f} s")

        headers = {"Authorization": f"Bearer {self.credential}", **(headers or {})}
        if is_long_poll:
            headers[INTERIM_HEADER] = INTERIM_VALUE
        timeouts = self._get_connect_timeout(), self.get_remaining_seconds()
        with (
            self._pool.open_connection(self.url, *timeouts) as connection,
            self._record_unanswered_write(method),
        ):
            target = add_model_prefix(target, self._model_name)
            connection.send_request(method, target, headers, iterate_body(), check_stall)
            monitor.probe_interval = PROBE_INTERVAL_SECONDS
            phase_timeout, phase_callback = _DOWNLOAD_STALL_SECONDS, None
            response = connection.response
            self._pool.record_headers(self.url, response.headers)
            if (urls := response.headers.get(SERVERS_HEADER)) and self._pool.on_announced_urls:
                self._pool.on_announced_urls(urls.split())
            if response.status >= 300:
                retry_after = response.headers.get("Retry-After", "")
                content, content_type = connection.read_body(), response.headers.get_content_type()
                if method == "HEAD" and content_type == "application/problem+json":
                    content = infer_problem_body(response.status)
                raise parse_problem(response.status, content, retry_after)
            yield connection

    def put_evaluation(self, target: str, content: bytes) -> None:
        """Send a JSON body, and raise unless a server, not a proxy, confirms that it is saved."""
        headers = {"Content-Type": "application/json", "Content-Length": str(len(content))}
        with self.open_response("PUT", target, headers, [content]) as connection:
            connection.read_no_content()
            if SAVED_HEADER in connection.response.headers:
                return
        self.has_unanswered_write = True
        with self.open_response("GET", "/v1/status") as connection:
            # Servers before 0.4.0 send neither the header nor this field.
            if "deployment_id" in connection.read_json("servers"):
                raise create_proxy_failure(204, b"")


class DeadlineExceededError(Exception):
    """Internal. TimeoutError is an OSError, and would be handled as a network failure."""
