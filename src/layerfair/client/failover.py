"""Decide when to abandon a stalled request, and which server to use next.

Silence alone does not distinguish a paused server from a busy one or from a saturated uplink. A
server is therefore abandoned only when it fails a readiness probe, another server passes one, and
that server does not report it as reachable, or when its disk is failing and another's is not.
See journal/client-failover.md.
"""

import time
from collections.abc import Callable, Mapping, Sequence

from layerfair.client.errors import RetryableError, ServerFailedError
from layerfair.client.pool import PROBE_TIMEOUT_SECONDS, Probe, ServerPool

PROBE_INTERVAL_SECONDS = 0.8
# Hundreds of members wait for most of a round, and their probes would occupy a small server.
LONG_POLL_PROBE_INTERVAL_SECONDS = 5.0
_COMPARISON_DELAY_SECONDS = 1.0
_SILENT_PROBE_SECONDS = 0.8
_MIN_FAILED_PROBE_SECONDS = 1.8
# On a congested link every probe is slow, so the limit scales with the other servers' latency.
_LATENCY_RATIO = 4
_FAILING_DISK_STALL_SECONDS = 3.0
_SELECTION_GRACE_SECONDS = 0.2
# The share of an upload's sending time for which the server with its prefix is awaited.
_PREFIX_GRACE_RATIO = 0.5
_SELECTION_TIMEOUT_SECONDS = 2.0
_SELECTION_POLL_SECONDS = 0.01


class StallMonitor:
    """Probes the server of one request while that request transfers no bytes."""

    def __init__(self, pool: ServerPool, url: str, probe_interval: float) -> None:
        self.probe_interval = probe_interval
        self._pool = pool
        self._url = url
        self._ready_at = 0.0
        self._probe: Probe | None = None
        self._second_probe: Probe | None = None
        self._probe_error: RetryableError | None = None
        self._other_probes: list[Probe] = []
        self._disk_probes: dict[str, Probe] = {}

    def check(self, active_at: float) -> None:
        """Raise RetryableError if the request should be abandoned."""
        now = time.monotonic()
        if self._second_probe and self._second_probe.is_ready:
            self._probe = self._second_probe
        if self._probe and self._probe.is_ready:
            self._ready_at = self._probe.started_at + (self._probe.duration or 0)
            is_long_poll = self.probe_interval == LONG_POLL_PROBE_INTERVAL_SECONDS
            is_stalled = not is_long_poll and now - active_at > _FAILING_DISK_STALL_SECONDS
            if is_stalled and self._probe.is_disk_failing:
                self._compare_with_other_disks()
        alive_at = max(active_at, self._ready_at)
        if now - alive_at < self.probe_interval:
            self._probe, self._probe_error, self._other_probes = None, None, []
            self._second_probe = None
            return
        if self._probe is None or self._probe.error or self._probe.is_ready:
            self._probe_error = self._probe.error if self._probe else self._probe_error
            self._probe, self._second_probe = self._pool.start_probe(self._url), None
        failing_seconds = now - alive_at - self.probe_interval
        if failing_seconds > PROBE_TIMEOUT_SECONDS:
            raise RetryableError(f"no response for {now - active_at:.0f} s")
        if failing_seconds > _COMPARISON_DELAY_SECONDS:
            if self._second_probe is None and now - self._probe.started_at > _SILENT_PROBE_SECONDS:
                # Whatever dropped the request's connection may have dropped the probe's too.
                self._pool.discard_connections(self._url)
                self._second_probe = self._pool.start_probe(self._url)
            self._compare_with_other_servers(failing_seconds)

    def _compare_with_other_disks(self) -> None:
        for url in set(self._pool.urls) - {self._url}:
            probe = self._disk_probes.get(url)
            if probe and probe.is_ready and not probe.is_disk_failing:
                raise ServerFailedError("the request stalled, and the server's disk is failing")
            if probe is None or probe.duration is not None:
                self._disk_probes[url] = self._pool.start_probe(url)

    def _compare_with_other_servers(self, failing_seconds: float) -> None:
        ready_probes = [probe for probe in self._other_probes if probe.is_ready]
        if not ready_probes:
            # Probe again unless every other server already has a probe outstanding.
            other_urls = [url for url in self._pool.urls if url != self._url]
            if sum(probe.error is None for probe in self._other_probes) < len(other_urls):
                self._other_probes = [self._pool.start_probe(url) for url in other_urls]
            return
        fastest = min(ready_probes, key=lambda probe: probe.duration or 0)
        if self._url in fastest.reachable_urls and self._probe_error is None:
            # The server is busy, or its peers have not yet noticed that it failed.
            self._other_probes = [self._pool.start_probe(fastest.url)]
        elif failing_seconds > max(
            _MIN_FAILED_PROBE_SECONDS, _LATENCY_RATIO * (fastest.duration or 0)
        ):
            cause = self._probe_error or "no response"
            raise ServerFailedError(f"the request stalled; GET /readyz: {cause}")


def _get_grace_seconds(url: str, ready_probes: Sequence[Probe], sending_seconds: float) -> float:
    """Return how long to await the probe of `url`, although other servers are ready."""
    fastest = min(ready_probes, key=lambda probe: probe.duration or 0)
    grace = _SELECTION_GRACE_SECONDS + 2 * (fastest.duration or 0)
    # A server lists itself, unless this member knows the servers by a proxy's URLs.
    is_down = fastest.url in fastest.reachable_urls and url not in fastest.reachable_urls
    return grace if is_down else max(grace, _PREFIX_GRACE_RATIO * sending_seconds)


def select_ready_server(
    pool: ServerPool,
    probes: Sequence[Probe],
    sleep: Callable[[float], None],
    sending_seconds: Mapping[str, float],
) -> str | None:
    """Return the first server in `probes` that is ready, without waiting for unresponsive ones.

    `sending_seconds` is, by URL, the time that an upload loses if it leaves that server.
    """
    started_at = time.monotonic()
    while True:
        elapsed = time.monotonic() - started_at
        ready = [probe for probe in probes if probe.is_ready]
        candidates = [probe for probe in probes if probe.error is None]
        if ready:
            url = candidates[0].url
            grace = _get_grace_seconds(url, ready, sending_seconds.get(url, 0))
            if ready[0].url == url or elapsed > grace:
                for probe in probes[: probes.index(ready[0])]:
                    if probe.url != ready[0].url:
                        pool.mark_failed(probe.url)
                return ready[0].url
        elif not candidates or elapsed > _SELECTION_TIMEOUT_SECONDS:
            return None
        sleep(_SELECTION_POLL_SECONDS)
