"""Tell a control process that computes from one that is stopped, blocked or starved.

Its event loop sends the heartbeats, and can be occupied for seconds by thousands of members. A peer
that misses a heartbeat therefore asks one of the server's HTTP workers, which observes the process.
"""

import asyncio
import multiprocessing
import time
from contextlib import suppress

import psutil
from aiohttp import web

from layerfair._support.watchdog import create_cpu_counter
from layerfair.rpc import PeerTable
from layerfair.rpc.timing import SLOW_REQUEST_SECONDS, STALE_SECONDS

BUSY_PATH = "/control-busy"
_SAMPLE_SECONDS = 0.1
_MIN_CPU_SHARE = 0.2


async def _is_parent_computing() -> bool:
    if (parent := multiprocessing.parent_process()) and parent.pid:
        with suppress(psutil.NoSuchProcess):
            count_nanoseconds = create_cpu_counter(parent.pid)
            started_at, start_count = time.monotonic(), count_nanoseconds()
            await asyncio.sleep(_SAMPLE_SECONDS)
            cpu_seconds = (count_nanoseconds() - start_count) / 1e9
            return cpu_seconds >= _MIN_CPU_SHARE * (time.monotonic() - started_at)
    return False


def create_busy_route(table: PeerTable, own_index: int) -> web.RouteDef:
    """For an HTTP worker. Status 200 means that a computation explains the missing heartbeats."""

    async def handle_request(request: web.Request) -> web.Response:
        # With a recent report, the network has lost the heartbeats.
        is_late = SLOW_REQUEST_SECONDS <= table.get_health_age(own_index) < STALE_SECONDS
        return web.Response(status=200 if is_late and await _is_parent_computing() else 503)

    return web.post(BUSY_PATH, handle_request)
