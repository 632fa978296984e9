"""Run a program for several members at once, which scales better than threads within operators.

Measurements: journal/stand-in-speed.md.
"""

import math
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from typing import TypeVar

import torch

from layerfair.client import Model
from layerfair.protocol.stand_in_tasks import MAX_CONCURRENT_MEMBER_BYTES
from layerfair.tensors.stand_in import MapFunction
from layerfair.torch.program import decode_program
from layerfair.torch.worker.forward import measure_member_bytes

T = TypeVar("T")
R = TypeVar("R")

# A member's memory divided by the program's operations. Shorter operations contend for the GIL.
_MIN_OPERATION_BYTES = 128 << 10


def _map_lazily(
    executor: ThreadPoolExecutor, max_count: int, function: Callable[[T], R], items: Iterable[T]
) -> Iterator[R]:
    futures: deque[Future[R]] = deque()
    for item in items:
        futures.append(executor.submit(function, item))
        if len(futures) > max_count:
            yield futures.popleft().result()
    while futures:
        yield futures.popleft().result()


@contextmanager
def open_thread_map(thread_count: int) -> Iterator[MapFunction]:
    """Yield a `map` that consumes its items at most `thread_count` ahead of its results."""
    with ThreadPoolExecutor(thread_count) as executor:
        yield partial(_map_lazily, executor, thread_count)


def _choose_max_member_count(model: Model) -> int:
    member_bytes = measure_member_bytes(model)
    operation_count = len(decode_program(model.program or "").operations)
    if not member_bytes or member_bytes < operation_count * _MIN_OPERATION_BYTES:
        return 1
    return MAX_CONCURRENT_MEMBER_BYTES // member_bytes


@contextmanager
def open_program_map(model: Model) -> Iterator[MapFunction]:
    """Divide PyTorch's threads among as many members as fit in `MAX_CONCURRENT_MEMBER_BYTES`."""
    total_count = torch.get_num_threads()
    if total_count == 1 or (max_member_count := _choose_max_member_count(model)) < 2:
        yield map
        return
    threads_per_member = math.ceil(total_count / max_member_count)
    torch.set_num_threads(threads_per_member)  # New threads adopt it.
    try:
        with open_thread_map(total_count // threads_per_member) as map_members:
            yield map_members
    finally:
        torch.set_num_threads(total_count)
