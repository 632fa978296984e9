"""IEEE 754 arithmetic in a member's thread that flushes subnormal numbers to zero."""

import sys
from collections.abc import Iterator
from contextlib import contextmanager


@contextmanager
def preserve_subnormals() -> Iterator[None]:
    """Suspend `torch.set_flush_denormal(True)`, which also applies to the thread's NumPy calls."""
    torch = sys.modules.get("torch")
    if torch is None or sys.float_info.min / 2 > 0:
        yield
        return
    torch.set_flush_denormal(False)
    try:
        yield
    finally:
        torch.set_flush_denormal(True)
