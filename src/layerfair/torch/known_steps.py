"""Recognize the optimizer steps that withhold nothing of the gradients that they read.

Another step may clip, mask or noise internally, and leave the private gradient in `grad`.
"""

import inspect
import sys
import traceback
from collections.abc import Callable, Mapping
from functools import cache, wraps
from typing import Any, cast

import torch
from torch.optim.optimizer import (
    Optimizer,
    _global_optimizer_post_hooks,
    _global_optimizer_pre_hooks,
)

CONSENT_ATTRIBUTE = "layerfair_record_gradients"
_RESTRICTED_ATTRIBUTE = "layerfair_is_restricted"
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
# These apply a mask inside their step.
_MASKING_MODULES = {f"pytorch_optimizer.optimizer.{name}" for name in ("magma", "sara", "spam")}
_DECOUPLING_KEYS = (
    "decouple",
    "decouple_weight_decay",
    "decoupled",
    "decoupled_decay",
    "decoupled_weight_decay",
    "weight_decouple",
)
# Classes of other packages that have an L2 penalty and none of those keys.
_L2_CLASS_NAMES = {
    "AccSGD", "AdaBound", "AggMo", "Apollo", "DiffGrad", "LARS", "MADGRAD", "NAdamLegacy", "PID",
    "SWATS", "Shampoo", "Yogi",
}  # fmt: skip
# These decay the weights outside the gradient, whatever their keys say.
_DECOUPLED_CLASS_NAMES = {
    "Adan", "DAdaptAdan", "DAdaptSGD", "Kron", "Lamb", "NovoGrad", "NvNovoGrad",
}  # fmt: skip
_DECORATOR_PACKAGES = ("torch.utils.", "torch._dynamo.", __name__)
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
        and not has_observed_inner_step(optimizer)
    )


def has_observed_inner_step(optimizer: Optimizer) -> bool:
    """Return whether the member's code runs around an inner optimizer's step, inside this one's."""
    return not getattr(optimizer, CONSENT_ATTRIBUTE, False) and any(
        "step" in vars(inner) or _has_member_hooks(inner)
        for inner in list_inner_optimizers(optimizer)
    )


def _has_member_hooks(optimizer: Optimizer) -> bool:
    hooks = [getattr(optimizer, f"_optimizer_step_{kind}_hooks", ()) for kind in ("pre", "post")]
    return any(hooks) or _has_global_member_hooks()


def _has_global_member_hooks() -> bool:
    """One global hook is the recorder's."""
    return len(_global_optimizer_pre_hooks) + len(_global_optimizer_post_hooks) > 1


@cache
def find_algorithm(optimizer_class: type) -> type:
    """Return the nearest class from a known package, whose learning rates a subclass shares."""
    bases = (b for b in optimizer_class.__mro__ if b is not Optimizer and not inspect.isabstract(b))
    return next((b for b in bases if b.__module__.startswith(_KNOWN_PACKAGES)), optimizer_class)


def has_l2_penalty(optimizer: Optimizer, group: Mapping[str, Any]) -> bool:
    """Return whether the group's `weight_decay` is known to be part of the gradient."""
    algorithm = find_algorithm(cast(type, type(optimizer)))
    names = {b.__name__ for b in algorithm.__mro__ if b.__module__.startswith("torch.optim.")}
    if (
        not names.isdisjoint({"Adafactor", "AdamW", "Muon"})
        or algorithm.__name__ in _DECOUPLED_CLASS_NAMES
    ):
        return False
    if (keys := group.keys() & _DECOUPLING_KEYS) or names != {"Optimizer"}:
        return not any(group[key] for key in keys)
    return (
        group.get("weight_decay_type") in ("grad", "l2")
        or getattr(optimizer, "_weight_decouple", None) is False
        or (
            algorithm.__name__ in _L2_CLASS_NAMES
            and algorithm.__module__.startswith(_KNOWN_PACKAGES)
        )
    )


def hook_inherited_step(optimizer: Optimizer) -> bool:
    """Make a known `super().step()` call the step hooks, or return False if there is none."""
    bases = type(optimizer).__mro__[1:]
    base: Any = next(b for b in bases if _is_known_method(vars(b).get("step")))
    is_abstract = base is Optimizer or inspect.isabstract(base)
    if is_abstract or _overrides_helper(optimizer) or list_inner_optimizers(optimizer):
        return False
    if hasattr(base.step, "hooked"):  # PyTorch does that for a class's first instance.
        return True
    if not _has_only_restricted_hooks(optimizer):
        return False
    if base.step.__globals__ is not globals():
        base.step = _wrap_inherited_step(base.step)
    return True


def restrict_to_known_step(hook: Callable[..., Any]) -> Callable[..., Any]:
    """Return a hook for the known `super().step()` of an unknown step."""

    def call_hook(optimizer: Optimizer, *arguments: object) -> Any:
        return hook(optimizer, *arguments) if _is_in_known_step(optimizer) else None

    setattr(call_hook, _RESTRICTED_ATTRIBUTE, True)
    return call_hook


def _is_in_known_step(optimizer: Optimizer) -> bool:
    return any(classify_running_steps(optimizer)[:1])


def _has_only_restricted_hooks(optimizer: Optimizer) -> bool:
    hooks = optimizer._optimizer_step_pre_hooks | optimizer._optimizer_step_post_hooks
    is_restricted = all(hasattr(hook, _RESTRICTED_ATTRIBUTE) for hook in hooks.values())
    return is_restricted and not _has_global_member_hooks()


def _wrap_inherited_step(step: Callable[..., Any]) -> Callable[..., Any]:
    """Like PyTorch's wrapper, which alone would run the member's own hooks a second time."""
    hooked_step = Optimizer.profile_hook_step(step)

    def needs_hooks(optimizer: Optimizer) -> bool:
        return _has_only_restricted_hooks(optimizer) and not _is_in_known_step(optimizer)

    needs_hooks = torch.compiler.disable(needs_hooks)  # type: ignore[no-untyped-call]

    @wraps(step)
    def call_step(self: Optimizer, *arguments: Any, **keywords: Any) -> Any:
        is_recorded = getattr(self, "_optimizer_step_pre_hooks", None) and needs_hooks(self)
        return (hooked_step if is_recorded else step)(self, *arguments, **keywords)

    return call_step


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
        name = str(getattr(function, "__globals__", {}).get("__name__"))
        return name.startswith(packages) and name not in _MASKING_MODULES

    packages = _KNOWN_PACKAGES + _DECORATOR_PACKAGES
    function = inspect.unwrap(method, stop=lambda wrapper: not is_in_packages(wrapper, packages))
    return is_in_packages(function, _KNOWN_PACKAGES)
