"""Exported and traced modules, whose mode is part of their graph."""

import inspect
from collections.abc import Iterator, Mapping
from functools import cache
from typing import Any

import torch
from torch import fx, nn

from layerfair.errors import InvalidModelError

_MODE_ARGUMENT_NAMES = ("train", "training", "use_input_stats", "dropout_p")
_PROBABILITY_ARGUMENT_NAMES = ("p", "dropout", "dropout_p")
_SAMPLING_HINT = (
    ". If the model must sample in evaluation mode too, set model.layerfair_allow_sampling = True"
)


def is_exported(module: nn.Module) -> bool:
    """Return whether `module` is from `torch.export`, and has a `train` that raises."""
    return str(getattr(module.train, "__module__", None)).startswith("torch.export.")


@cache
def _is_sampling_operator(name: str) -> bool:
    """Return whether `aten::name` draws random numbers, and has no argument that disables that."""
    packet: Any = getattr(torch.ops.aten, name, None)
    overloads = [getattr(packet, key) for key in getattr(packet, "overloads", list)()]
    return any(
        torch.Tag.nondeterministic_seeded in overload.tags
        and not any(item.name in _MODE_ARGUMENT_NAMES for item in overload._schema.arguments)
        for overload in overloads
    )


def _is_training_operation(name: str, arguments: Mapping[str, Any], is_random: bool) -> bool:
    is_normalization = "batch_norm" in name or "instance_norm" in name
    if is_normalization and arguments.get("running_mean") is None:
        return False  # Without running statistics, both modes use the batch's.
    if flags := [arguments[key] for key in _MODE_ARGUMENT_NAMES if key in arguments]:
        is_enabled = isinstance(flags[0], int | float) and bool(flags[0])
        return is_enabled and 0 not in map(arguments.get, _PROBABILITY_ARGUMENT_NAMES)
    return is_random


def _iterate_fx_operations(graph: fx.Graph) -> Iterator[tuple[str, dict[str, Any], bool]]:
    for node in graph.nodes:
        if schema := getattr(node.target, "_schema", None):
            name = str(node.target)
            arguments = {argument.name: argument.default_value for argument in schema.arguments}
            is_random = torch.Tag.nondeterministic_seeded in getattr(node.target, "tags", ())
        elif inspect.isfunction(node.target):  # `symbolic_trace` keeps torch.nn.functional.
            name = node.target.__name__
            arguments = dict.fromkeys(inspect.signature(node.target).parameters)
            is_random = name == "gumbel_softmax" or _is_sampling_operator(name)
        else:
            if node.op in ("call_function", "call_method"):  # A built-in has no signature.
                name = getattr(node.target, "__name__", str(node.target))
                yield name, dict(node.kwargs), _is_sampling_operator(name)
            continue
        arguments |= dict(zip(arguments, node.args, strict=False)) | dict(node.kwargs)
        yield name, arguments, is_random


def _iterate_script_operations(graph: Any) -> Iterator[tuple[str, dict[str, Any], bool]]:
    """Omit the operations in branches, which may depend on the mode."""
    for node in graph.nodes():
        if node.kind() == "prim::Loop":
            for block in node.blocks():
                yield from _iterate_script_operations(block)
        if node.kind().startswith("aten::") and node.schema().startswith("aten::"):
            names = (argument.name for argument in torch._C.parse_schema(node.schema()).arguments)
            arguments = {
                name: value.toIValue() if value.node().kind() == "prim::Constant" else value
                for name, value in zip(names, node.inputs(), strict=False)
            }
            name = node.kind().removeprefix("aten::")
            yield name, arguments, _is_sampling_operator(name)


def _iterate_operations(module: nn.Module) -> Iterator[tuple[str, dict[str, Any], bool]]:
    """Yield the name, arguments and randomness of each operation of the graphs in `module`."""
    if isinstance(module, torch.jit.ScriptModule) and module._c._has_method("forward"):
        # A submodule counts only where it is called, which may be in a branch.
        method = module._c._get_method("forward")  # Mixed precision wraps the attribute.
        yield from _iterate_script_operations(method.inlined_graph)
        return
    is_script = isinstance(module, torch.jit.ScriptModule)
    if not is_script and isinstance(graph := getattr(module, "graph", None), fx.Graph):
        yield from _iterate_fx_operations(graph)
    for child in module.children():
        yield from _iterate_operations(child)


def check_evaluation_graphs(module: nn.Module) -> None:
    """Raise InvalidModelError if a graph in `module` adds noise or updates statistics.

    A graph that samples by design, as a VAE does, equals one that was traced in training mode.
    """
    may_sample = any(getattr(m, "layerfair_allow_sampling", False) for m in module.modules())
    for name, arguments, is_random in _iterate_operations(module):
        if _is_training_operation(name, arguments, is_random and not may_sample):
            has_mode = _is_training_operation(name, arguments, False)
            raise InvalidModelError(
                f"the module's graph runs {name} as in training, and cannot change its mode; "
                "pass the original module, or call eval() before torch.export or the trace"
                + ("" if has_mode else _SAMPLING_HINT)
            )
