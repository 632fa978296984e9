"""Count requests across a server's HTTP workers, in files of fixed size and number.

Each worker locks one file and is its only writer. The lock ends with the process, and the worker
that replaces it continues the same counters, so that totals never decrease while the server runs.
prometheus_client's multiprocess mode adds a file per restart, and dies of SIGBUS on a full disk.
"""

import fcntl
import itertools
import json
import mmap
import os
import time
from bisect import bisect_left
from pathlib import Path

import numpy as np
from aiohttp import web
from aiohttp.typedefs import Handler
from numpy.typing import NDArray

from layerfair.protocol.problems import STATUS_BY_CODE

CODES = ("ok", *STATUS_BY_CODE)
LATENCY_BOUNDS = (0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.0, 5.0, 10.0, 30.0, 120.0, float("inf"))
_COUNTERS = np.dtype(
    [
        ("requests", np.float64, len(CODES)),
        ("latency_buckets", np.float64, len(LATENCY_BOUNDS)),
        ("latency_sum", np.float64, 1),
        ("update_bytes", np.float64, 1),
    ]
)
_FILE_PREFIX = "request-counters-"


def _lock_free_file(directory: Path) -> int:
    for index in itertools.count():
        descriptor = os.open(directory / f"{_FILE_PREFIX}{index}", os.O_RDWR | os.O_CREAT, 0o600)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            break
        except BlockingIOError:
            os.close(descriptor)
    return descriptor


class RequestCounters:
    """`directory` must be emptied whenever the server starts."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._own = np.zeros(1, _COUNTERS)
        try:
            descriptor = _lock_free_file(directory)
            # Writing allocates the blocks. A store to a hole on a full disk would raise SIGBUS.
            if os.fstat(descriptor).st_size < _COUNTERS.itemsize:
                os.write(descriptor, self._own.tobytes())
            self._own = np.frombuffer(mmap.mmap(descriptor, _COUNTERS.itemsize), _COUNTERS)
        except (OSError, ValueError):
            pass  # A server with a full disk must still start. This worker is then not counted.

    def record_request(self, code: str) -> None:
        self._own["requests"][0, CODES.index(code)] += 1

    def record_acknowledgement(self, seconds: float, byte_count: int) -> None:
        self._own["latency_buckets"][0, bisect_left(LATENCY_BOUNDS, seconds)] += 1
        self._own["latency_sum"] += seconds
        self._own["update_bytes"] += byte_count

    def sum_workers(self) -> dict[str, NDArray[np.float64]]:
        paths = self._directory.glob(f"{_FILE_PREFIX}*")
        workers = np.concatenate([self._own[:0], *(np.fromfile(path, _COUNTERS) for path in paths)])
        return {name: workers[name].sum(axis=0) for name in _COUNTERS.names or ()}


COUNTERS = web.AppKey("request_counters", RequestCounters)


@web.middleware
async def count_requests(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Count each response by its code. This middleware must precede `report_problems`."""
    counters, body_end_times = request.app[COUNTERS], []
    is_update = request.method == "PUT" and request.path.startswith("/v1/updates/")
    if is_update:
        request.content.on_eof(lambda: body_end_times.append(time.monotonic()))
    response = await handler(request)
    if isinstance(response, web.Response) and response.content_type == "application/problem+json":
        counters.record_request(json.loads(response.text or "")["code"])
    else:
        counters.record_request("ok")
        if body_end_times:
            seconds = time.monotonic() - body_end_times[0]
            counters.record_acknowledgement(seconds, request.content_length or 0)
    return response
