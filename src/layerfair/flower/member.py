"""Run an unchanged Flower client as a member."""

from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import nullcontext
from dataclasses import dataclass, field
from functools import partial
from os import PathLike
from typing import TYPE_CHECKING, Any, Unpack

from flwr.app import Context, RecordDict
from flwr.client import Client, NumPyClient
from flwr.clientapp import ClientApp
from numpy.typing import NDArray

from layerfair.client import Model
from layerfair.client.member import (
    LocalModel,
    MemberOptions,
    get_update_direction,
    iterate_versions,
)
from layerfair.client.opacus_usage import may_start_opacus
from layerfair.client.update_builder import Arrays, UpdateBuilder
from layerfair.errors import InvalidModelError
from layerfair.flower.clients import MessageTrainer, Trainer, create_trainer
from layerfair.flower.conversion import (
    check_numeric_model,
    check_numeric_update,
    sort_positional_names,
    widen_bfloat16,
)
from layerfair.flower.metrics import create_evaluation
from layerfair.flower.recording import OptimizerTracker, record_fit
from layerfair.protocol.evaluation import Evaluation
from layerfair.tensors import Weights
from layerfair.tensors.reference_file import Inputs, name_rows

if TYPE_CHECKING:
    from layerfair.torch.input_sampler import InputSampler
    from layerfair.torch.norm_modes import NormModeTracker

ConfigFunction = Callable[[int], dict[str, Any]]


def run_member(
    kit_directory: str | PathLike[str],
    client: NumPyClient | Client | ClientApp,
    *,
    tensor_names: Sequence[str] | None = None,
    accuracy_key: str | None = None,
    loss_key: str | None = None,
    node_config: Mapping[str, Any] | None = None,
    run_config: Mapping[str, Any] | None = None,
    on_fit_config_fn: ConfigFunction | None = None,
    on_evaluate_config_fn: ConfigFunction | None = None,
    training_rows: NDArray[Any] | Sequence[NDArray[Any]] | None = None,
    **options: Unpack[MemberOptions],
) -> None:
    """Have `client` evaluate and train each published version.

    `tensor_names` is the order of the client's arrays. It is needed only if the model file has
    its own names and the client has no PyTorch module with those names as an attribute.
    `loss_key`, and `node_config` and `run_config` for its Context, apply to a ClientApp.
    The reference summarizes `training_rows`, or else the inputs of the client's PyTorch module.
    """
    context = Context(0, 0, dict(node_config or {}), RecordDict(), dict(run_config or {}))
    trainer = create_trainer(client, context, loss_key, has_order=bool(tensor_names))
    round_key = "server-round" if isinstance(trainer, MessageTrainer) else "server_round"
    settings = options.setdefault("settings", {})

    def create_config(function: ConfigFunction | None, server_round: int) -> dict[str, Any]:
        return (function(server_round) if function else {round_key: server_round}) | settings

    def evaluate(weights: Weights, version: int) -> Evaluation:
        context.run_config = {**(run_config or {}), **settings}
        result = trainer.evaluate(weights, create_config(on_evaluate_config_fn, version))
        return create_evaluation(result, accuracy_key)

    model = _FlowerModel(
        lambda names: tensor_names or _infer_tensor_names(client, trainer, names),
        evaluate,
        client,
        OptimizerTracker(partial(_iterate_parameters, client)),
    )
    if training_rows is not None:
        model.rows = name_rows(training_rows)
    elif options.get("send_reference", True) and not options.get("add_noise"):
        model.sampler = _create_sampler(client)
    for version in iterate_versions(kit_directory, model, **options):
        config = create_config(on_fit_config_fn, version + 1)
        model.train_weights(trainer, config, get_update_direction(options) == "gradient")


def _find_modules(client: object) -> dict[str, Any]:
    """Return the client's attributes that are PyTorch modules."""
    attributes = getattr(getattr(client, "numpy_client", client), "__dict__", {})
    return {
        name: value
        for name, value in attributes.items()
        if hasattr(type(value), "named_buffers") and hasattr(value, "state_dict")
    }


def _iterate_parameters(client: object) -> Iterator[Any]:
    for module in _find_modules(client).values():
        yield from module.parameters()


def _list_buffer_names(client: object) -> set[str]:
    modules = _find_modules(client).values()
    return {name for item in modules for name, _ in item.named_buffers(remove_duplicate=False)}


def _list_models(client: object) -> list[Any]:
    """Return the client's modules that have parameters, unlike a loss."""
    return [item for item in _find_modules(client).values() if any(True for _ in item.parameters())]


def _create_mode_tracker(client: object) -> "NormModeTracker | None":
    if len(modules := _list_models(client)) != 1:
        return None
    from layerfair.torch.norm_modes import NormModeTracker

    return NormModeTracker(modules[0])


def _create_sampler(client: object) -> "InputSampler | None":
    if len(modules := _list_models(client)) != 1:
        return None
    from layerfair.torch.input_sampler import InputSampler

    return InputSampler(modules[0])


def _list_possible_parameters(client: object, weights: Weights) -> set[str]:
    """Return the names of the tensors that are not known to be buffers."""
    names = {name for name, array in weights.items() if array.dtype.kind == "f"}
    names -= {name for name in names if name.endswith(("running_mean", "running_var"))}
    return names - _list_buffer_names(client)


def _infer_tensor_names(
    client: object, trainer: Trainer, published_names: Collection[str]
) -> list[str]:
    if positional_names := sort_positional_names(published_names):
        return positional_names
    if isinstance(trainer, MessageTrainer):
        return list(published_names)  # Its records are keyed by name.
    mismatch = ""
    for attribute_name, module in _find_modules(client).items():
        names = list(module.state_dict())
        if not (different_names := set(names) ^ set(published_names)):
            return names
        mismatch = (
            f". The state_dict of client.{attribute_name} differs from them in "
            f"{sorted(different_names)!s:.300}; layerfair.torch.save_initial_model writes a "
            "model file with every name, tied weights included"
        )
    raise InvalidModelError(
        "the order of the client's arrays is unknown; pass tensor_names, the published names in "
        f"that order: {sorted(published_names)!s:.300}{mismatch}"
    )


@dataclass
class _FlowerModel(LocalModel):
    sort_names: Callable[[Collection[str]], Sequence[str]]
    evaluate: Callable[[Weights, int], Evaluation]
    client: object
    tracker: OptimizerTracker
    version: int = field(init=False)
    published: Weights = field(init=False)
    model: Model = field(init=False)
    result: tuple[Weights, Callable[[], Weights] | None] = field(init=False)
    builder: UpdateBuilder = field(default_factory=UpdateBuilder)
    rows: Inputs | None = None
    sampler: "InputSampler | None" = None

    def __post_init__(self) -> None:
        self._norm_modes = _create_mode_tracker(self.client)

    def load_weights(self, model: Model) -> Model:
        published = model.published_weights
        tensor_names = self.sort_names(published)
        if sorted(tensor_names) != sorted(published):
            raise InvalidModelError(
                "tensor_names must list each published tensor once; the names that differ are "
                f"{sorted(published.keys() ^ tensor_names)!s:.300}"
            )
        self.version = model.version
        self.model = model
        self.published = widen_bfloat16({name: published[name] for name in tensor_names})
        check_numeric_model(self.published)
        return model

    def evaluate_weights(self) -> Evaluation:
        with self.sampler.observe_evaluation(self.model.program) if self.sampler else nullcontext():
            return self.evaluate(self.published, self.version)

    def train_weights(self, trainer: Trainer, config: dict[str, Any], should_record: bool) -> None:
        def call_fit() -> Weights:
            frozen = {name: self.published[name] for name in self.model.frozen_names}
            trained = frozen | trainer.fit(self.published, config)
            check_numeric_update(trained, self.published)
            return trained

        sampler = None if self.has_privacy_budget() else self.sampler
        with (
            self.tracker.track_steps(),
            sampler.sample_calls() if sampler else nullcontext(),
            self._norm_modes.watch_training() if self._norm_modes else nullcontext(),
        ):
            if should_record:  # The servers quantize only trainable tensors, but no small ones.
                names = _list_possible_parameters(self.client, self.published)
                self.result = record_fit(
                    call_fit, self.published, names | self.model.quantized_names
                )
            else:
                self.result = call_fit(), None

    def list_buffer_names(self) -> list[str]:
        return sorted(_list_buffer_names(self.client) & self.published.keys())

    def list_training_counters(self) -> list[str]:
        return sorted(self._norm_modes.list_training_counters()) if self._norm_modes else []

    def has_program(self, text: str) -> bool:
        if len(modules := _list_models(self.client)) != 1:
            return False
        from layerfair.torch.program import has_program

        return has_program(modules[0], text)

    def take_training_rows(self) -> Inputs:
        if self.sampler:
            return self.sampler.take_rows()
        if self.rows is None:
            raise InvalidModelError(
                "the Flower client does not have exactly one PyTorch module with parameters as an "
                "attribute; pass training_rows"
            )
        return self.rows

    def has_privacy_budget(self) -> bool:
        return self.tracker.has_privacy_budget()

    def may_become_private(self) -> bool:
        return may_start_opacus()

    def discard_training(self) -> None:
        if self.tracker.optimizers:
            self.evaluate_weights()  # The client receives finite weights only in a call.
            self.tracker.reset_optimizers()

    def get_weights(self) -> Arrays:
        update = self.builder.build_update(self.published, *self.result)
        del self.result
        return update
