"""The operators with which a worker runs a program. Measurements: journal/stand-in-speed.md."""

from collections.abc import Callable
from functools import cache
from typing import Any

import torch

from layerfair.torch.program import get_operator

# For a smaller weight, the conversions and their handovers of the GIL cost what oneDNN gains.
_MIN_ONEDNN_WEIGHT_SIZE = 512 * 512


def _compute_linear(
    input: torch.Tensor, weight: torch.Tensor, bias: torch.Tensor | None = None
) -> torch.Tensor:
    """`aten.linear` through oneDNN. PyTorch's default is MKL, which is half as fast on AMD CPUs."""
    parameters = [weight] if bias is None else [weight, bias]
    if (
        weight.ndim == 2
        and weight.numel() >= _MIN_ONEDNN_WEIGHT_SIZE
        and input.numel()
        and (bias is None or bias.shape == weight.shape[:1])
        and all(
            t.dtype == torch.float32 and t.layout == torch.strided for t in (input, *parameters)
        )
        and all(t.is_contiguous() for t in parameters)
    ):
        rows = input.reshape(-1, input.shape[-1]).to_mkldnn()
        outputs: torch.Tensor = torch.ops.aten.mkldnn_linear(rows, weight, bias).to_dense()
        return outputs.view(*input.shape[:-1], len(weight))
    return torch.nn.functional.linear(input, weight, bias)


def _has_fast_onednn() -> bool:
    is_available = torch.backends.mkldnn.is_available()  # type: ignore[no-untyped-call]
    return bool(is_available) and torch.backends.cpu.get_cpu_capability() == "AVX512"


@cache
def get_worker_operator(name: str) -> Callable[..., Any]:
    if name == "aten.linear.default" and _has_fast_onednn():
        return _compute_linear
    return get_operator(name)
