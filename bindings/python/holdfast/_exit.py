"""Tells whether the program has run to its end, and so has finished with the connections that it leaves open."""

from __future__ import annotations

import dis
import sys
import threading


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
