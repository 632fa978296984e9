"""Recognize the optimizer steps that withhold nothing of the gradients that they read.

Another step may clip, mask or noise internally, and leave the private gradient in `grad`.
"""

import inspect
import sys
import traceback
from typing import Any

from torch.optim.optimizer import Optimizer

CONSENT_ATTRIBUTE = "layerfair_record_gradients"
# None of these packages has a privacy mechanism. See journal/gradient-recorder.md.
_KNOWN_PACKAGES = (
    "bitsandbytes.optim.",
    "lion_pytorch.",
    "prodigyopt.",
    "pytorch_optimizer.",
    "timm.optim.",
    "torch.distributed.optim.",
    "torch.optim.",
    "torch_optimizer.",
    "torchao.optim.",
    "transformers.optimization",
)
_DECORATOR_PACKAGES = ("torch.utils.", "torch._dynamo.")
# The code of PyTorch's wrapper that calls the hooks around a step function `func`.
_HOOK_WRAPPER_CODE = Optimizer.profile_hook_step(print).__code__


def has_known_step(optimizer: Optimizer) -> bool:
    """Return whether the gradients that `optimizer.step` starts with may be recorded."""
    if getattr(optimizer, CONSENT_ATTRIBUTE, False):
        return True
    inner_optimizers = list_inner_optimizers(optimizer)
    # Other wrappers are recorded through their inner optimizer. This one's has only a partition.
    is_sharded = type(optimizer).__name__ == "ZeroRedundancyOptimizer"
    return (
        _is_known_method(type(optimizer).step)
        and not _overrides_helper(optimizer)
        and all(is_sharded and has_known_step(inner) for inner in inner_optimizers)
    )


def hook_inherited_step(optimizer: Optimizer) -> bool:
    """Make a known `super().step()` call the step hooks, or return False if there is none."""
    bases = type(optimizer).__mro__[1:]
    base: Any = next(b for b in bases if _is_known_method(vars(b).get("step")))
    is_abstract = base is Optimizer or inspect.isabstract(base)
    if is_abstract or _overrides_helper(optimizer) or list_inner_optimizers(optimizer):
        return False
    # PyTorch does this for a class's first instance. It would run the member's own hooks twice.
    if not optimizer._optimizer_step_pre_hooks and not optimizer._optimizer_step_post_hooks:
        object.__new__(base)._patch_step_function()
    return hasattr(base.step, "hooked")


def classify_running_steps(optimizer: Optimizer) -> list[bool]:
    """Return whether each call of its `step` on the stack is known, innermost first."""
    has_consent = getattr(optimizer, CONSENT_ATTRIBUTE, False)
    return [
        has_consent or _is_known_method(frame.f_locals["func"])
        for frame, _ in traceback.walk_stack(sys._getframe())
        if frame.f_code is _HOOK_WRAPPER_CODE and frame.f_locals["args"][0] is optimizer
    ]


def list_inner_optimizers(optimizer: Optimizer) -> list[Optimizer]:
    lists = (v if isinstance(v, list | tuple) else [v] for v in vars(optimizer).values())
    return [item for items in lists for item in items if isinstance(item, Optimizer)]


def _overrides_helper(optimizer: Optimizer) -> bool:
    """Return whether a method that a known step may call, such as `_init_group`, is replaced."""
    return any(
        not hasattr(Optimizer, name) and not _is_known_method(getattr(optimizer, name))
        for base in type(optimizer).__mro__
        for name, method in vars(base).items()
        if _is_known_method(getattr(method, "__func__", method))
    )


def _is_known_method(method: Any) -> bool:
    def is_in_packages(function: object, packages: tuple[str, ...]) -> bool:
        # functools.wraps copies __module__ to a replacement, but not __globals__.
        return str(getattr(function, "__globals__", {}).get("__name__")).startswith(packages)

    packages = _KNOWN_PACKAGES + _DECORATOR_PACKAGES
    function = inspect.unwrap(method, stop=lambda wrapper: not is_in_packages(wrapper, packages))
    return is_in_packages(function, _KNOWN_PACKAGES)
