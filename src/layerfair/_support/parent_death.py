"""End a child process when its parent exits, even if the child is stopped. Linux only."""

import ctypes
import os
import signal
from collections.abc import Callable

_PR_SET_PDEATHSIG = 1


def create_parent_death_hook() -> Callable[[], None]:
    """Return a function for a child of this process to call just after the fork."""
    prctl, parent_pid = ctypes.CDLL(None).prctl, os.getpid()

    def request_kill_on_parent_death() -> None:
        prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        if os.getppid() != parent_pid:
            os._exit(1)

    return request_kill_on_parent_death
