"""Modules from `torch.export`, whose mode is part of their graph, and whose `train` raises."""

import torch
from torch import fx, nn

from layerfair.errors import InvalidModelError

_MODE_ARGUMENT_NAMES = ("train", "training", "dropout_p")


def is_exported(module: nn.Module) -> bool:
    return str(getattr(module.train, "__module__", None)).startswith("torch.export.")


def _is_training_operation(node: fx.Node) -> bool:
    if (schema := getattr(node.target, "_schema", None)) is None:
        return False
    values = {argument.name: argument.default_value for argument in schema.arguments}
    values |= dict(zip(values, node.args, strict=False)) | dict(node.kwargs)
    if "norm" in schema.name and values.get("running_mean") is None:
        return False  # Without running statistics, both modes use the batch's.
    if flags := [values[name] for name in _MODE_ARGUMENT_NAMES if name in values]:
        return any(flags)
    return torch.Tag.nondeterministic_seeded in getattr(node.target, "tags", ())


def check_evaluation_graph(module: nn.Module) -> None:
    """Raise InvalidModelError if `module` applies dropout or updates running statistics."""
    graphs = [child.graph for child in module.modules() if isinstance(child, fx.GraphModule)]
    for node in (node for graph in graphs for node in graph.nodes):
        if _is_training_operation(node):
            raise InvalidModelError(
                f"the exported module runs {node.target} as in training, and cannot change its "
                "mode; pass the original module, or call eval() before torch.export"
            )
