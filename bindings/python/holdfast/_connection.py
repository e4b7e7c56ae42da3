"""Connections and listeners, with the methods of a socket."""

from __future__ import annotations

import ctypes
import io
import socket
import weakref
from types import TracebackType
from typing import IO, Any, TypeVar, Union

from . import _library
from ._cancellation import Deadline

Buffer = Union[bytes, bytearray, memoryview]
_Self = TypeVar("_Self", bound="_Socket")

# The most that one call copies. It exceeds the largest datagram.
_CHUNK_SIZE = 1 << 18


class _Socket:
    def __init__(self, handle: int, client: object) -> None:
        self._handle = handle
        self._client = client
        self._timeout = socket.getdefaulttimeout()
        # The finalizer keeps the client open until it has run.
        self._finalizer = weakref.finalize(self, lambda _: _library.close_handle(handle), client)

    def settimeout(self, timeout: float | None) -> None:
        """Limits each later blocking call. The object stays usable after a Timeout."""
        _library.to_milliseconds(timeout)
        self._timeout = timeout

    def gettimeout(self) -> float | None:
        return self._timeout

    def close(self) -> None:
        """Ends the calls of other threads. A connection's queued data is still delivered."""
        self._finalizer()

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None) -> None:
        self.close()


class Connection(_Socket):
    """A byte stream or a flow of datagrams. It survives the loss of routers and controllers."""

    def __init__(self, handle: int, client: object) -> None:
        super().__init__(handle, client)
        self._open_files: set[int] = set()
        self._is_closing = False

    def recv(self, size: int) -> bytes:
        """Returns b"" only after every byte that the peer wrote. Any other end raises ConnectionReset."""
        buffer = bytearray(min(size, _CHUNK_SIZE))
        return bytes(memoryview(buffer)[: self.recv_into(buffer)])

    def recv_into(self, buffer: bytearray | memoryview, size: int = 0) -> int:
        view = memoryview(buffer).cast("B")
        if not 0 <= size <= len(view):
            raise ValueError(f"size={size}, expected 0 to the buffer's {len(view)}")
        pointer = ctypes.byref(ctypes.c_char.from_buffer(view)) if view else None
        return Deadline(self._timeout).call("read", self._handle, pointer, size or len(view))

    def send(self, data: Buffer) -> int:
        return self._send_chunk(memoryview(data).cast("B"), 0, Deadline(self._timeout))

    def sendall(self, data: Buffer) -> None:
        """If it ends after queuing a part of data, closing the connection resets it."""
        view, deadline = memoryview(data).cast("B"), Deadline(self._timeout)
        offset = self._send_chunk(view, len(view), deadline)
        while offset < len(view):
            offset += self._send_chunk(view[offset:], len(view) - offset, deadline)

    def _send_chunk(self, view: memoryview, remaining_size: int, deadline: Deadline) -> int:
        chunk = view[:_CHUNK_SIZE].tobytes()
        return deadline.call("write_part", self._handle, chunk, len(chunk), remaining_size)

    def shutdown(self, how: int) -> None:
        """Makes the peer read the end of the stream, unless how is SHUT_RD, which has no effect."""
        if how != socket.SHUT_RD:
            _library.call("close_write", self._handle)

    def abort(self) -> None:
        """Discards the queued data, and closes so that the peer reads a reset."""
        if self._finalizer.alive:
            _library.call("abort", self._handle)
            super().close()

    def close(self) -> None:
        """As with a socket, the connection stays open until the files of makefile are closed too."""
        self._is_closing = True
        if not self._open_files:
            super().close()

    def getpeername(self) -> str:
        """Returns the verified identity name of an accepted connection's client, or the service's name."""
        return _library.take_text(_library.call("get_peer_name", self._handle))

    def get_peer_attributes(self) -> list[str]:
        """Returns that client's verified attributes. The connection is reset if the client loses one."""
        return _library.take_lines(_library.call("get_peer_attributes", self._handle))

    def makefile(self, mode: str = "r", buffering: int = -1, *, encoding: str = "utf-8", newline: str | None = None) -> IO[Any]:
        """Returns a file for reading or for writing. mode is "r", "w", "rb" or "wb"."""
        if mode not in ("r", "w", "rb", "wb"):
            raise ValueError(f'mode={mode!r}, expected "r", "w", "rb" or "wb"')
        raw, size = _File(self, "w" in mode), buffering if buffering > 0 else io.DEFAULT_BUFFER_SIZE
        if buffering == 0 and "b" in mode:
            return raw  # type: ignore[return-value]
        file: IO[Any] = io.BufferedWriter(raw, size) if "w" in mode else io.BufferedReader(raw, size)
        if "b" not in mode:
            file = io.TextIOWrapper(file, encoding, newline=newline)
        if "w" in mode:
            # At the exit, newer finalizers run first. The interpreter would flush file only after the connection's.
            weakref.finalize(file, _flush_file, weakref.ref(file))
        return file


def _flush_file(reference: weakref.ref[IO[Any]]) -> None:
    file = reference()
    if file is not None and not file.closed and not _library.is_forked():
        file.flush()


class _File(io.RawIOBase):
    def __init__(self, connection: Connection, is_writable: bool) -> None:
        self._connection, self._is_writable = connection, is_writable
        connection._open_files.add(id(self))

    def readable(self) -> bool:
        return not self._is_writable

    def writable(self) -> bool:
        return self._is_writable

    def readinto(self, buffer: Any) -> int:
        return self._connection.recv_into(buffer)

    def write(self, data: Any) -> int:
        return self._connection.send(data)

    def close(self) -> None:
        super().close()
        self._connection._open_files.discard(id(self))
        if self._connection._is_closing:
            self._connection.close()


class Listener(_Socket):
    """Hosts one service. Closing it leaves the accepted connections open."""

    def accept(self) -> tuple[Connection, str]:
        """Returns the next connection, and its client's verified identity name."""
        connection = Connection(Deadline(self._timeout).call("accept", self._handle), self._client)
        return connection, connection.getpeername()

    def set_healthy(self, is_healthy: bool) -> None:
        """An unhealthy listener refuses new connections, and dials prefer any other."""
        _library.call("set_healthy", self._handle, is_healthy)
