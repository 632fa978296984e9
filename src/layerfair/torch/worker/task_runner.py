"""Complete a task in time for its result to count, on the coordinator or on another machine.

Measurements: journal/bugs/worker-discards-finished-work.md.
"""

import logging
import time
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Protocol

from layerfair._support.text import format_count
from layerfair.client import Model
from layerfair.protocol.stand_in_tasks import StandInResult, StandInTask
from layerfair.torch.worker.solver import TaskSolver

logger = logging.getLogger("layerfair.worker")

POLL_SECONDS = 1.0


class TaskStore(Protocol):
    """The servers, as one task uses them."""

    def read_files(
        self, member_ids: Iterable[str]
    ) -> tuple[Mapping[str, bytes], Mapping[str, bytes]]:
        """Return the members' reference files and target files."""

    def fetch_model(self) -> Model | None:
        """Return the task's version, or None if it is no longer available."""

    def fetch_release(self, model: Model) -> Model | None:
        """Return `model` with the weights of the task's release, or None likewise."""

    def read_latest_version(self) -> int: ...

    def store_targets(self, member_id: str, content: bytes) -> bool:
        """Return False if the servers refuse them as outdated. Must be thread-safe."""

    def store_result(self, result: StandInResult, content: bytes) -> None: ...


@dataclass
class TaskRunner:
    """Each version that is published during a task costs its result weight, and a fourth voids it.

    So a task leaves out members once it is late, and the next task begins with them.
    """

    solver: TaskSolver = field(default_factory=TaskSolver)
    _represented_count: int = 0

    def complete_task(self, task: StandInTask, store: TaskStore) -> None:
        solver, version = self.solver, task.request.version
        for member_ids in solver.list_outdated_batches(task):
            solver.add_files(task, *store.read_files(member_ids))
        if (model := store.fetch_model()) is None:
            return
        needs_targets = solver.select_members(task)
        age, polled_at = 0, time.monotonic()

        def poll_age() -> int:
            nonlocal age, polled_at
            if time.monotonic() - polled_at >= POLL_SECONDS:
                age, polled_at = store.read_latest_version() - version, time.monotonic()
            return age

        # A result replaces the last one, so a task that began late in a round must not be tiny.
        min_count = self._represented_count // 2
        if needs_targets:
            if (release := store.fetch_release(model)) is None:
                return
            stored_count = solver.add_targets(release, store.store_targets, lambda: poll_age() > 0)
            min_count = max(min_count, stored_count)
            del release  # The update needs its memory.
        result, content = solver.solve_task(
            task, model, lambda count: poll_age() >= (2 if count < min_count else 1)
        )
        self._represented_count = len(result.summary.member_ids)
        logger.info(
            "version %d: the stand-in represents %s%s",
            version,
            format_count(self._represented_count, "member"),
            f", and is at least {format_count(age, 'version')} late" if age else "",
        )
        store.store_result(result, content)
