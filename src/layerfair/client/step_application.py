"""Build a model from the held copy while its steps are still being downloaded."""

import hashlib

import numpy as np
from numpy.typing import NDArray

from layerfair.client.subnormals import preserve_subnormals
from layerfair.tensors.step_file import StepFileError, StepProgress, iterate_step_application


class StepApplication:
    """Applies the step files that arrive in `steps` to `model`, and hashes the result."""

    def __init__(self, steps: memoryview, model: NDArray[np.uint8]) -> None:
        self._model = model
        self._iterator = iterate_step_application(steps, model)
        self._progress: StepProgress | None = StepProgress(0, 0)
        self._hasher = hashlib.sha256()
        self._hashed_size = 0
        self._failure = "the SHA-256 differs"

    def apply_received_steps(self, received_size: int) -> None:
        while self._progress and self._progress.required_size <= received_size:
            try:
                with preserve_subnormals():
                    self._progress = next(self._iterator, None)
            except StepFileError as error:
                self._progress, self._failure = None, str(error)
                return
            final_size = self._progress.final_size if self._progress else len(self._model)
            self._hasher.update(self._model.data[self._hashed_size : final_size])
            self._hashed_size = final_size

    def get_verified_model(self, digest: str) -> NDArray[np.uint8]:
        if self._hashed_size != len(self._model) or self._hasher.hexdigest() != digest:
            raise StepFileError(self._failure)
        return self._model
