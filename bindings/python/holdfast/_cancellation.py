"""Ends blocking calls. Python runs signal handlers only in the main thread, and only between calls of the library."""

from __future__ import annotations

import threading
import time
from concurrent.futures import Future
from typing import Callable

from . import _library
from ._errors import Closed, Timeout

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


def _is_main_thread() -> bool:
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
        if _is_main_thread() and not _is_exiting():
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

    def call(self, name: str, *arguments: object) -> int:
        while True:
            remaining = None if self._end is None else max(0, self._end - time.monotonic())
            timeout_ms = _library.to_milliseconds(remaining)
            is_last_call = not _is_main_thread() or 0 <= timeout_ms <= _SIGNAL_INTERVAL_MS
            try:
                return _library.call(name, *arguments, timeout_ms if is_last_call else _SIGNAL_INTERVAL_MS)
            except Timeout:
                if is_last_call:
                    raise
            except Closed:
                # The exit closes every connection. A daemon thread then ends silently, as one that is blocked on a socket does.
                if _is_exiting() and not _is_main_thread():
                    raise SystemExit from None
                raise
