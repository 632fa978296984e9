"""Find the background tasks that keep failing, for a server's health."""

import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

NextWork = Awaitable[object] | None
"""A step's result: what to await before the next step. The step has succeeded by then."""
Step = Callable[[], Awaitable[NextWork]]
_MIN_FAILURE_SECONDS = 10.0
_MIN_STALL_SECONDS = 30.0


@dataclass
class TaskFailures:
    children: dict[str, "TaskFailures"] = field(default_factory=dict)
    """Those of the named models."""
    _first_failure_times: dict[str, float] = field(default_factory=dict)
    _descriptions: dict[str, str] = field(default_factory=dict)
    _disk_calls: list[tuple[str, float]] = field(default_factory=list)
    """The task name and the start time of each call in progress."""

    def track_task(self, name: str, step: Step) -> Step:
        """Return `step`, with its consecutive failures recorded under `name`."""

        async def run_step() -> None:
            try:
                next_work = await step()
            except Exception as error:
                now = time.monotonic()
                if now - self._first_failure_times.setdefault(name, now) >= _MIN_FAILURE_SECONDS:
                    self._descriptions[name] = f"{name} keeps failing ({type(error).__name__})"
                raise
            self._first_failure_times.pop(name, None)
            self._descriptions.pop(name, None)
            if next_work:
                await next_work

        run_step.__qualname__ = name  # For the log of `repeat_forever`.
        return run_step

    @contextmanager
    def track_disk_call(self, name: str) -> Iterator[None]:
        """Report the task `name` while a call that normally returns at once is blocked."""
        self._disk_calls.append(call := (name, time.monotonic()))
        try:
            yield
        finally:
            self._disk_calls.remove(call)

    def list_descriptions(self) -> list[str]:
        """Members read these, so the errors' messages are only logged."""
        min_start_time = time.monotonic() - _MIN_STALL_SECONDS
        nested = (
            f"{description} for model {name}"
            for name, child in self.children.items()
            for description in child.list_descriptions()
        )
        return [*self._descriptions.values(), *nested] + [
            f"{name} has waited more than {_MIN_STALL_SECONDS:.0f} s for the disk"
            for name in sorted({name for name, start in self._disk_calls if start < min_start_time})
        ]

    def clear_failures(self) -> None:
        self._first_failure_times.clear()
        self._descriptions.clear()
        for child in self.children.values():
            child.clear_failures()
