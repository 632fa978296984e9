"""When the member loop sends its reference. See docs/stand-ins.md."""

import logging
from collections.abc import Callable
from dataclasses import dataclass

from layerfair.client.api import Client
from layerfair.client.errors import ApiError
from layerfair.client.local_model import LocalModel
from layerfair.client.releases import Release
from layerfair.client.state import StateFile
from layerfair.errors import InvalidModelError, LayerfairError
from layerfair.protocol.evaluation import Evaluation
from layerfair.tensors.reference_file import OutputKind, Reference, build_reference

logger = logging.getLogger("layerfair.client")

_STATE_FILE_NAME = "reference.json"
# A shorter `release_interval` than the default causes no more uploads.
_MIN_VERSION_COUNT = 8
# The member's rows can change while the release stays the same.
_REFRESH_VERSION_COUNT = 144


@dataclass
class ReferenceSender:
    """Sends at most one reference per release. `is_allowed` can change during a training."""

    client: Client
    local_model: LocalModel
    is_allowed: Callable[[], bool]
    _has_warned: bool = False

    @property
    def _state_file(self) -> StateFile:
        return StateFile(self.client.transport.state_directory, _STATE_FILE_NAME)

    def send_if_due(self, release: Release, evaluation: Evaluation, version: int) -> None:
        """`evaluation` is that of `release`, and `version` the latest that the loop has loaded."""
        if evaluation.loss is None or not self.is_allowed():
            return
        if not self._is_due(release, version):
            return
        if (reference := self._build_reference(evaluation)) is None:
            return
        with self._state_file.edit() as state:  # An upload without a response may have been stored.
            state["may_be_stored"] = True
        try:
            self.client.upload_reference(reference)
        except ApiError as error:
            if error.code != "not_found":  # The servers precede release 0.5.
                raise
        with self._state_file.edit() as state:
            state.update(release=release.number, version=version)

    def withdraw_if_disallowed(self) -> None:
        """Delete the reference of an earlier run, which had no opt-out or no privacy budget."""
        if self._state_file.path.exists() and not self.is_allowed():
            try:
                self.client.delete_reference()
            except ApiError as error:
                if error.code != "not_found":
                    raise
            self._state_file.path.unlink()

    def _is_due(self, release: Release, version: int) -> bool:
        if "release" not in (sent := self._state_file.read()):
            return True
        if release.number == sent["release"]:
            return bool(version - sent["version"] >= _REFRESH_VERSION_COUNT)
        return bool(version - sent["version"] >= _MIN_VERSION_COUNT)

    def _build_reference(self, evaluation: Evaluation) -> Reference | None:
        try:
            if (rows := self.local_model.take_training_rows()) is None:
                return None
            output_kind: OutputKind = "values" if evaluation.accuracy is None else "logits"
            if (reference := build_reference(rows, output_kind)) is None:
                row_count = len(next(iter(rows.values())))
                raise InvalidModelError(f"no reference can represent its {row_count} distinct rows")
            return reference
        except (LayerfairError, ValueError, TypeError) as error:
            if not self._has_warned:
                logger.warning(
                    "this member sends no reference, so no stand-in protects it during a long "
                    "absence: %s. Training is not affected; send_reference=False ends the attempts",
                    str(error) or repr(error),
                )
            self._has_warned = True
            return None
