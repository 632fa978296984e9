"""Turn a task into a result and an update file, with no I/O."""

import logging
from collections.abc import Callable, Iterator, Mapping
from contextlib import AbstractContextManager, contextmanager, nullcontext
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray
from torch import nn

from layerfair.client import Model
from layerfair.client.delta_file import create_delta_file
from layerfair.errors import InvalidUpdateError
from layerfair.protocol.encodings import DEFAULT_UPLOAD_ENCODING
from layerfair.protocol.stand_in_tasks import MAX_REFERENCE_COUNT, StandInResult, StandInTask
from layerfair.tensors.gradients import Delta
from layerfair.tensors.reference_file import Inputs, Reference, decode_reference
from layerfair.tensors.stand_in import (
    Backward,
    Forward,
    MapFunction,
    compute_missing_targets,
    compute_stand_in,
)
from layerfair.tensors.stand_in_selection import select_members
from layerfair.tensors.stand_in_targets import (
    Targets,
    compute_row_seed,
    decode_targets,
    encode_targets,
)
from layerfair.torch.worker.forward import open_forward
from layerfair.torch.worker.threads import open_program_map, open_thread_map

logger = logging.getLogger("layerfair.worker")

# A write takes several round trips between the sites, and so longer than a member's targets.
_STORING_THREAD_COUNT = 8


@dataclass
class TaskSolver:
    """Keeps the members' files between tasks. Without `module`, it runs the model's program.

    For each task, call the public methods in the order of their definitions.
    """

    module: nn.Module | None = None
    # May block, to pause the work. It is called from any thread.
    before_forward: Callable[[], None] = lambda: None
    _references: dict[str, Reference] = field(default_factory=dict)
    _targets: dict[str, Targets] = field(default_factory=dict)
    # By member, `_get_file_ids` of the task for which its files were read.
    _file_ids: dict[str, tuple[str | None, ...]] = field(default_factory=dict)
    _selected_ids: list[str] = field(default_factory=list)
    # By member, the latest version whose stand-in included it, or failed on it.
    _measured_versions: dict[str, int] = field(default_factory=dict)
    _failures: dict[str, str] = field(default_factory=dict)
    _logged_ids: set[str] = field(default_factory=set)

    def list_outdated_batches(self, task: StandInTask) -> list[list[str]]:
        """Drop outdated files, and return the members whose files `add_files` needs."""
        for member_id in list(self._references):
            if self._file_ids.get(member_id) != _get_file_ids(task, member_id):
                for files in (self._references, self._targets, self._file_ids):
                    files.pop(member_id, None)
        member_ids = [key for key in task.reference_ids if key not in self._references]
        starts = range(0, len(member_ids), MAX_REFERENCE_COUNT)
        return [member_ids[start : start + MAX_REFERENCE_COUNT] for start in starts]

    def add_files(
        self, task: StandInTask, references: Mapping[str, bytes], targets: Mapping[str, bytes]
    ) -> None:
        for member_id, content in references.items():
            try:
                self._references[member_id] = decode_reference(content)
                if member_id in targets:
                    self._targets[member_id] = decode_targets(targets[member_id])
                self._file_ids[member_id] = _get_file_ids(task, member_id)
            except InvalidUpdateError as error:
                logger.warning("a file of %r is ignored: %s", member_id, error)

    def select_members(self, task: StandInTask) -> bool:
        """Return whether a member needs targets, so that `add_targets` must follow."""
        # A task may end early. Each member then has its turn, in an order unrelated to the IDs'.
        self._selected_ids = sorted(
            select_members(task.request, self._references),
            key=lambda key: (self._measured_versions.get(key, -1), compute_row_seed(key)),
        )
        self._failures = {}
        return task.release_digest is not None and not self._targets.keys() >= {*self._selected_ids}

    def add_targets(
        self,
        release: Model,
        store_targets: Callable[[str, bytes], bool],
        should_stop: Callable[[], bool] = lambda: False,
    ) -> int:
        """Compute the missing targets, and return how many `store_targets` has accepted.

        `store_targets` is called from several threads.
        """

        def iterate_members() -> Iterator[str]:
            for member_id in [key for key in self._selected_ids if key not in self._targets]:
                yield member_id
                if should_stop():
                    return

        def store_new_targets(targets: dict[str, Targets]) -> dict[str, Targets]:
            return {
                k: item for k, item in targets.items() if store_targets(k, encode_targets(item))
            }

        stored_count = 0
        with (
            self._open_map(release) as map_members,
            self._open_forward(release) as forward,
            open_thread_map(_STORING_THREAD_COUNT) as map_writes,
        ):

            def compute_new_targets(member_id: str) -> dict[str, Targets]:
                reference = {member_id: self._references[member_id]}
                targets, failures = compute_missing_targets(reference, forward)
                self._failures.update(failures)
                return targets

            computed = map_members(compute_new_targets, iterate_members())
            for stored in map_writes(store_new_targets, computed):
                self._targets |= stored
                for member_id in stored:
                    self._file_ids.pop(member_id, None)  # The next task has their ID.
                stored_count += len(stored)
        return stored_count

    def solve_task(
        self, task: StandInTask, model: Model, should_stop: Callable[[int], bool] = lambda _: False
    ) -> tuple[StandInResult, bytes]:
        """`model` is the task's version. The file is empty if no member gets a stand-in.

        `should_stop` gets the number of members so far, and leaves out the remaining ones.
        """
        member_ids = [key for key in self._selected_ids if key in self._targets]

        def iterate_members() -> Iterator[str]:
            for count, member_id in enumerate(member_ids, 1):
                self._measured_versions[member_id] = model.version
                yield member_id
                if should_stop(count):
                    return

        with self._open_map(model) as map_members, self._open_forward(model) as forward:
            stand_in = compute_stand_in(
                task.request,
                self._references,
                self._targets,
                forward,
                iterate_members(),
                map_members,
            )
        failures = self._failures | stand_in.failures
        for member_id in sorted(failures.keys() - self._logged_ids):
            logger.warning("%r has no stand-in: %.500s", member_id, failures[member_id])
        self._logged_ids = set(failures)
        overdue_ids = task.request.overdue_weights.keys() & task.reference_ids.keys()
        result = StandInResult(
            stand_in.summary,
            task.digest,
            task.revocation_token,
            tuple(sorted((overdue_ids & self._references.keys()).difference(self._selected_ids))),
            tuple(sorted((overdue_ids - self._references.keys()) | failures.keys())),
            stand_in.diverged_member_ids,
        )
        if not stand_in.summary.member_ids:
            return result, b""
        changes = {
            name: stand_in.delta[name].reshape(array.shape)
            if name in stand_in.delta
            else np.broadcast_to(np.float32(0), array.shape)
            for name, array in model.published_weights.items()
        }
        file = create_delta_file(model, Delta(changes), DEFAULT_UPLOAD_ENCODING)
        return result, b"".join(file.iterate_blocks())

    def _open_map(self, model: Model) -> AbstractContextManager[MapFunction]:
        """A module's own code need not be thread-safe."""
        return open_program_map(model) if self.module is None else nullcontext(map)

    @contextmanager
    def _open_forward(self, model: Model) -> Iterator[Forward]:
        def run_forward(inputs: Inputs) -> tuple[NDArray[Any], Backward]:
            self.before_forward()
            return forward(inputs)

        with open_forward(self.module, model) as forward:
            yield run_forward


def _get_file_ids(task: StandInTask, member_id: str) -> tuple[str | None, ...]:
    return task.reference_ids.get(member_id), task.target_ids.get(member_id)
