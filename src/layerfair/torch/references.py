"""Build a member's reference from its module and its sampled rows, with no effect on either."""

from dataclasses import replace
from typing import TYPE_CHECKING, Any

from numpy.typing import NDArray

from layerfair.client.random_state import preserve_random_state
from layerfair.client.update_builder import Arrays
from layerfair.errors import InvalidModelError
from layerfair.tensors.reference_file import Inputs, Reference, build_reference
from layerfair.torch.model_calls import call_module, convert_inputs
from layerfair.torch.modes import use_evaluation_mode
from layerfair.torch.state_dict import get_tensors, normalize_name, unwrap_module, view_as_tensor

if TYPE_CHECKING:
    from layerfair.torch.local_model import ModuleState


def build_module_reference(
    state: "ModuleState", rows: Inputs, weights: Arrays, release_number: int, is_classifier: bool
) -> Reference:
    """Run the release's `weights` as a worker does: also local tensors have their published values.

    The outputs therefore reveal nothing about the member's own values of those tensors.
    """
    module, tensors = unwrap_module(state.module), get_tensors(state.module)
    published = {normalize_name(name): array for name, array in weights.items()}
    for name in sorted(state.local_names):
        if name not in published or published[name].shape != tensors[name].shape:
            raise InvalidModelError(
                f"the published model lacks local tensor {name!r}, so no worker could run it"
            )

    def compute_outputs(inputs: Inputs) -> NDArray[Any]:
        batch = convert_inputs(module, {name: view_as_tensor(a) for name, a in inputs.items()})
        return call_module(module, batch).float().cpu().numpy().copy()

    with (
        preserve_random_state(),
        state.substitute_weights(weights, {name: published[name] for name in state.local_names}),
        use_evaluation_mode(state.module),
    ):
        reference = build_reference(rows, compute_outputs, "values", release_number)
    if reference is None:
        row_count = len(next(iter(rows.values())))
        raise InvalidModelError(f"no reference can represent its {row_count} distinct rows")
    # A classifier may return probabilities, which are compared as values.
    if is_classifier and not ((reference.outputs >= 0) & (reference.outputs <= 1)).all():
        return replace(reference, output_kind="logits")
    return reference
