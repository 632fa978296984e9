"""A model's program: the ATen operators of its evaluation mode, as text for a model file's header.

It holds no Python code, no weights and no example values. `torch.export.save` is not used, because
loading its archive unpickles and evaluates text. See journal/stand-ins-on-servers.md.
"""

import base64
import inspect
import json
import logging
import operator
import warnings
import zlib
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import asdict, dataclass
from typing import Any

import torch
from torch import fx, nn
from torch.export.graph_signature import InputKind

from layerfair.client.programs import normalize_program
from layerfair.client.random_state import preserve_random_state
from layerfair.errors import InvalidModelError
from layerfair.protocol.stand_in_tasks import decode_program_fields
from layerfair.tensors.reference_file import MIN_ROW_COUNT
from layerfair.torch.model_calls import Tensors, call_module, name_inputs
from layerfair.torch.modes import use_evaluation_mode
from layerfair.torch.module_copy import copy_module
from layerfair.torch.program_gradients import GradientTraceMode, check_gradients
from layerfair.torch.state_dict import get_tensors, normalize_name, unwrap_module

logger = logging.getLogger("layerfair.client")

# The positional or the keyword arguments of one call.
ExampleInputs = torch.Tensor | Sequence[torch.Tensor] | Mapping[str, torch.Tensor]

_FORMAT_VERSION = 1
# Every whole download includes the program.
_MAX_TEXT_BYTES = 1 << 20
_GET_ITEM = "getitem"
_ENUM_TYPES = (torch.dtype, torch.layout, torch.memory_format)

OperatorLookup = Callable[[str], Callable[..., Any]]


def get_operator(name: str) -> Callable[..., Any]:
    if name == _GET_ITEM:
        return operator.getitem
    packet_name, _, overload_name = name.removeprefix("aten.").partition(".")
    overload = getattr(getattr(torch.ops.aten, packet_name, None), overload_name, None)
    if not isinstance(overload, torch._ops.OpOverload) or any(
        argument.name == "filename" for argument in overload._schema.arguments
    ):
        raise InvalidModelError(f"a program cannot use the operator {name!r:.80}")
    return overload


@dataclass(frozen=True)
class Program:
    """Each key of `inputs`, `weights`, `constants` and `operations` names a value."""

    row_count: int
    inputs: dict[str, Any]
    """The input's name, dtype and row shape."""
    weights: dict[str, str]
    """The name of the model's tensor."""
    parameter_names: list[str]
    """Those of the tensors that are not buffers."""
    constants: dict[str, Any]
    """The dtype, shape and flattened values."""
    operations: dict[str, Any]
    """The operator, args and kwargs, in the order of execution."""
    output: str
    format_version: int = _FORMAT_VERSION

    def create_zero_inputs(self) -> Tensors:
        """Return one row for each input."""
        return {
            name: torch.zeros(1, *shape, dtype=_decode_argument(dtype, {}))
            for name, dtype, shape in self.inputs.values()
        }

    def compute_outputs(
        self,
        weights: Mapping[str, torch.Tensor],
        inputs: Tensors,
        look_up_operator: OperatorLookup = get_operator,
    ) -> torch.Tensor:
        """Run any number of rows, in batches of `row_count`."""
        expected = {name: tuple(shape) for name, _, shape in self.inputs.values()}
        if (received := {n: tuple(t.shape[1:]) for n, t in inputs.items()}) != expected:
            raise InvalidModelError(
                f"the model's program expects rows of the shapes {expected}, received {received}; "
                "pass such example_inputs to save_initial_model"
            )
        count = len(next(iter(inputs.values())))
        batches = [
            self._run_batch(
                weights,
                inputs,
                torch.arange(start, start + self.row_count) % count,
                look_up_operator,
            )
            for start in range(0, count, self.row_count)
        ]
        return torch.cat(batches)[:count]

    def _run_batch(
        self,
        weights: Mapping[str, torch.Tensor],
        inputs: Tensors,
        row_indexes: torch.Tensor,
        look_up_operator: OperatorLookup,
    ) -> torch.Tensor:
        values: dict[str, Any] = {key: weights[name] for key, name in self.weights.items()}
        for key, (name, dtype, _) in self.inputs.items():
            values[key] = inputs[name][row_indexes].to(_decode_argument(dtype, {}))
        for key, (dtype, shape, items) in self.constants.items():
            values[key] = torch.tensor(items, dtype=_decode_argument(dtype, {})).reshape(shape)
        for key, (name, args, kwargs) in self.operations.items():
            values[key] = look_up_operator(name)(
                *_decode_argument(args, values),
                **{keyword: _decode_argument(item, values) for keyword, item in kwargs.items()},
            )
        output: torch.Tensor = values[self.output]
        return output


def _encode_argument(value: object) -> Any:
    if isinstance(value, fx.Node):
        return {"value": value.name}
    if isinstance(value, list | tuple):
        return [_encode_argument(item) for item in value]
    if isinstance(value, _ENUM_TYPES):
        return {"enum": str(value).removeprefix("torch.")}
    if isinstance(value, torch.device):
        return "cpu"
    if value is None or isinstance(value, int | float | str):
        return value
    raise InvalidModelError(f"a program cannot use an argument of type {type(value).__name__}")


def _decode_argument(encoded: Any, values: Mapping[str, Any]) -> Any:
    if isinstance(encoded, list):
        return [_decode_argument(item, values) for item in encoded]
    if not isinstance(encoded, dict):
        return encoded
    if "value" in encoded:
        return values[encoded["value"]]
    if not isinstance(member := vars(torch).get(encoded["enum"]), _ENUM_TYPES):
        raise InvalidModelError(f"a program cannot use torch.{encoded['enum']:.80}")
    return member


def decode_program(text: str) -> Program:
    try:
        program = Program(**decode_program_fields(text))
    except (ValueError, TypeError) as error:
        raise InvalidModelError(f"the model's program is malformed: {error}") from error
    if program.format_version != _FORMAT_VERSION:
        raise InvalidModelError(
            f"the model's program has format_version {program.format_version!r}, "
            f"expected {_FORMAT_VERSION}"
        )
    return program


class _NamedCall(nn.Module):
    def __init__(self, module: nn.Module, input_names: list[str]) -> None:
        super().__init__()
        self.module, self._input_names = module, input_names
        self.gradient_mode = GradientTraceMode()

    def forward(self, *inputs: torch.Tensor) -> torch.Tensor:
        with self.gradient_mode:
            return call_module(self.module, dict(zip(self._input_names, inputs, strict=True)))


def _check_block_operands(block: fx.Graph) -> None:
    """Raise if it modifies an operand or a view of one, whose later uses would be detached."""
    aliases = set(block.find_nodes(op="placeholder"))
    for node in block.nodes:
        if aliases.isdisjoint([*node.all_input_nodes[:1], node.kwargs.get("out")]):
            continue
        schema = getattr(node.target, "_schema", None)
        if schema and schema.is_mutable:
            raise InvalidModelError(
                f"forward modifies a tensor from outside a torch.no_grad() block with {node.target}"
            )
        if schema is None or any(result.alias_info for result in schema.returns):
            aliases.add(node)


def _inline_gradient_blocks(module: fx.GraphModule) -> None:
    """Replace each `torch.no_grad()` block by its operators, applied to detached tensors."""
    graph, detach = module.graph, torch.ops.aten.detach.default
    nodes: list[Any] = list(graph.nodes)
    for node in nodes:
        if str(node.target) == "wrap_with_autocast":
            raise InvalidModelError(
                "forward uses torch.autocast; enter it around the module's call"
            )
        if str(node.target) != "wrap_with_set_grad_enabled":
            continue
        is_enabled, block, *operands = node.args
        inner = getattr(module, block.target).graph
        with graph.inserting_before(node):
            if not is_enabled:
                _check_block_operands(inner)
                operands = [graph.call_function(detach, (operand,)) for operand in operands]
            placeholders = inner.find_nodes(op="placeholder")
            outputs: Any = graph.graph_copy(inner, dict(zip(placeholders, operands, strict=True)))
        for user in list(node.users):  # It keeps its name, which may be the program's output.
            user.target, user.args = torch.ops.aten.alias.default, (outputs[user.args[1]],)
        graph.erase_node(node)
        graph.erase_node(block)


def _trace_program(call: _NamedCall, inputs: Tensors, weights: Mapping[str, Any]) -> Program:
    exported = torch.export.export(call, tuple(inputs.values()), strict=False)
    _inline_gradient_blocks(exported.graph_module)
    program = Program(MIN_ROW_COUNT, {}, {}, [], {}, {}, exported.graph_signature.user_outputs[0])
    remaining_inputs = iter(inputs.items())
    for spec in exported.graph_signature.input_specs:
        key, target = spec.arg.name, spec.target
        if target is None:
            name, tensor = next(remaining_inputs)
            program.inputs[key] = name, _encode_argument(tensor.dtype), tensor.shape[1:]
        elif (name := normalize_name(target.removeprefix("module."))) in weights:
            program.weights[key] = name
            if spec.kind is InputKind.PARAMETER:
                program.parameter_names.append(name)
        elif isinstance(constant := exported.constants.get(target), torch.Tensor):
            items = constant.flatten().tolist()
            program.constants[key] = _encode_argument(constant.dtype), constant.shape, items
        else:
            raise InvalidModelError(f"the model file lacks tensor {name!r}")
    for node in exported.graph.nodes:
        if node.op not in ("placeholder", "output") and "_assert" not in str(node.target):
            get_operator(name := _GET_ITEM if node.target is operator.getitem else str(node.target))
            kwargs = {keyword: _encode_argument(item) for keyword, item in node.kwargs.items()}
            program.operations[node.name] = name, _encode_argument(node.args), kwargs
    return program


def _name_example_inputs(module: nn.Module, example_inputs: ExampleInputs) -> Tensors:
    if isinstance(example_inputs, Mapping):
        return name_inputs(module, (), example_inputs)
    args = [example_inputs] if isinstance(example_inputs, torch.Tensor) else example_inputs
    return name_inputs(module, args, {})


def _copy_without_opacus(module: nn.Module) -> nn.Module:
    """Opacus's hooks add operators to a trace, and fail in a backward pass in evaluation mode."""
    copy = copy_module(unwrap_module(module)).cpu()
    for layer in copy.modules():
        for handle in vars(layer).get("autograd_grad_sample_hooks", ()):
            handle.remove()
    return copy


def _repeat_rows(inputs: Tensors) -> Tensors:
    return {n: t.cpu()[torch.arange(MIN_ROW_COUNT) % len(t)] for n, t in inputs.items()}


def _encode_program(call: _NamedCall, inputs: Tensors, weights: Tensors) -> str:
    with torch.enable_grad():
        content = json.dumps(asdict(_trace_program(call, inputs, weights))).encode()
    return base64.b64encode(zlib.compress(content, 9)).decode()


def _export_program(module: nn.Module, inputs: Tensors, weights: Tensors) -> str:
    """Trace a copy of `module`, and check that the encoded program computes the same."""
    inputs = _repeat_rows(inputs)
    call = _NamedCall(_copy_without_opacus(module), list(inputs))
    with use_evaluation_mode(call):
        expected = call_module(call.module, {n: tensor.clone() for n, tensor in inputs.items()})
        if len(text := _encode_program(call, inputs, weights)) > _MAX_TEXT_BYTES:
            raise InvalidModelError(f"it has {len(text)} bytes; the limit is {_MAX_TEXT_BYTES}")
        copies = {name: tensor.detach().cpu().clone() for name, tensor in weights.items()}
        outputs = (program := decode_program(text)).compute_outputs(copies, inputs)
        torch.testing.assert_close(outputs, expected, rtol=1e-2, atol=1e-3, equal_nan=True)
        # A backward pass needs far more memory, so it runs only where the trace may be incomplete.
        if call.gradient_mode.has_gradient_control:
            check_gradients(call.module, program.compute_outputs, copies, inputs)
    return text


def _infer_example_inputs(module: nn.Module) -> torch.Tensor:
    """Return rows for a module with one input, whose first layer states the number of columns."""
    required_names = [
        p.name
        for p in inspect.signature(module.forward).parameters.values()
        if p.default is p.empty and p.kind not in (p.VAR_POSITIONAL, p.VAR_KEYWORD)
    ]
    if len(required_names) > 1:
        raise InvalidModelError(f"the module has several inputs: {', '.join(required_names)}")
    dtype = next((p.dtype for p in module.parameters() if p.is_floating_point()), None)
    for layer in module.modules():
        if isinstance(layer, nn.Linear):
            return torch.rand(MIN_ROW_COUNT, layer.in_features, dtype=dtype)
        if isinstance(layer, nn.BatchNorm1d):
            return torch.rand(MIN_ROW_COUNT, layer.num_features, dtype=dtype)
        if isinstance(layer, nn.LayerNorm):
            return torch.rand(MIN_ROW_COUNT, layer.normalized_shape[-1], dtype=dtype)
        # A model's own parameter, such as a temperature, does not make it a layer.
        if list(layer.parameters(recurse=False)) and not list(layer.children()):
            break
    raise InvalidModelError("the module's first layer is not Linear, BatchNorm1d or LayerNorm")


@contextmanager
def _isolate_trace() -> Iterator[None]:
    """The caller's inference mode would pass for that of the forward pass."""
    with (
        preserve_random_state(),
        warnings.catch_warnings(action="ignore"),
        torch.inference_mode(False),
    ):
        yield


def has_program(module: nn.Module, text: str) -> bool:
    """Return whether `module` exports to the program `text`. False if it cannot be exported."""
    with suppress(Exception), _isolate_trace():
        inputs = _repeat_rows(decode_program(text).create_zero_inputs())
        call = _NamedCall(_copy_without_opacus(module), list(inputs))
        # It is only traced: a collective in a forward pass of one rank would wait for the others.
        with use_evaluation_mode(call):
            exported = _encode_program(call, inputs, get_tensors(module))
        return normalize_program(exported) == normalize_program(text)
    return False


def export_program(
    module: nn.Module, example_inputs: ExampleInputs | None, weights: Tensors
) -> str | None:
    """Return the program of `module`, whose model file has `weights`.

    Without `example_inputs`, warn and return None if they cannot be inferred or the export fails.
    """
    try:
        with _isolate_trace():
            inputs = _infer_example_inputs(module) if example_inputs is None else example_inputs
            return _export_program(module, _name_example_inputs(module, inputs), weights)
    except Exception as error:  # Tracing runs the user's code.
        if example_inputs is not None:
            raise InvalidModelError(
                f"cannot export the model's program: {error!s:.500}. Omit example_inputs, and "
                "run `layerfair worker` with the model's class"
            ) from error
        logger.warning(
            "the model file has no program: %.500s. Pass example_inputs to save_initial_model, or "
            "else stand-ins need `layerfair worker` with the model's class, and a comparison with "
            "another model needs compare_challenger",
            error,
        )
        return None
