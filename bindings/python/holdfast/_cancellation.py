"""Ends blocking calls. Python runs signal handlers only in the main thread, and only between calls of the library."""

from __future__ import annotations

import itertools
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future
from typing import Callable

from . import _library
from ._errors import TIMEOUT_FLAG, Timeout

# The longest time for which the main thread blocks in a read, a write or an accept.
_SIGNAL_INTERVAL_MS = 200


class Cancellation:
    """Passed to calls, which raise Canceled once another thread has called cancel."""

    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._handles: set[int] = set()
        self._is_canceled = False

    def cancel(self) -> None:
        with self._lock:
            self._is_canceled = True
            for handle in self._handles:
                _library.close_handle(handle)

    def _run(self, handle: int, call: Callable[[], int]) -> int:
        """Runs call, which the library's cancellation handle limits."""
        with self._lock:
            self._handles.add(handle)
            if self._is_canceled:
                _library.close_handle(handle)
        try:
            return call()
        finally:
            with self._lock:
                self._handles.remove(handle)


def is_main_thread() -> bool:
    return threading.current_thread() is threading.main_thread()


def _is_exiting() -> bool:
    """Reports whether the atexit functions have begun. The main thread then counts as ended."""
    return not threading.main_thread().is_alive() and all(thread.daemon or not thread.is_alive() for thread in threading.enumerate())


def call_once(
    name: str,
    *arguments: object,
    timeout: float | None,
    cancellation: Cancellation | None,
    discard: Callable[[int], object] = int,
) -> int:
    """Makes a call that cannot be resumed. discard gets its result if a signal's exception has ended the wait."""
    timeout_ms = _library.to_milliseconds(timeout)
    handle = _library.call("new_cancellation")
    future: Future[int] = Future()

    def complete_future() -> None:
        try:
            limit = cancellation or Cancellation()
            future.set_result(limit._run(handle, lambda: _library.call(name, *arguments, timeout_ms, handle)))
        except Exception as error:
            future.set_exception(error)

    try:
        # From Python 3.12 on, an atexit function can start no thread.
        if is_main_thread() and not _is_exiting():
            threading.Thread(target=complete_future, daemon=True).start()
        else:
            complete_future()
        return future.result()
    except BaseException:
        future.add_done_callback(lambda done: done.exception() or discard(done.result()))
        raise
    finally:
        _library.close_handle(handle)


class Deadline:
    """One timeout for a series of calls that lose nothing when they time out."""

    def __init__(self, timeout: float | None) -> None:
        self._end = None if timeout is None else time.monotonic() + timeout

    def _compute_timeout_ms(self) -> int:
        timeout_ms = _library.to_milliseconds(None if self._end is None else max(0, self._end - time.monotonic()))
        return _SIGNAL_INTERVAL_MS if is_main_thread() and not 0 <= timeout_ms <= _SIGNAL_INTERVAL_MS else timeout_ms

    def _has_passed(self) -> bool:
        return self._end is not None and time.monotonic() >= self._end

    def _wait(self, name: str, handle: int) -> None:
        while True:
            try:
                _library.call(name, handle, self._compute_timeout_ms())
                return
            except Timeout:
                if self._has_passed():
                    raise

    def transfer(self, name: str, handle: int, *arguments: object) -> Iterator[int]:
        """Yields the result of a read, a write or an accept once, or raises an exception and has transferred nothing.

        The interpreter runs a signal handler after a call, at the start of a function and at a jump. Its exception would lose the result
        there. So nothing of that kind follows the library's function: an iterator calls it, and a `for` statement takes the result.
        The body of that statement must store or return the result without a call.
        """
        function, failure, is_main = _library.get_function(name), _library.Failure(), is_main_thread()
        # The main thread waits without transferring, so that a signal during the wait raises its exception from this call.
        is_input_polled = is_main and name != "write_part"
        least_result = 1 if name == "accept" else 0
        while True:
            if is_main and name == "write_part":
                self._wait("wait_writable", handle)
            timeout_ms = 0 if is_input_polled else self._compute_timeout_ms()
            for result in itertools.starmap(function, [(handle, *arguments, timeout_ms, failure)]):
                if result >= least_result:
                    yield result
            if not failure.flags & TIMEOUT_FLAG or self._has_passed():
                raise failure.create_error()
            if is_input_polled:
                self._wait("wait_readable", handle)
