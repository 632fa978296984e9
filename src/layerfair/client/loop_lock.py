"""At most one member loop uses a state directory at a time."""

import logging
import os
import threading
from collections.abc import Generator, Iterator
from contextlib import ExitStack, closing
from dataclasses import dataclass
from pathlib import Path

from layerfair.client.state import lock_file, translate_write_errors

logger = logging.getLogger("layerfair.client")


@dataclass(frozen=True)
class _SuspendedLoop:
    """A loop that has yielded a version. Closing `resources` ends it and releases its lock."""

    thread: threading.Thread
    once: bool
    resources: ExitStack


# Keyed by process ID too, because a forked child must not release its parent's lock.
_suspended_loops: dict[tuple[int, Path], _SuspendedLoop] = {}


def iterate_exclusively(
    state_directory: Path, versions: Generator[int, None, None], once: bool
) -> Iterator[int]:
    """Yield `versions` under the directory's lock. If it is held, wait, or with `once` return.

    A generator whose consumer was interrupted keeps the lock for as long as a variable or a
    traceback refers to it. Its own thread cannot wait for it, so a new loop there replaces it. A
    loop with `once` does not wait, and so replaces no continuous loop.
    """
    lock_path = state_directory.resolve() / "member.lock"
    key, thread = (os.getpid(), lock_path), threading.current_thread()
    if previous := _suspended_loops.get(key):
        is_abandoned = previous.thread is thread or not previous.thread.is_alive()
        if is_abandoned and (previous.once or not once):
            _suspended_loops.pop(key, None)
            previous.resources.close()
    with ExitStack() as resources:
        with translate_write_errors(state_directory):
            try:
                resources.enter_context(lock_file(lock_path, blocking=False))
            except BlockingIOError:
                action = "exiting" if once else "waiting for it to exit"
                logger.warning("another member loop is using %s; %s", state_directory, action)
                if once:
                    return
                resources.enter_context(lock_file(lock_path))
        for version in resources.enter_context(closing(versions)):
            loop = _SuspendedLoop(threading.current_thread(), once, resources)
            _suspended_loops[key] = loop
            try:
                yield version
            finally:
                if is_current := _suspended_loops.get(key) is loop:
                    del _suspended_loops[key]
            if not is_current:
                raise RuntimeError(
                    f"a later member loop with the state directory {state_directory} replaced "
                    f"this one, whose training of version {version} was not sent"
                )
