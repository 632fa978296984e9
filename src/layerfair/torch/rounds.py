"""The iterator of `iterate_rounds`, which tells the member loop how each body ended."""

import logging
import sys
from collections.abc import Generator
from contextlib import suppress
from types import FrameType
from typing import Any, Literal, Self

from layerfair.torch.loop_body import Instruction, LoopBody, get_instruction

logger = logging.getLogger("layerfair.client")

# "last" is a completed body after which no version is requested.
BodyOutcome = Literal["completed", "interrupted", "last"]
Versions = Generator[int, BodyOutcome | None, None]


def _get_caller() -> FrameType | None:
    """Return the frame that called this function's caller."""
    return sys._getframe(1).f_back


class Rounds(Generator[int, None, None]):
    def __init__(self, versions: Versions) -> None:
        self._versions = versions
        self._body: LoopBody | None = None
        self._iteration_start: Instruction | None = None

    def __iter__(self) -> Self:
        self._iteration_start = get_instruction(_get_caller())
        if self._body:
            self._body.has_new_iteration = True
        return self

    def __next__(self) -> int:
        return self._resume(_get_caller())

    def send(self, value: None) -> int:
        return self._resume(_get_caller())

    def _resume(self, frame: FrameType | None) -> int:
        outcome: BodyOutcome | None = None
        if body := self._pop_body():
            outcome = "completed" if body.is_complete(frame) else "interrupted"
        version = self._versions.send(outcome)
        self._body = LoopBody(frame, self._iteration_start)
        return version

    def _pop_body(self) -> LoopBody | None:
        body, self._body = self._body, None
        if body:
            body.stop_tracing()
        return body

    def throw(self, *arguments: Any) -> int:
        self._pop_body()
        return self._versions.throw(*arguments)

    def close(self) -> None:
        """Upload the last training of a wrapper that has ended, such as `islice`."""
        self._end_loop(may_upload=True)

    def __del__(self) -> None:
        # Later than at the end of the `for` statement, the program may have changed the module.
        self._end_loop(self._body is not None and self._body.is_at_header(_get_caller()))

    def _end_loop(self, may_upload: bool) -> None:
        if (body := self._pop_body()) and body.has_traced_end():
            if may_upload and not body.has_unfinished_wrapper():
                with suppress(StopIteration):
                    self._versions.send("last")
            else:
                logger.warning(
                    "the last training was not uploaded, because a wrapper such as islice ended "
                    "the loop; use round_count or once"
                )
        self._versions.close()
