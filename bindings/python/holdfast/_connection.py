"""Connections and listeners, with the methods of a socket."""

from __future__ import annotations

import atexit
import contextlib
import ctypes
import socket
import sys
import threading
import warnings
import weakref
from collections.abc import Iterator, Sequence
from types import TracebackType
from typing import IO, Any, TypeVar, Union

from . import _library
from ._cancellation import Deadline, is_main_thread
from ._errors import Closed
from ._exit import CallStack, MainProgram
from ._files import has_unfinished_write, open_file
from ._wrappers import find_wrappers, get_innermost_file

Buffer = Union[bytes, bytearray, memoryview]
_Self = TypeVar("_Self", bound="_Socket")

# The most that one call copies. It exceeds the largest datagram.
_CHUNK_SIZE = 1 << 18
_EXIT_FLUSH_TIMEOUT = 30.0
# These leave a `with` block and print no traceback, so a warning reports the reset that they cause.
SILENT_EXCEPTIONS = (SystemExit, GeneratorExit)


def abandon_handle(handle: int, is_reported: bool) -> None:
    """Delivers the queued data of a connection that the program has not finished, or of each of a client's, and then resets it."""
    if _library.abandon_handle(handle) > 0 and is_reported:
        warnings.warn("a holdfast.Connection was not closed, so its peer reads a reset after the data", RuntimeWarning)


class _Socket(_library.HandleOwner):
    def __init__(self, handle: int, client: object) -> None:
        self._handle = handle
        self._client = client
        self._timeout = socket.getdefaulttimeout()
        # The finalizer keeps the client open until it has run. Listener.accept replaces the list's element.
        self._finalized_handles = handles = [handle]
        self._finalizer = weakref.finalize(self, lambda _: abandon_handle(handles[0], is_reported=True), client)
        self._finalizer.atexit = False

    def settimeout(self, timeout: float | None) -> None:
        """Limits each later blocking call. The object stays usable after a Timeout."""
        _library.to_milliseconds(timeout)
        self._timeout = timeout

    def gettimeout(self) -> float | None:
        return self._timeout

    def close(self) -> None:
        """Ends the calls of other threads. A connection's queued data is still delivered."""
        _library.close_handle(self._handle)
        self._finalizer.detach()

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None) -> None:
        self.close()


class Connection(_Socket):
    """A byte stream or a flow of datagrams. It survives the loss of routers and controllers."""

    def __init__(self, handle: int, client: object) -> None:
        super().__init__(handle, client)
        # This says for the ID of each open raw file whether it is writable.
        self._open_files: dict[int, bool] = {}
        # This has every layer of each output file.
        self._output_files: weakref.WeakSet[Any] = weakref.WeakSet()
        self._is_closing = self._is_unfinished = self._is_reset_reported = False
        # This is set while only its files keep a closed connection open, and nothing has been written since the close.
        self._is_complete = False
        # This is set in place of _is_complete if another thread that had written was alive at the close.
        self._is_complete_after_join = False
        self._writers: weakref.WeakSet[threading.Thread] = weakref.WeakSet()
        # The second is set once a thread other than the main thread has written.
        self._has_writer = self._has_other_writer = False
        # This is set by a close that leaves an output file open.
        self._closing_stack: CallStack | None = None
        # This says that the program has left such a file to its finalizer, and possibly by an exception.
        self._has_abandoned_file = False
        # This says that a sendall has failed after a part of its data. No caller can know which part to send again.
        self._has_partial_write = False

    def recv(self, size: int) -> bytes:
        """Returns b"" only after every byte that the peer wrote, or after SHUT_RD. Any other end raises ConnectionReset."""
        if size < 0:
            raise ValueError(f"size={size}, expected at least 0")
        # A pointer's slice is a bytes object, and makes no ctypes type for each size.
        buffer = bytearray(min(size, _CHUNK_SIZE) or 1)
        pointer: Any = ctypes.pointer(ctypes.c_char.from_buffer(buffer))
        for count in Deadline(self._timeout).transfer("read", self._handle, pointer, min(size, _CHUNK_SIZE)):
            return pointer[:count]  # type: ignore[no-any-return]
        raise AssertionError

    def recv_into(self, buffer: bytearray | memoryview, size: int = 0) -> int:
        view = memoryview(buffer).cast("B")
        if not 0 <= size <= len(view):
            raise ValueError(f"size={size}, expected 0 to the buffer's {len(view)}")
        for count in self._read_into(view[: size or len(view)]):
            return count
        raise AssertionError

    def _read_into(self, view: memoryview) -> Iterator[int]:
        pointer = ctypes.byref(ctypes.c_char.from_buffer(view)) if view else None
        return Deadline(self._timeout).transfer("read", self._handle, pointer, len(view))

    def send(self, data: Buffer) -> int:
        self._record_writer()
        for count in self._write(memoryview(data).cast("B"), 0, Deadline(self._timeout)):
            return count
        raise AssertionError

    def sendall(self, data: Buffer) -> None:
        """If it ends after queuing a part of data, closing the connection or its output resets it."""
        view, deadline = memoryview(data).cast("B"), Deadline(self._timeout)
        self._record_writer()
        offset = 0
        try:
            while True:
                for count in self._write(view[offset:], len(view) - offset, deadline):
                    offset += count
                    break
                if offset == len(view):
                    return
        except BaseException:
            self._has_partial_write = self._has_partial_write or 0 < offset < len(view)
            raise

    def _write(self, view: memoryview, remaining_size: int, deadline: Deadline) -> Iterator[int]:
        chunk = view[:_CHUNK_SIZE].tobytes()
        return deadline.transfer("write_part", self._handle, chunk, len(chunk), sys.maxsize if self._has_partial_write else remaining_size)

    def _record_writer(self, has_new_data: bool = True) -> bool:
        """Returns whether the exit has begun, from when on a file must not hold data back. A flush has no new data."""
        thread = threading.current_thread()
        if thread not in self._writers:
            _USED_CONNECTIONS[self._handle] = self
            self._has_writer, self._has_other_writer = True, self._has_other_writer or not is_main_thread()
            self._writers.add(thread)
        if has_new_data:
            self._is_complete_after_join = False
            if self._closing_stack:
                self._closing_stack.record_writer()
            if _is_exiting or self._is_complete:
                self._is_complete = False
                self._update_exit_action()
        return _is_exiting

    def _has_other_live_writer(self) -> bool:
        return any(thread is not threading.current_thread() and thread in self._writers for thread in threading.enumerate())

    def _has_open_output_file(self) -> bool:
        return any(self._open_files.values())

    def _get_file_timeout(self) -> float | None:
        """Keeps a file that the interpreter's finalization flushes from blocking the exit without a limit."""
        if not sys.is_finalizing():
            return self._timeout
        return 0 if self._is_unfinished else _EXIT_FLUSH_TIMEOUT

    def _list_output_files(self) -> list[Any]:
        """Omits the files that are closed, or detached from their buffer."""
        files = []
        for file in list(self._output_files):
            with contextlib.suppress(ValueError):
                if not file.closed:
                    files.append(file)
        return files

    def _flush_files(self, wrappers: Sequence[Any], timeout: float | None) -> None:
        """Flushes wrappers, which are of _find_own_wrappers, and the files. Leaves the connection unfinished if one may still hold data."""
        files = [*wrappers, *self._list_output_files()]
        # This timeout also limits a write that another thread begins after the check below.
        own_timeout, self._timeout = self._timeout, timeout
        try:
            # The flush would wait for another thread that is blocked in the file.
            if self._has_other_live_writer() and any(map(has_unfinished_write, files)):
                self._is_unfinished = True
                return
            for file in files:
                # Another thread may have closed the file meanwhile.
                with contextlib.suppress(ValueError):
                    file.flush()
        # The RuntimeError is that of a signal handler which has interrupted a write to the file.
        except (OSError, RuntimeError) as error:
            self._is_unfinished = True
            warnings.warn(f"cannot flush a file of a holdfast.Connection: {error}", RuntimeWarning)
        finally:
            self._timeout = own_timeout

    def _review_completion(self) -> bool:
        """Returns _is_complete, which the end of another writer may have set."""
        if self._is_complete_after_join and not self._has_other_live_writer():
            self._is_complete = True
        return self._is_complete

    def _update_exit_action(self) -> None:
        """A program that has run to its end has finished what only its main thread wrote. Another thread may be in mid-stream."""
        is_finished = not self._is_unfinished and (self._is_complete or _has_main_returned and self._has_writer and not self._has_other_writer)
        # An exit that skips _prepare_connections_for_exit flushes no file.
        is_finished = is_finished and (_is_exiting or not self._has_open_output_file())
        if not _library.is_forked():
            with contextlib.suppress(Closed):
                _library.call("set_closed_at_exit", self._handle, is_finished)

    def _prepare_for_exit(self, wrappers: Sequence[Any], flushes_open_connection: bool = True) -> None:
        """close has emptied the wrappers, so data in one was written later, and its flush clears _is_complete."""
        if self._review_completion() or flushes_open_connection and not self._has_other_writer:
            self._flush_files(wrappers, _EXIT_FLUSH_TIMEOUT)
        self._update_exit_action()

    def _add_file(self, raw: object, is_writable: bool) -> None:
        self._open_files[id(raw)] = is_writable
        if is_writable:
            self._output_files.add(raw)
        _USED_CONNECTIONS[self._handle] = self
        _CONNECTIONS_WITH_FILES.add(self)

    def _record_dropped_file(self) -> None:
        if self._closing_stack and not sys.is_finalizing() and not self._closing_stack.is_released_normally():
            self._has_abandoned_file = True

    def _release_file(self, file_id: int) -> None:
        self._open_files.pop(file_id, None)
        if not self._open_files:
            _CONNECTIONS_WITH_FILES.discard(self)
        # The interpreter's finalization closes every file, whether or not the program has finished with it.
        if sys.is_finalizing():
            self._update_exit_action()
        elif self._is_closing and not self._has_open_output_file():
            if self._has_abandoned_file and not (self._is_complete or self._is_complete_after_join or self._is_unfinished):
                self._is_unfinished = self._is_reset_reported = True
            self.close()

    def shutdown(self, how: int) -> None:
        """SHUT_WR makes the peer read the end of the stream. SHUT_RD makes recv return b"" in place of blocking."""
        if how not in (socket.SHUT_RD, socket.SHUT_WR, socket.SHUT_RDWR):
            raise ValueError(f"how={how!r}, expected SHUT_RD, SHUT_WR or SHUT_RDWR")
        if how != socket.SHUT_WR:
            _library.call("close_read", self._handle)
        if how != socket.SHUT_RD:
            _library.call("abort" if self._is_unfinished else "close_write", self._handle)

    def abort(self) -> None:
        """Discards the queued data, and closes so that the peer reads a reset."""
        if self._finalizer.alive:
            _library.call("abort", self._handle)
            super().close()

    def close(self) -> None:
        """As with a socket, the connection stays open until the files of makefile are closed too."""
        self._is_closing = True
        if not self._open_files:
            self._close_handle()
            return
        if self._has_open_output_file():
            self._closing_stack = CallStack()
        # Only a flush shows whether the program has written to its wrapper, and separates that data from a later write.
        may_flush = not (self._is_unfinished or self._has_other_live_writer() or _library.is_forked())
        if may_flush and (wrappers := _find_own_wrappers([self])[self]):
            self._flush_files(wrappers, self._get_file_timeout())
        # An output file that nothing has written to, or that another thread uses, is in mid-stream.
        self._is_complete = not self._has_open_output_file() or self._has_writer and not self._has_other_live_writer()
        self._is_complete_after_join = not self._is_complete and self._has_writer
        if _is_exiting:
            self._prepare_for_exit([])
        else:
            self._update_exit_action()

    def _close_handle(self) -> None:
        if self._is_unfinished:
            abandon_handle(self._handle, self._is_reset_reported)
        super().close()

    def __exit__(self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None) -> None:
        """After an exception, the peer reads the queued data and then a reset, unless the output was shut down."""
        if error is not None and not self._is_complete:
            self._is_unfinished, self._is_reset_reported = True, isinstance(error, SILENT_EXCEPTIONS)
        self.close()

    def getpeername(self) -> str:
        """Returns the verified identity name of an accepted connection's client, or the service's name."""
        return _library.take_text(_library.call("get_peer_name", self._handle))

    def get_peer_attributes(self) -> list[str]:
        """Returns that client's verified attributes. The connection is reset if the client loses one."""
        return _library.take_lines(_library.call("get_peer_attributes", self._handle))

    def makefile(self, mode: str = "r", buffering: int = -1, *, encoding: str = "utf-8", newline: str | None = None) -> IO[Any]:
        """Returns a file for reading or for writing. mode is "r", "w", "rb" or "wb"."""
        return open_file(self, mode, buffering, encoding, newline)


# The connections that were written to, or have had a file.
_USED_CONNECTIONS: weakref.WeakValueDictionary[int, Connection] = weakref.WeakValueDictionary()
# This keeps the collector from finalizing a connection before its files.
_CONNECTIONS_WITH_FILES: set[Connection] = set()
_is_exiting = _has_main_returned = False


def _list_used_connections(client: object = None) -> list[Connection]:
    """Returns those that are open in this process, and belong to client unless that is None."""
    connections = [reference() for reference in _USED_CONNECTIONS.valuerefs()]
    return [found for found in connections if found and found._finalizer.alive and client in (None, found._client) and not _library.is_forked()]


def _find_own_wrappers(connections: Sequence[Connection]) -> dict[Connection, list[Any]]:
    """Returns for each of connections the program's own buffers around its output files, the outermost first."""
    wrappers: dict[Connection, list[Any]] = {connection: [] for connection in connections}
    files = [file for connection in connections for file in connection._list_output_files() if get_innermost_file(file).may_be_wrapped]
    for wrapper in find_wrappers(files):
        connection = getattr(get_innermost_file(wrapper), "connection", None)
        if connection in wrappers and wrapper not in connection._output_files:
            wrappers[connection].append(wrapper)
    return wrappers


def close_complete_connections(client: object, timeout: float | None) -> None:
    """Ends the connections of client that the program has closed, and that only their files keep open."""
    for connection, wrappers in _find_own_wrappers(_list_used_connections(client)).items():
        if connection._review_completion():
            connection._flush_files(wrappers, timeout)
        if connection._is_complete:
            connection._close_handle()


def prepare_connections_for_close(client: object, timeout: float | None) -> None:
    """Keeps the close of client from giving the end of the stream to a peer that lacks the data of a file."""
    for connection, wrappers in _find_own_wrappers(_list_used_connections(client)).items():
        connection._flush_files(wrappers, timeout)
        if connection._is_unfinished:
            abandon_handle(connection._handle, is_reported=True)


def _prepare_connections_for_exit(flushes_open_connections: bool) -> None:
    """Closes nothing, because finalizers may still write. The library ends the connections after the interpreter's finalization."""
    global _is_exiting
    _is_exiting = True
    for connection, wrappers in _find_own_wrappers(_list_used_connections()).items():
        connection._prepare_for_exit(wrappers, flushes_open_connections)


class _ExitHook:
    """atexit holds the only reference, and drops it between its last function and the interpreter's finalization."""

    def __init__(self) -> None:
        self._main_program = MainProgram()

    def __call__(self) -> None:
        global _has_main_returned
        _has_main_returned = self._main_program.has_returned()
        _prepare_connections_for_exit(flushes_open_connections=True)

    def __del__(self) -> None:
        """A later atexit function may have written to a wrapper."""
        for connection, wrappers in _find_own_wrappers(_list_used_connections() if _is_exiting else []).items():
            if wrappers and not connection._is_unfinished:
                connection._prepare_for_exit(wrappers)


atexit.register(_ExitHook())
_library.IMMEDIATE_EXIT_HOOKS.append(lambda: _prepare_connections_for_exit(flushes_open_connections=False))


class Listener(_Socket):
    """Hosts one service. Closing it leaves the accepted connections open."""

    # The connection of an accept that a signal's exception has ended. The next accept of the main thread returns it.
    _unreturned: Connection | None = None

    def accept(self) -> tuple[Connection, str]:
        """Returns the next connection, and its client's verified identity name."""
        is_main = is_main_thread()
        connection = self._unreturned if is_main else None
        if connection is None:
            connection = Connection(0, self._client)
            for handle in Deadline(self._timeout).transfer("accept", self._handle):
                connection._handle = connection._finalized_handles[0] = handle
                if is_main:
                    self._unreturned = connection
                break
        result = connection, connection.getpeername()
        if is_main:
            self._unreturned = None
        return result

    def close(self) -> None:
        super().close()
        self._unreturned = None

    def set_healthy(self, is_healthy: bool) -> None:
        """An unhealthy listener refuses new connections, and dials prefer any other."""
        _library.call("set_healthy", self._handle, is_healthy)
