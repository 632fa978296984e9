"""Turn a task into a result and an update file, with no I/O."""

import logging
from collections.abc import Mapping
from dataclasses import dataclass, field

import numpy as np
from torch import nn

from layerfair._support.text import format_count
from layerfair.client import Model
from layerfair.client.delta_file import create_delta_file
from layerfair.errors import InvalidUpdateError
from layerfair.protocol.encodings import DEFAULT_UPLOAD_ENCODING
from layerfair.protocol.stand_in_tasks import MAX_REFERENCE_COUNT, StandInResult, StandInTask
from layerfair.tensors.gradients import Delta
from layerfair.tensors.reference_file import Reference, decode_reference
from layerfair.tensors.stand_in import compute_stand_in
from layerfair.torch.worker.forward import open_module_forward, open_program_forward

logger = logging.getLogger("layerfair.worker")


@dataclass
class TaskSolver:
    """Keeps the references between tasks. Without `module`, it runs the model's program."""

    module: nn.Module | None = None
    _references: dict[str, Reference] = field(default_factory=dict)
    _reference_ids: dict[str, str] = field(default_factory=dict)
    _failed_ids: set[str] = field(default_factory=set)

    def list_outdated_batches(self, task: StandInTask) -> list[list[str]]:
        """Return the members whose references must be passed to `add_references`."""
        member_ids = [
            member_id
            for member_id, reference_id in task.reference_ids.items()
            if self._reference_ids.get(member_id) != reference_id
        ]
        starts = range(0, len(member_ids), MAX_REFERENCE_COUNT)
        return [member_ids[start : start + MAX_REFERENCE_COUNT] for start in starts]

    def add_references(self, task: StandInTask, contents: Mapping[str, bytes]) -> None:
        for member_id, content in contents.items():
            try:
                self._references[member_id] = decode_reference(content)
                self._reference_ids[member_id] = task.reference_ids[member_id]
            except InvalidUpdateError as error:
                logger.warning("the reference of %r is ignored: %s", member_id, error)

    def solve_task(self, task: StandInTask, model: Model) -> tuple[StandInResult, bytes]:
        """`model` is the task's version. The file is empty if no member gets a stand-in."""
        self._reference_ids = dict(self._reference_ids.items() & task.reference_ids.items())
        references = self._references = {key: self._references[key] for key in self._reference_ids}
        with (
            open_program_forward(model)
            if self.module is None
            else open_module_forward(self.module, model)
        ) as forward:
            stand_in = compute_stand_in(task.request, references, forward)
        for member_id in sorted(stand_in.failures.keys() - self._failed_ids):
            logger.warning("%r has no stand-in: %.500s", member_id, stand_in.failures[member_id])
        self._failed_ids = set(stand_in.failures)
        missing_ids = task.request.overdue_weights.keys() & task.reference_ids.keys()
        missing_ids.difference_update(stand_in.summary.member_ids)
        failed_ids = (missing_ids - references.keys()) | stand_in.failures.keys()
        result = StandInResult(
            stand_in.summary,
            task.digest,
            task.revocation_token,
            tuple(sorted(missing_ids - failed_ids)),
            tuple(sorted(failed_ids)),
        )
        logger.info(
            "version %d: the stand-in represents %s",
            model.version,
            format_count(len(stand_in.summary.member_ids), "member"),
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
