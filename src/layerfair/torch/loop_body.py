"""Determine whether the body of the `for` statement that received a version ran to its end.

The iterator's own calls do not show it: after an interrupted body, a kept `enumerate` calls only
`__next__`, and after a completed one, the next `islice` calls `__iter__` first. A statement that
iterates over a wrapper is therefore traced. See journal/bugs/resumed-iterator-uploads.md.
"""

import dis
import inspect
import sys
import threading
import traceback
from functools import lru_cache
from types import CodeType, FrameType
from typing import Any

_INSTRUCTION_BYTES = 2
_ASYNC_FLAGS = inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR

Instruction = tuple[CodeType, int]


class _ThreadState(threading.local):
    def __init__(self) -> None:
        self.bodies: list[LoopBody] = []


_thread_state = _ThreadState()


def _trace_call(frame: FrameType, event: str, argument: Any) -> None:
    """Trace no new frame. Python reports a frame's events only while its thread has a tracer."""


def _trace_frame(frame: FrameType, event: str, argument: Any) -> None:
    for body in list(_thread_state.bodies):
        body.record_event(frame, event, argument)


def get_instruction(frame: FrameType | None) -> Instruction | None:
    return None if frame is None else (frame.f_code, frame.f_lasti)


def _get_operation(code: CodeType, offset: int) -> str:
    return dis.opname[code.co_code[offset]]


@lru_cache(maxsize=16)
def _find_end_offsets(code: CodeType, offset: int) -> frozenset[int]:
    """Return where a body's end is reported, or nothing unless `offset` is a `for` statement's."""
    if _get_operation(code, start := offset) != "FOR_ITER":
        return frozenset()
    while _get_operation(code, start - _INSTRUCTION_BYTES) == "EXTENDED_ARG":
        start -= _INSTRUCTION_BYTES
    # Since Python 3.13, a jump within one line is reported at its source.
    jumps = (i for i in dis.get_instructions(code) if i.opname == "JUMP_BACKWARD")
    return frozenset([start, offset, *(jump.offset for jump in jumps if jump.argval == start)])


def _is_wrapper(frame: FrameType) -> bool:
    """Return whether the frame may pass the version on to its caller."""
    return bool(frame.f_code.co_flags & inspect.CO_GENERATOR) or frame.f_code.co_name == "__next__"


def _may_continue_training(frame: FrameType) -> bool:
    """Return whether `frame`, which is requesting a version, may train after it passed that on.

    A generator can add noise after its `yield`. A progress bar or a generator expression cannot.
    """
    is_progress_bar = str(frame.f_globals.get("__name__")).startswith("tqdm.")
    return not (is_progress_bar or frame.f_code.co_name == "<genexpr>")


def _find_previous_offset(code: CodeType, offset: int) -> int:
    offsets = range(offset - _INSTRUCTION_BYTES, -1, -_INSTRUCTION_BYTES)
    return next((other for other in offsets if _get_operation(code, other) != "CACHE"), -1)


class LoopBody:
    """The use of one version by `frame`, which is calling `__next__`.

    `iteration_start` is the instruction that last called `__iter__`. No frame is referenced, since
    its variables would keep the iterator, and so the member loop's lock, alive.
    """

    def __init__(self, frame: FrameType | None, iteration_start: Instruction | None) -> None:
        self.has_new_iteration = False
        self._end_offsets: dict[int, frozenset[int]] = {}  # By ID, of the frames that are traced.
        self._has_ended: dict[int, bool] = {}  # By frame ID, of each traced `for` statement's body.
        self._header_line: tuple[CodeType, int] | None = None  # Of the outermost one.
        self._requester_id: int | None = None  # Of the frame that has not run since its request.
        self._training_frame_ids: set[int] = set()  # See `_may_continue_training`.
        self._untraced_header: Instruction | None = None
        self._thread_bodies = _thread_state.bodies
        if frame is None:
            return
        header_offset = min(_find_end_offsets(frame.f_code, frame.f_lasti), default=0)
        previous_offset = _find_previous_offset(frame.f_code, header_offset)
        # Without a wrapper, each new `for` calls `__iter__`.
        is_direct = iteration_start == (frame.f_code, previous_offset)
        can_trace = sys.gettrace() in (None, _trace_call)
        if header_offset and (is_direct or not can_trace) and not _is_wrapper(frame):
            self._untraced_header = get_instruction(frame)
        elif can_trace and self._observe_frame(frame):
            self._thread_bodies.append(self)
            sys.settrace(_trace_call)

    def _observe_frame(self, frame: FrameType | None) -> bool:
        """Trace `frame`, or return False if it requests versions without a `for` statement."""
        if frame is None:
            return False
        if not ((offsets := _find_end_offsets(frame.f_code, frame.f_lasti)) or _is_wrapper(frame)):
            return False
        self._end_offsets[id(frame)], frame.f_trace = offsets, _trace_frame
        self._requester_id = id(frame)
        if _may_continue_training(frame):
            self._training_frame_ids.add(id(frame))
        if offsets:
            self._has_ended[id(frame)], self._header_line = False, (frame.f_code, frame.f_lineno)
        return True

    def record_event(self, frame: FrameType, event: str, argument: Any) -> None:
        if (offsets := self._end_offsets.get(key := id(frame))) is None:
            return
        if key == self._requester_id:
            self._requester_id = None
        if event == "line" and offsets:
            self._has_ended[key] = frame.f_lasti in offsets
            if self._has_ended[key]:
                del self._end_offsets[key]
                self._training_frame_ids.discard(key)
        elif event == "exception" and argument[0] is GeneratorExit:
            del self._end_offsets[key]
        elif event == "return" and not frame.f_code.co_flags & _ASYNC_FLAGS:
            is_yield = _get_operation(frame.f_code, frame.f_lasti) in ("YIELD_VALUE", "RESUME")
            if _is_wrapper(frame) and (is_yield or argument is not None):
                self._has_ended.pop(key, None)
                if not self._observe_frame(frame.f_back):  # Another thread may resume the wrapper.
                    self._end_offsets.clear()
                    self._has_ended.clear()
            if not is_yield:
                self._end_offsets.pop(key, None)
        if not self._end_offsets:
            self.stop_tracing()

    def has_traced_end(self) -> bool:
        return bool(self._has_ended) and all(self._has_ended.values())

    def has_unfinished_wrapper(self) -> bool:
        return bool(self._training_frame_ids)

    def is_complete(self, frame: FrameType | None) -> bool:
        """Return whether the body has ended, now that `frame` requests the next version."""
        if self._has_ended:  # A wrapper such as `filter` requests again before a body has begun.
            return all(ended or key == self._requester_id for key, ended in self._has_ended.items())
        is_same_statement = self._untraced_header in (None, get_instruction(frame))
        return is_same_statement and not self.has_new_iteration

    def is_at_header(self, frame: FrameType | None) -> bool:
        """Return whether the traced `for` statement itself is among the callers of `frame`."""
        stack = traceback.walk_stack(frame)
        return any((caller.f_code, line) == self._header_line for caller, line in stack)

    def stop_tracing(self) -> None:
        if self in self._thread_bodies:
            self._thread_bodies.remove(self)
        if not _thread_state.bodies and sys.gettrace() is _trace_call:
            sys.settrace(None)
