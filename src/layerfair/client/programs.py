"""Compare the programs of model files, without PyTorch and without running them."""

import hashlib
import json
import re
from collections.abc import Callable, Mapping
from itertools import zip_longest
from pathlib import Path
from typing import Any

from numpy.typing import NDArray

from layerfair.client.state import StateFile
from layerfair.errors import InvalidModelError
from layerfair.protocol.stand_in_tasks import decode_program_fields

_STATE_FILE_NAME = "programs.json"
_MAX_PROGRAM_COUNT = 4
_DEFAULT_EPSILON = 1e-5
# The dimension, start, end and step of `aten.slice`.
_SLICE_DEFAULTS = [0, 0, 2**63 - 1, 1]
# These can turn a float into an index, or tell it from its neighbours.
_DISCRETE_OPERATOR = re.compile(
    r"aten\._*(to|type_as|copy|eq|ne|[gl][et]|isin|isclose|bucketize|searchsorted|remainder|fmod|"
    r"floor|ceil|round|trunc|frac|sign|sin|cos)(?![a-z])|aten\.div_?\.\w+_mode"
)


def _normalize_slices(fields: dict[str, Any]) -> None:
    """Drop the slices of whole dimensions, which PyTorch 2.8 records, and number the operations."""
    new_keys: dict[str, str] = {}
    operations: dict[str, Any] = {}

    def rename_value(argument: dict[str, Any]) -> dict[str, Any]:
        key = argument.get("value")
        return {"value": new_keys[key]} if isinstance(key, str) and key in new_keys else argument

    for key, operation in fields["operations"].items():
        name, args, kwargs = json.loads(json.dumps(operation), object_hook=rename_value)
        if name == "aten.slice.Tensor":
            pairs = zip_longest(args[1:], _SLICE_DEFAULTS)
            args[1:] = [default if value is None else value for value, default in pairs]
            if args[2:] == _SLICE_DEFAULTS[1:]:
                new_keys[key] = args[0]["value"]
                continue
        new_keys[key] = str(len(operations))
        operations[new_keys[key]] = name, args, kwargs
    output = fields.get("output", "")
    fields.update(operations=operations, output=new_keys.get(output, output))


def normalize_program(text: str) -> str:
    """Return a form without dropout rates, cuDNN flags and whole slices, which affect no output."""
    try:
        _normalize_slices(fields := decode_program_fields(text))
        for name, args, _ in fields["operations"].values():
            if "dropout" in name and args[2:] == [False]:
                args[1] = 0
            elif name == "aten.batch_norm.default":
                del args[8:]
            elif name == "aten.layer_norm.default":  # An export omits final default arguments.
                args[4:] = args[4:5] or [_DEFAULT_EPSILON]
    except (AttributeError, LookupError, TypeError, ValueError) as error:
        raise InvalidModelError(f"the model's program is malformed: {error!r}") from error
    return json.dumps(fields)


def list_continuous_inputs(program: str | None) -> list[str]:
    """Return the inputs in which `program` cannot use a value as a category's code."""
    if program is None:
        return []
    fields = json.loads(normalize_program(program))
    if any(_DISCRETE_OPERATOR.match(name) for name, _, _ in fields["operations"].values()):
        return []
    return [name for name, dtype, _ in fields["inputs"].values() if "float" in dtype["enum"]]


def check_model_definition(
    state_directory: Path,
    program: str | None,
    weights: Mapping[str, NDArray[Any]],
    has_program: Callable[[str], bool],
) -> None:
    """Raise InvalidModelError if the module has another program that this model has had.

    A replacement can keep every tensor's name and shape. A module that has no known program passes,
    because a member may adapt the definition, and releases of PyTorch can export it differently.
    """
    if program is None:
        return
    state_file = StateFile(state_directory, _STATE_FILE_NAME)
    shapes = sorted((name, array.shape) for name, array in weights.items())
    layout = hashlib.sha256(json.dumps(shapes).encode()).hexdigest()
    if [layout, program] not in (entries := state_file.read().get("programs", [])):
        with state_file.edit() as state:
            state["programs"] = [[layout, program], *entries][:_MAX_PROGRAM_COUNT]
    # A trace takes seconds and sets process-wide flags, and other shapes already tell models apart.
    other_programs = [text for key, text in entries if key == layout and text != program]
    if other_programs and not has_program(program) and any(map(has_program, other_programs)):
        raise InvalidModelError(
            "the module has the operators of another definition of this model than these weights, "
            "although its tensors fit. Get the current model definition from the operator. If the "
            f"operator only exported the same one with another PyTorch, delete {state_file.path}"
        )
