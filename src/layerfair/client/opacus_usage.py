"""Decide, before its first training, whether a program may start Opacus in the loop's body."""

import sys
from importlib.util import find_spec


def may_start_opacus() -> bool:
    """Return whether Opacus is installed. A program's source does not show all of its imports."""
    return sys.modules.get("opacus") is not None or find_spec("opacus") is not None
