"""Combines concurrent requests of one process into batches."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import Generic, TypeVar

from layerfair.errors import UnavailableError

Request = TypeVar("Request")
Response = TypeVar("Response")


async def resolve_futures(
    run_batch: Callable[[Sequence[Request]], Awaitable[Sequence[Response]]],
    batch: Sequence[tuple[Request, asyncio.Future[Response]]],
) -> None:
    """Run the requests, and give each future its response or the batch's error."""
    try:
        responses = await run_batch([request for request, _ in batch])
    except Exception as error:
        for _, future in batch:
            if not future.done():
                future.set_exception(error)
    else:
        for (_, future), response in zip(batch, responses, strict=True):
            if not future.done():
                future.set_result(response)


class Batcher(Generic[Request, Response]):
    """Runs one batch at a time; requests that arrive meanwhile form the next one.

    A batch starts only after all of its requests were submitted, which preserves linearizability.
    """

    def __init__(
        self,
        run_batch: Callable[[Sequence[Request]], Awaitable[Sequence[Response]]],
        max_batch_size: int,
    ) -> None:
        self._run_batch = run_batch
        self._max_batch_size = max_batch_size
        self._queue: deque[tuple[Request, asyncio.Future[Response]]] = deque()
        self._batch: list[tuple[Request, asyncio.Future[Response]]] = []
        self._task: asyncio.Task[None] | None = None

    async def submit(self, request: Request) -> Response:
        future: asyncio.Future[Response] = asyncio.get_running_loop().create_future()
        self._queue.append((request, future))
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._drain_queue())
        return await future

    async def close(self) -> None:
        """Refuse the queued requests, and wait for the running batch."""
        self._refuse_requests(self._queue)
        self._queue.clear()
        if self._task is not None:
            await self._task

    def cancel(self) -> None:
        """Refuse the queued requests and those of the running batch."""
        self._refuse_requests([*self._queue, *self._batch])
        self._queue.clear()
        if self._task is not None:
            self._task.cancel()
            self._task = None

    def _refuse_requests(
        self, requests: Iterable[tuple[Request, asyncio.Future[Response]]]
    ) -> None:
        for _, future in requests:
            if not future.done():
                future.set_exception(UnavailableError("the metadata store is closed"))

    async def _drain_queue(self) -> None:
        while self._queue:
            batch_size = min(len(self._queue), self._max_batch_size)
            queued = [self._queue.popleft() for _ in range(batch_size)]
            self._batch = [(request, future) for request, future in queued if not future.done()]
            if self._batch:
                await resolve_futures(self._run_batch, self._batch)
            self._batch = []
