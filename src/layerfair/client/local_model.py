"""The interface between the member loop and a framework's model."""

from collections.abc import Mapping
from typing import Any, Protocol

from layerfair.client.download import Model
from layerfair.protocol.evaluation import Evaluation
from layerfair.tensors.reference_file import Inputs


class TrainingCancelledError(Exception):
    """`LocalModel.get_weights` has no update, because the training did not complete."""


class LocalModel(Protocol):
    """A framework's model, as the loop uses it."""

    def load_weights(self, model: Model) -> Model:
        """Load `model`, and return it as loaded, which may be in a lower precision."""

    def evaluate_weights(self) -> Evaluation: ...

    def evaluate_other_weights(self, model: Model, local_weights: Mapping[str, Any]) -> Evaluation:
        """Evaluate a release or a candidate, between an upload and the next `load_weights`."""
        self.load_weights(model)
        return self.evaluate_weights()

    def get_weights(self) -> Mapping[str, Any]: ...

    def get_local_weights(self) -> Mapping[str, Any]:
        """Return the tensors that stay with the member, as they were evaluated."""
        return {}

    def get_initial_local_weights(self) -> Mapping[str, Any]:
        """Return the loaded version's values for the local tensors that start from those."""
        return {}

    def list_local_names(self) -> list[str]:
        """Return the published names of the tensors that stay with the member."""
        return []

    def is_local(self, published_name: str) -> bool:
        """Unlike `list_local_names`, this needs no loaded version."""
        return False

    def list_buffer_names(self) -> list[str]:
        """Return the published names of the tensors that the framework declares as buffers."""
        return []

    def list_training_counters(self) -> list[str]:
        """Return the counters of the BatchNorm layers that were observed in training mode."""
        return []

    def has_program(self, text: str) -> bool:
        """Return whether the model is known to export to the program `text`."""
        return False

    def select_loadable_weights(self, local_weights: Mapping[str, Any]) -> Mapping[str, Any]:
        """Return earlier local tensors as the model can load them, or none if they do not fit."""
        return local_weights

    def stage_local_weights(self, local_weights: Mapping[str, Any]) -> None:
        """Replace the local tensors, and write them to `STAGED_FILE_NAME`."""
        return

    def stage_training(self) -> None:
        """Write the trained local tensors to `STAGED_FILE_NAME`, before the update is saved."""
        return

    def commit_training(self) -> None:
        """Keep the trained local state, now that the update has been saved."""
        return

    def take_training_rows(self) -> Inputs | None:
        """Return a sample for the reference, or raise InvalidModelError with the obstacle.

        A loop that is not meant to send references returns None.
        """
        return None

    def has_privacy_budget(self) -> bool:
        """Return whether the training is known to be differentially private."""
        return False

    def may_become_private(self) -> bool:
        """Return whether a training that has not run yet may be differentially private."""
        return False

    def discard_training(self) -> None:
        """Revert the local state that a diverged training changed."""
        return
