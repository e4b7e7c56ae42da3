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
from collections.abc import Iterator
from types import TracebackType
from typing import IO, Any, TypeVar, Union

from . import _library
from ._cancellation import Deadline, is_main_thread
from ._errors import Closed
from ._exit import MainProgram
from ._files import has_unfinished_write, open_file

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
        self._output_files: weakref.WeakSet[IO[Any]] = weakref.WeakSet()
        self._is_closing = self._is_unfinished = self._is_reset_reported = False
        # This is set while only its files keep a closed connection open, and nothing has been written since the close.
        self._is_complete = False
        # This is set in place of _is_complete if another thread that had written was alive at the close.
        self._is_complete_after_join = False
        # The IDs of the output files that were written to since their last flush, and of the raw files that the program may have wrapped.
        self._unflushed_file_ids: set[int] = set()
        # This is the thread that has written, until _has_several_writers.
        self._writer: threading.Thread | None = None
        self._has_several_writers = False
        self._later_writers: weakref.WeakSet[threading.Thread] = weakref.WeakSet()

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
        for count in self._write(memoryview(data).cast("B"), 0, Deadline(self._timeout)):
            return count
        raise AssertionError

    def sendall(self, data: Buffer) -> None:
        """If it ends after queuing a part of data, closing the connection or its output resets it."""
        view, deadline = memoryview(data).cast("B"), Deadline(self._timeout)
        offset = next(self._write(view, len(view), deadline))
        while offset < len(view):
            offset += next(self._write(view[offset:], len(view) - offset, deadline))

    def _write(self, view: memoryview, remaining_size: int, deadline: Deadline) -> Iterator[int]:
        self._record_writer()
        chunk = view[:_CHUNK_SIZE].tobytes()
        return deadline.transfer("write_part", self._handle, chunk, len(chunk), remaining_size)

    def _record_writer(self) -> bool:
        """Returns whether the exit has begun, from when on a file must not hold data back."""
        thread = threading.current_thread()
        self._is_complete_after_join = False
        if self._writer is None:
            self._writer = thread
            _USED_CONNECTIONS[self._handle] = self
        elif self._writer is not thread:
            self._has_several_writers = True
            self._later_writers.add(thread)
        if _is_exiting or self._is_complete:
            self._is_complete = False
            self._update_exit_action()
        return _is_exiting

    def _is_only_writer(self, thread: threading.Thread) -> bool:
        return self._writer is thread and not self._has_several_writers

    def _has_other_live_writer(self) -> bool:
        threads = set(threading.enumerate()) - {threading.current_thread()}
        return any(thread is self._writer or thread in self._later_writers for thread in threads)

    def _has_open_output_file(self) -> bool:
        return any(self._open_files.values())

    def _get_file_timeout(self) -> float | None:
        """Keeps a file that the interpreter's finalization flushes from blocking the exit without a limit."""
        if not sys.is_finalizing():
            return self._timeout
        return 0 if self._is_unfinished else _EXIT_FLUSH_TIMEOUT

    def _flush_files(self, timeout: float | None) -> None:
        """Leaves the connection unfinished if a file may still hold data."""
        files = [file for file in list(self._output_files) if not file.closed]
        # This timeout also limits a write that another thread begins after the check below.
        own_timeout, self._timeout, is_complete = self._timeout, timeout, self._is_complete
        try:
            # The flush would wait for another thread that is blocked in the file.
            if self._has_other_live_writer() and any(map(has_unfinished_write, files)):
                self._is_unfinished = True
                return
            for file in files:
                file.flush()
            self._is_complete = is_complete
        except OSError as error:
            self._is_unfinished = True
            warnings.warn(f"cannot flush a file of a holdfast.Connection: {error}", RuntimeWarning)
        finally:
            self._timeout = own_timeout

    def _update_exit_action(self) -> None:
        """A program that has run to its end has finished what only its main thread wrote. Another thread may be in mid-stream."""
        is_finished = not self._is_unfinished and (self._is_complete or _has_main_returned and self._is_only_writer(threading.main_thread()))
        # os._exit flushes no file, and the collector may finalize a raw file before its buffer.
        is_finished = is_finished and (_is_exiting or not self._has_open_output_file() or not self._unflushed_file_ids)
        # The collector runs the finalizer before it closes the files, the last of which ends a finished connection.
        self._finalized_handles[0] = 0 if is_finished else self._handle
        if not _library.is_forked():
            with contextlib.suppress(Closed):
                _library.call("set_closed_at_exit", self._handle, is_finished)

    def _prepare_for_exit(self) -> None:
        if self._is_complete_after_join and not self._has_other_live_writer():
            self._is_complete = True
        if self._is_complete or self._is_only_writer(threading.main_thread()):
            self._flush_files(_EXIT_FLUSH_TIMEOUT)
        self._update_exit_action()

    def _release_file(self, file_id: int) -> None:
        self._open_files.pop(file_id, None)
        self._unflushed_file_ids.discard(file_id)
        # The interpreter's finalization closes every file, whether or not the program has finished with it.
        if sys.is_finalizing():
            self._update_exit_action()
        elif self._is_closing and not self._has_open_output_file():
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
        # An output file that nothing has written to, or that another thread uses, is in mid-stream.
        self._is_complete = not self._has_open_output_file() or self._writer is not None and not self._has_other_live_writer()
        self._is_complete_after_join = not self._is_complete and self._writer is not None
        _USED_CONNECTIONS[self._handle] = self
        if _is_exiting:
            self._prepare_for_exit()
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


# The connections that were written to, or closed before their files.
_USED_CONNECTIONS: weakref.WeakValueDictionary[int, Connection] = weakref.WeakValueDictionary()
_is_exiting = _has_main_returned = False


def _list_used_connections() -> list[Connection]:
    """Returns those that are open in this process."""
    connections = [reference() for reference in _USED_CONNECTIONS.valuerefs()]
    return [connection for connection in connections if connection and connection._finalizer.alive and not _library.is_forked()]


def close_complete_connections(client: object, timeout: float | None) -> None:
    """Ends the connections of client that the program has closed, and that only their files keep open."""
    for connection in _list_used_connections():
        if connection._client is client and connection._is_complete:
            connection._flush_files(timeout)
            connection._close_handle()


def prepare_connections_for_close(client: object, timeout: float | None) -> None:
    """Keeps the close of client from giving the end of the stream to a peer that lacks the data of a file."""
    for connection in _list_used_connections():
        if connection._client is client:
            connection._flush_files(timeout)
            if connection._is_unfinished:
                abandon_handle(connection._handle, is_reported=True)


def _prepare_connections_for_exit(main_program: MainProgram) -> None:
    """Closes nothing, because other atexit functions may still write. The library ends the connections after the interpreter's finalization."""
    global _is_exiting, _has_main_returned
    _is_exiting, _has_main_returned = True, main_program.has_returned()
    for connection in _list_used_connections():
        connection._prepare_for_exit()


# atexit holds the only reference to the MainProgram, and drops it before the finalization.
atexit.register(_prepare_connections_for_exit, MainProgram())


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
