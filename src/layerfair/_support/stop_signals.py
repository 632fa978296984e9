"""Signal handlers that only set a flag.

A handler runs between any two bytecodes. One that raises can leak a lock, such as that of
`Popen.poll`, and one that takes a lock can deadlock.
"""

import signal
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass


@dataclass
class StopFlag:
    signal_number: int = 0
    """The first signal that was received, or 0."""

    def exit_if_set(self, status: int | None = None) -> None:
        """Raise SystemExit after a signal, by default with a shell's status for that signal."""
        if self.signal_number:
            raise SystemExit(128 + self.signal_number if status is None else status)


@contextmanager
def catch_signals(*signal_numbers: int) -> Iterator[StopFlag]:
    """Record the signals during the block. SIGHUP stays ignored under `nohup`."""
    flag = StopFlag()

    def set_flag(signal_number: int, _: object) -> None:
        flag.signal_number = flag.signal_number or signal_number

    previous_handlers = {
        number: signal.signal(number, set_flag)
        for number in map(signal.Signals, signal_numbers)
        if number.name != "SIGHUP" or signal.getsignal(number) != signal.SIG_IGN
    }
    try:
        yield flag
    finally:
        for number, handler in previous_handlers.items():
            signal.signal(number, handler)
