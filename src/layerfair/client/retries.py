"""What happens between a failed attempt of a call and the next one."""

import random
from collections.abc import Sequence
from functools import partial

from layerfair.client.call import Call, DeadlineExceededError
from layerfair.client.errors import PersistentFailureError, RateLimitedError, RetryableError
from layerfair.client.failover import select_ready_server
from layerfair.client.pool import Probe, ServerPool

_MAX_BACKOFF_SECONDS = 5.0
_SLEEP_SLICE_SECONDS = 1.0
# With a `retry_timeout` of 0, a call does not wait for a recovery, but still fails over.
_FAILOVER_TIMEOUT_SECONDS = 5.0


def prepare_retry(
    call: Call, pool: ServerPool, error: RetryableError, kit_urls: Sequence[str]
) -> None:
    """Wait until a server is ready, and make it the call's server."""
    is_first_failure = call.url not in call.errors
    call.record_failure(error)
    if not isinstance(error, RateLimitedError) or call.has_failed_repeatedly(call.url):
        pool.mark_failed(call.url)
        call.url = _wait_for_ready_server(call, pool, kit_urls, is_first_failure)
    while delay := call.get_retry_delay():
        call.warn_if_stalled()
        _sleep(call, min(delay, _SLEEP_SLICE_SECONDS))


def _sleep(call: Call, seconds: float) -> None:
    timeout = call.retry_timeout or _FAILOVER_TIMEOUT_SECONDS
    if (remaining_seconds := timeout - call.get_failing_seconds()) <= 0:
        raise DeadlineExceededError
    call.sleep(min(seconds, remaining_seconds))


def _wait_for_ready_server(
    call: Call, pool: ServerPool, kit_urls: Sequence[str], is_first_failure: bool
) -> str:
    """Probe the known servers, and if none is ready also `kit_urls`.

    Raises the error with which most servers refuse the call, once the others are down. The refusal
    of a minority does not end a call during an outage of the others.
    """
    probes: list[Probe] = []
    probe_errors: dict[str, RetryableError] = {}
    has_probed = False
    while True:
        # The delay is proportional to the outage so far, so a short outage is not prolonged.
        backoff = min(0.05 + call.get_failing_seconds() / 10, _MAX_BACKOFF_SECONDS)
        jitter = random.SystemRandom().uniform(1, 1.5)
        _sleep(call, 0 if is_first_failure and not has_probed else backoff * jitter)
        call.warn_if_stalled()
        known_urls = pool.urls
        all_urls = list(dict.fromkeys([*known_urls, *kit_urls]))
        urls = call.rank_urls(all_urls if has_probed else known_urls)
        if 2 * len(call.refusals.keys() & known_urls) > len(known_urls):
            urls = [url for url in urls if url not in call.refusals]
        if not call.retry_timeout:
            urls = [url for url in urls if not call.has_failed_repeatedly(url)]
        # On a slow link, a probe may outlast the selection that started it.
        probe_errors |= {probe.url: probe.error for probe in probes if probe.error}
        earlier = [probe for probe in probes if probe.error is None]
        probes = [
            probe
            for url in urls
            for probe in (*(p for p in earlier if p.url == url), pool.start_probe(url))
        ]
        ready_url = select_ready_server(pool, probes, partial(_sleep, call), call.sending_seconds)
        probe_errors |= {probe.url: probe.error for probe in probes if probe.error}
        call.errors |= probe_errors | call.refusals
        if ready_url:
            return ready_url
        is_every_url_tried = has_probed or len(all_urls) == len(known_urls)
        if is_every_url_tried and probe_errors.keys() >= set(urls):
            errors = [call.errors.get(url) for url in known_urls]
            refusals = [e.error for e in errors if isinstance(e, PersistentFailureError)]
            if 2 * len(refusals) > len(known_urls):
                raise refusals[0]
            if not call.retry_timeout:
                raise DeadlineExceededError
        has_probed = True
