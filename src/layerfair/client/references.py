"""When the member loop sends its reference. See docs/stand-ins.md."""

import logging
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from layerfair.client.api import Client
from layerfair.client.attachments import list_attachments
from layerfair.client.comparison import log_failure
from layerfair.client.errors import ApiError
from layerfair.client.local_model import LocalModel
from layerfair.client.programs import list_continuous_inputs
from layerfair.client.state import PRIVACY_FILE_NAME, StateFile
from layerfair.errors import ConfigurationError, InvalidModelError, LayerfairError
from layerfair.protocol.evaluation import Evaluation
from layerfair.tensors.reference_file import (
    MIN_SOURCE_ROW_COUNT,
    OutputKind,
    Reference,
    build_reference,
)

logger = logging.getLogger("layerfair.client")

_STATE_FILE_NAME = "reference.json"
# A shorter `release_interval` than the default causes no more uploads.
_MIN_VERSION_COUNT = 8
# The member's rows can change while the release stays the same.
_REFRESH_VERSION_COUNT = 144


@dataclass
class ReferenceSender:
    """Sends one after the first training, and then at most one per release.

    `is_allowed` can change during a training.
    """

    client: Client
    local_model: LocalModel
    is_allowed: Callable[[], bool]
    _has_warned: bool = False
    _next_check_version: int = 0

    @property
    def _state_file(self) -> StateFile:
        return StateFile(self.client.transport.state_directory, _STATE_FILE_NAME)

    def send_if_due(self, evaluation: Evaluation, version: int, program: str | None = None) -> None:
        """Call this after the training of `version`, whose evaluation is `evaluation`."""
        if not self.is_allowed() or version < self._next_check_version:
            return
        with log_failure(self.client, "this member's reference is not sent yet"):
            release_number = 0
            if "version" in (sent := self._state_file.read()):
                status = self.client.get_status()
                if release := (status.get("releases") or {}).get("current"):
                    release_number = release["number"]
                is_same_release = release_number == sent.get("release")
                interval = _REFRESH_VERSION_COUNT if is_same_release else _MIN_VERSION_COUNT
                changes = [status.get("replacement_version") or 0, *self._list_attached_versions()]
                is_outdated = any(sent["version"] < change <= version for change in changes)
                if not is_outdated and version < sent["version"] + interval:
                    self._next_check_version = version + _MIN_VERSION_COUNT
                    return
            if (reference := self._build_reference(evaluation, program)) is None:
                return
            with _suppress_missing_route():
                self.client.upload_reference(reference)
            with self._state_file.edit() as state:
                state.update(release=release_number, version=version)
            self._next_check_version = version + _MIN_VERSION_COUNT

    def _list_attached_versions(self) -> list[int]:
        """Return the versions from which the rows may have another preprocessing."""
        with _suppress_missing_route():
            return [
                revision["first_version"] for revision in list_attachments(self.client.transport)
            ]
        return []

    def withdraw_if_disallowed(self) -> None:
        """Delete any stored reference. Another program or a restore may have put one there."""
        if not self.is_allowed():
            with log_failure(self.client, "this member's reference is not deleted yet"):
                self._state_file.path.unlink(missing_ok=True)
                with _suppress_missing_route():
                    self.client.delete_reference()

    def _build_reference(self, evaluation: Evaluation, program: str | None) -> Reference | None:
        try:
            if (path := self._state_file.path.with_name(PRIVACY_FILE_NAME)).exists():
                raise ConfigurationError(f"{path} shows that its rows have a privacy budget")
            if (rows := self.local_model.take_training_rows()) is None:
                return None
            output_kind: OutputKind = "values" if evaluation.accuracy is None else "logits"
            continuous_names = list_continuous_inputs(program)
            if (reference := build_reference(rows, output_kind, continuous_names)) is None:
                raise InvalidModelError(
                    f"its training rows are too wide, or fewer than {MIN_SOURCE_ROW_COUNT} of "
                    "them are distinct"
                )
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


@contextmanager
def _suppress_missing_route() -> Iterator[None]:
    try:
        yield
    except ApiError as error:
        if error.code != "not_found":  # The servers precede release 0.5.
            raise
