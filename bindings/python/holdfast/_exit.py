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


class CallStack:
    """The calls in progress at the close of a connection. It holds no frame, which would keep that frame's files alive."""

    def __init__(self) -> None:
        self._call_sites = {(frame.f_code, frame.f_lasti) for frame in _walk_program_frames()}
        self._writer_code: CodeType | None = None

    def record_writer(self) -> None:
        self._writer_code = next((frame.f_code for frame in _walk_program_frames()), None)

    def is_released_normally(self) -> bool:
        """Reports, in a finalizer, whether one of the calls has just returned, or the function that wrote last still runs.

        After an exception, its traceback keeps the variables until the caller has left the call.
        """
        frame = next(_walk_program_frames(), None)
        return frame is not None and ((frame.f_code, frame.f_lasti) in self._call_sites or frame.f_code is self._writer_code)
