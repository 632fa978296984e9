"""Run an unchanged Flower NumPyClient as a member."""

from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field
from os import PathLike
from pathlib import Path
from typing import Any, Unpack

from flwr.client import NumPyClient
from numpy.typing import NDArray

from layerfair.client import Model
from layerfair.client.member import MemberOptions, iterate_versions
from layerfair.errors import InvalidModelError, InvalidUpdateError
from layerfair.flower.conversion import (
    ACCURACY_KEYS,
    find_metric,
    generate_tensor_names,
    name_arrays,
    sort_positional_names,
)
from layerfair.protocol.evaluation import Evaluation
from layerfair.tensors import Weights
from layerfair.tensors.model_file import write_model

ConfigFunction = Callable[[int], dict[str, Any]]


def _create_default_config(server_round: int) -> dict[str, Any]:
    return {"server_round": server_round}


def save_initial_model(
    arrays: Sequence[NDArray[Any]],
    path: str | PathLike[str],
    tensor_names: Sequence[str] | None = None,
) -> None:
    """Write the result of `get_parameters` as the file for `layerfair init --model`."""
    write_model(name_arrays(arrays, tensor_names or generate_tensor_names(arrays)), Path(path))


def run_member(
    kit_directory: str | PathLike[str],
    client: NumPyClient,
    *,
    tensor_names: Sequence[str] | None = None,
    accuracy_key: str | None = None,
    on_fit_config_fn: ConfigFunction = _create_default_config,
    on_evaluate_config_fn: ConfigFunction = _create_default_config,
    **options: Unpack[MemberOptions],
) -> None:
    """Call `client.evaluate` and `client.fit` on each published version.

    `tensor_names` is the order of the client's arrays. It is needed only if the model file has
    its own names and the client has no PyTorch module with those names as an attribute.
    """
    model = _FlowerModel(client, list(tensor_names or ()), accuracy_key, on_evaluate_config_fn)
    for version in iterate_versions(kit_directory, model, **options):
        model.trained_arrays = client.fit(model.copy_arrays(), on_fit_config_fn(version + 1))[0]


def _infer_tensor_names(client: NumPyClient, published_names: Collection[str]) -> list[str]:
    mismatch = ""
    for attribute_name, attribute in vars(client).items():
        if hasattr(attribute, "named_parameters") and hasattr(attribute, "state_dict"):
            names = list(attribute.state_dict())
            if not (different_names := set(names) ^ set(published_names)):
                return names
            mismatch = (
                f". The state_dict of client.{attribute_name} differs from them in "
                f"{sorted(different_names)!s:.300}; layerfair.torch.save_initial_model writes a "
                "model file with every name, tied weights included"
            )
    if positional_names := sort_positional_names(published_names):
        return positional_names
    raise InvalidModelError(
        "the order of the client's arrays is unknown; pass tensor_names, the published names in "
        f"that order: {sorted(published_names)!s:.300}{mismatch}"
    )


@dataclass
class _FlowerModel:
    client: NumPyClient
    tensor_names: list[str]
    accuracy_key: str | None
    create_evaluate_config: ConfigFunction
    base: Model = field(init=False)
    trained_arrays: Sequence[NDArray[Any]] = ()

    def load_weights(self, model: Model) -> Model:
        published = model.published_weights
        self.tensor_names = self.tensor_names or _infer_tensor_names(self.client, published)
        if sorted(self.tensor_names) != sorted(published):
            raise InvalidModelError(
                "tensor_names must list each published tensor once; the names that differ are "
                f"{sorted(published.keys() ^ self.tensor_names)!s:.300}"
            )
        self.base = model
        return model

    def copy_arrays(self) -> list[NDArray[Any]]:
        """Clients may modify the arrays that they receive."""
        return [self.base.published_weights[name].copy() for name in self.tensor_names]

    def evaluate_weights(self) -> Evaluation:
        config = self.create_evaluate_config(self.base.version)
        loss, sample_count, metrics = self.client.evaluate(self.copy_arrays(), config)
        accuracy = find_metric(metrics, self.accuracy_key, ACCURACY_KEYS)
        if accuracy is None:
            raise InvalidUpdateError(
                f"evaluate returned no accuracy among its metrics {sorted(metrics)}; "
                f"set accuracy_key (received {self.accuracy_key!r}) to the metric's name"
            )
        return Evaluation(loss, accuracy, sample_count)

    def get_weights(self) -> Weights:
        return name_arrays(self.trained_arrays, self.tensor_names)
