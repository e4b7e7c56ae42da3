"""Tells whether the program or a function has run to its end, and so has finished with what it leaves open."""

from __future__ import annotations

import dis
import sys
import threading
from collections.abc import Iterator
from types import CodeType, FrameType


class MainProgram:
    """The outermost frame of the main thread. The interpreter cannot finalize the globals of __main__ in order while this exists."""

    def __init__(self) -> None:
        self._frame = sys._current_frames().get(threading.main_thread().ident or 0)
        while self._frame is not None and self._frame.f_back is not None:
            self._frame = self._frame.f_back

    def has_returned(self) -> bool:
        """Is false after an exception, also after a SystemExit, which a signal handler can raise at any point."""
        # The interpreter has joined these threads, unless such an exception has ended that wait.
        if any(not thread.daemon and thread is not threading.main_thread() for thread in threading.enumerate()):
            return False
        return self._frame is not None and dis.opname[self._frame.f_code.co_code[self._frame.f_lasti]].startswith("RETURN_")


def _walk_program_frames() -> Iterator[FrameType]:
    """Yields the frames of this thread that are outside the binding, the innermost first."""
    frame: FrameType | None = sys._getframe()
    while frame is not None:
        if frame.f_globals.get("__package__") != __package__:
            yield frame
        frame = frame.f_back


def _is_leaving_exception_handler(frame: FrameType) -> bool:
    """Reports whether frame is releasing an exception that it has caught, or the variable of `except ... as`."""
    def get_operation(distance: int) -> str:
        offset = frame.f_lasti + 2 * distance
        return dis.opname[frame.f_code.co_code[offset]] if 0 <= offset < len(frame.f_code.co_code) else ""

    return get_operation(0) == "POP_EXCEPT" or get_operation(-2) == "POP_EXCEPT" and get_operation(1).startswith("DELETE_")


class CallStack:
    """The calls in progress at the close of a connection, and at its last write. It holds no frame, which would keep that frame's files alive."""

    def __init__(self) -> None:
        self._close_sites = {(frame.f_code, frame.f_lasti) for frame in _walk_program_frames()}
        self._write_sites: list[tuple[CodeType, int]] = []

    def record_writer(self) -> None:
        self._write_sites = [(frame.f_code, frame.f_lasti) for frame in _walk_program_frames()]

    def _may_own_file(self, code: CodeType) -> bool:
        """The file has passed from the innermost function of both stacks to the writer. A caller of that function may hold its exception."""
        closing_codes = {closing_code for closing_code, _ in self._close_sites}
        for writing_code, _ in self._write_sites:
            if writing_code is code or writing_code in closing_codes:
                return writing_code is code
        # The program's own wrapper may still hold all of the data.
        return not self._write_sites and code in closing_codes

    def is_released_normally(self) -> bool:
        """Reports, in a finalizer, whether one of the calls has just returned, or a function that may own the file drops it.

        After an exception, its traceback keeps the variables until the caller has left the call.
        """
        frame = next(_walk_program_frames(), None)
        if frame is None or _is_leaving_exception_handler(frame):
            return False
        site = frame.f_code, frame.f_lasti
        return site in self._close_sites or site in self._write_sites or self._may_own_file(frame.f_code)
