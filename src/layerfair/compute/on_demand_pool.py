"""The compute workers of a named model, which run only while that model trains.

With separate processes, the kernel shares the cores between the models, no task queues behind
another model's, and a worker that crashes or hangs affects one model.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from dataclasses import replace
from typing import Concatenate, NoReturn

from layerfair._support.channel import Channel
from layerfair._support.concurrency import get_first_result
from layerfair.compute.kernel_loading import needs_kernels
from layerfair.compute.worker import P, T, Worker, WorkerPool

# Three rounds of the default length, so that a model that trains never waits for a start.
_IDLE_SECONDS = 1800.0


class OnDemandPool(WorkerPool):
    _pending_count = 0
    _used_at = 0.0
    _is_needed: asyncio.Event | None = None

    async def run(
        self,
        task: Callable[Concatenate[Worker, P], Awaitable[T]],
        *args: P.args,
        **kwargs: P.kwargs,
    ) -> T:
        self._pending_count += 1
        if self._is_needed:
            self._is_needed.set()
        try:
            return await super().run(task, *args, **kwargs)
        finally:
            self._pending_count -= 1
            self._used_at = time.monotonic()

    async def supervise_workers(self) -> NoReturn:
        """The caller runs this instead of `workers`."""
        if needs_kernels(self._schema):
            await self._compile_kernels()
        while True:
            if not self._pending_count:
                self._is_needed = asyncio.Event()
                await self._is_needed.wait()
            self._used_at = time.monotonic()
            await get_first_result([self._wait_until_idle(), *(w.run() for w in self.workers)])

    async def _compile_kernels(self) -> None:
        """Start and stop one worker, which fills the disk cache.

        Otherwise all workers would compile the kernels at the same time, in the first round.
        """
        has_finished = asyncio.Event()

        async def wait_for_start(channel: Channel) -> None:
            await channel.receive()
            has_finished.set()

        worker = replace(self.workers[0], use=wait_for_start, on_failure=has_finished.set)
        await get_first_result([worker.run(), has_finished.wait()])

    async def _wait_until_idle(self) -> None:
        while self._pending_count or time.monotonic() < self._used_at + _IDLE_SECONDS:
            await asyncio.sleep(_IDLE_SECONDS / 10)
