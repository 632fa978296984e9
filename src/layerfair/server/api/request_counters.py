"""Count requests across a server's HTTP workers, in memory that the control process shares.

Each worker is the only writer of one row, which its replacement continues. A mapped file, as in
prometheus_client's multiprocess mode, raises SIGBUS on a full disk.
"""

import ctypes
import time
from bisect import bisect_left
from multiprocessing.sharedctypes import RawArray

import numpy as np
from aiohttp import web
from aiohttp.typedefs import Handler
from numpy.typing import NDArray

from layerfair.protocol.models import remove_model_prefix
from layerfair.protocol.problems import STATUS_BY_CODE
from layerfair.server.api.problems import find_problem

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


def allocate_counters(worker_count: int) -> "ctypes.Array[ctypes.c_byte]":
    return RawArray(ctypes.c_byte, worker_count * _COUNTERS.itemsize)


class RequestCounters:
    def __init__(self, memory: "ctypes.Array[ctypes.c_byte]", worker_index: int) -> None:
        self._workers = np.frombuffer(memoryview(memory), _COUNTERS)
        self._own = self._workers[worker_index : worker_index + 1]

    def record_request(self, code: str) -> None:
        self._own["requests"][0, CODES.index(code)] += 1

    def record_acknowledgement(self, seconds: float, byte_count: int) -> None:
        self._own["latency_buckets"][0, bisect_left(LATENCY_BOUNDS, seconds)] += 1
        self._own["latency_sum"] += seconds
        self._own["update_bytes"] += byte_count

    def sum_workers(self) -> dict[str, NDArray[np.float64]]:
        return {name: self._workers[name].sum(axis=0) for name in _COUNTERS.names or ()}


COUNTERS = web.AppKey("request_counters", RequestCounters)


@web.middleware
async def count_requests(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Count each response by its code. This middleware must precede `report_problems`."""
    counters, body_end_times = request.app[COUNTERS], []
    path = remove_model_prefix(request.path)
    is_update = request.method == "PUT" and path.startswith("/v1/updates/")
    if is_update:
        request.content.on_eof(lambda: body_end_times.append(time.monotonic()))
    response = await handler(request)
    if problem := find_problem(response):
        counters.record_request(problem.code)
    else:
        counters.record_request("ok")
        if body_end_times:
            seconds = time.monotonic() - body_end_times[0]
            counters.record_acknowledgement(seconds, request.content_length or 0)
    return response
