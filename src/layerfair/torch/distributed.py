"""One member loop for all ranks of a torch.distributed job. Only rank 0 contacts the servers."""

from collections.abc import Callable, Iterator
from contextlib import suppress
from datetime import timedelta
from typing import Any, Literal

from torch import distributed

from layerfair.client import Model
from layerfair.client.local_model import LocalModel
from layerfair.client.random_state import preserve_random_state
from layerfair.client.update_builder import Arrays
from layerfair.errors import ConfigurationError, LayerfairError
from layerfair.protocol.evaluation import Evaluation
from layerfair.protocol.primary_metric import get_requested_metric, request_metric
from layerfair.torch.local_model import ModuleState, TorchModel
from layerfair.torch.state_dict import load_arrays

_Command = Literal["evaluate", "evaluate_other", "train", "discard", "fail", "stop"]
# The other ranks wait through rounds and outages, which exceed the default group's timeout.
_COMMAND_TIMEOUT = timedelta(days=365)


class DistributedModel(TorchModel):
    """Repeats rank 0's steps on the other ranks, and copies its `settings` to them."""

    def __init__(
        self, state: ModuleState, evaluate: Callable[[], Evaluation], settings: dict[str, Any]
    ) -> None:
        if not (distributed.is_available() and distributed.is_initialized()):
            raise ConfigurationError(
                "distributed=True needs a process group; call torch.distributed."
                "init_process_group first on every rank, or omit distributed in a single process"
            )
        super().__init__(state, evaluate)
        self._settings = settings
        self._received_arrays: Arrays = {}
        self._is_evaluating = self._has_final_command = False
        self.is_sender = distributed.get_rank() == 0
        self._group = distributed.new_group(backend="gloo", timeout=_COMMAND_TIMEOUT)

    def iterate_versions(self, run_loop: Callable[[LocalModel], Iterator[int]]) -> Iterator[int]:
        """Yield on every rank the versions of `run_loop`, which is called on rank 0."""
        try:
            yield from self._send_versions(run_loop) if self.is_sender else self._receive_versions()
        finally:
            if not self._has_final_command:
                self._close_group()

    def _close_group(self) -> None:
        """End the other ranks' waits for a command. Unlike a command, this cannot block."""
        with suppress(ValueError):  # The program has destroyed all groups.
            distributed.destroy_process_group(self._group)
        del self._group  # The last reference keeps the connections open.

    def _send_versions(self, run_loop: Callable[[LocalModel], Iterator[int]]) -> Iterator[int]:
        try:
            for version in run_loop(self):
                self._send_command("train", version)
                yield version
        except Exception as error:
            # After an error in `evaluate`, the other ranks may be in one of its collectives.
            if not self._is_evaluating:
                with suppress(LayerfairError):
                    self._send_command("fail", str(error) or repr(error))
            raise
        self._send_command("stop")

    def _receive_versions(self) -> Iterator[int]:
        default_settings = dict(self._settings)
        try:
            yield from self._receive_commands()
        finally:
            self._settings.clear()
            self._settings.update(default_settings)

    def evaluate_weights(self) -> Evaluation:
        self._send_command(
            "evaluate", self.state.copy_tensors(), self._settings, get_requested_metric()
        )
        return super().evaluate_weights()

    def evaluate_other_weights(self, model: Model, local_weights: Arrays) -> Evaluation:
        self._send_command(
            "evaluate_other", dict(model.published_weights), local_weights, get_requested_metric()
        )
        return super().evaluate_other_weights(model, local_weights)

    def call_evaluate(self) -> Evaluation:
        self._is_evaluating = True
        evaluation = super().call_evaluate()
        self._is_evaluating = False
        return evaluation

    def get_base_arrays(self) -> Arrays:
        return super().get_base_arrays() if self.is_sender else self._received_arrays

    def discard_training(self) -> None:
        self._send_command("discard")
        super().discard_training()

    def _send_command(self, command: _Command, *arguments: object) -> None:
        self._broadcast_message((command, *arguments))

    def _broadcast_message(self, message: Any = None) -> Any:
        """Return rank 0's `message`."""
        try:
            distributed.broadcast_object_list(messages := [message], src=0, group=self._group)
        except RuntimeError as error:
            cause = str(error)  # Its traceback would keep the group's connections open.
        else:
            self._has_final_command = messages[0][0] in ("fail", "stop")
            return messages[0]
        raise LayerfairError(
            f"the member loop has ended on another rank; see that rank's error or log: {cause}"
        )

    def _receive_commands(self) -> Iterator[int]:
        while True:
            match self._broadcast_message():
                case ("evaluate", arrays, settings, metric):
                    load_arrays(self.state.module, arrays)
                    self._received_arrays = arrays
                    self._settings.clear()
                    self._settings.update(settings)
                    with request_metric(metric):
                        self.call_evaluate()
                    self.state.restore_tensors(arrays)
                case ("evaluate_other", published, local_weights, metric):
                    with (
                        preserve_random_state(),
                        request_metric(metric),
                        self.state.substitute_weights(published, local_weights),
                    ):
                        self.call_evaluate()
                case ("train", version):
                    yield version
                case ("discard",):
                    super().discard_training()
                case ("fail", message):
                    raise LayerfairError(f"the member loop failed on rank 0: {message}")
                case ("stop",):
                    return
