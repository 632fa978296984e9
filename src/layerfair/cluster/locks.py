"""Locks that keep the operator's commands from changing the same files at once."""

import logging
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from layerfair.client.state import lock_file

logger = logging.getLogger(__name__)

LOCK_FILE_NAME = ".lock"


@contextmanager
def lock_directory(directory: Path) -> Iterator[None]:
    """Wait for the other commands that have locked `directory`, and say so."""
    with ExitStack() as stack:
        try:
            stack.enter_context(lock_file(directory / LOCK_FILE_NAME, blocking=False))
        except BlockingIOError:
            logger.warning("Waiting for another command that changes %s.", directory)
            stack.enter_context(lock_file(directory / LOCK_FILE_NAME))
        yield
