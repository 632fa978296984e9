"""A thread pool for NumPy work that releases the GIL."""

from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import cache
from typing import Any

from threadpoolctl import ThreadpoolController

MapFunction = Callable[..., Iterator[Any]]


@cache
def _get_thread_controller() -> Any:
    return ThreadpoolController()


@contextmanager
def open_thread_pool(thread_count: int) -> Iterator[MapFunction]:
    """Yield an ordered `map`. BLAS is limited to one thread, so results do not depend on cores."""
    with _get_thread_controller().limit(limits=1, user_api="blas"):
        if thread_count == 1:
            yield map
        else:
            with ThreadPoolExecutor(thread_count) as executor:
                yield executor.map
