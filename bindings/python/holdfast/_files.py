"""The files of Connection.makefile. After a timeout or a signal's exception, each continues with no gap and no repetition, or fails."""

from __future__ import annotations

import contextlib
import ctypes
import errno
import io
import threading
from collections.abc import Iterator
from typing import IO, TYPE_CHECKING, Any

from ._cancellation import Deadline
from ._errors import Error, Timeout
from ._wrappers import close_after_collection, get_innermost_file

if TYPE_CHECKING:
    from ._connection import Connection

_READ_SIZE = 1 << 16


def open_file(connection: Connection, mode: str, buffering: int, encoding: str, newline: str | None) -> IO[Any]:
    if mode not in ("r", "w", "rb", "wb"):
        raise ValueError(f'mode={mode!r}, expected "r", "w", "rb" or "wb"')
    is_text, size = "b" not in mode, buffering if buffering > 0 else io.DEFAULT_BUFFER_SIZE
    raw = RawFile(connection, is_writable="w" in mode, is_buffered=is_text or buffering != 0, is_text=is_text)
    file: Any = raw
    if mode == "r":
        file = io.TextIOWrapper(io.BufferedReader(raw, size), encoding, newline=newline)
    elif mode == "w":
        file = _TextWriter(_Writer(raw, size), encoding, newline)
    elif raw.is_buffered:
        file = _Writer(raw, size) if mode == "wb" else _Reader(raw)
    raw.may_be_wrapped = False
    return file  # type: ignore[no-any-return]


def has_unfinished_write(file: Any) -> bool:
    """Reports whether a thread is inside the raw write of a buffered file, or the last such write has failed."""
    raw = get_innermost_file(file)
    return raw is not file and bool(raw._has_failed)


def _finalize_file(file: Any) -> None:
    # The finalizer of an io object ignores errors too. A failed write has left the connection unfinished.
    with contextlib.suppress(Exception):
        raw = get_innermost_file(file)
        raw._dealloc_warn(file)
        # Only the collector of cycles clears the weak references to an object before it finalizes that.
        if raw._is_writable and file not in raw.connection._output_files:
            close_after_collection(file)
        else:
            file.close()


class RawFile(io.RawIOBase):
    def __init__(self, connection: Connection, *, is_writable: bool, is_buffered: bool, is_text: bool) -> None:
        self.connection, self.is_buffered, self._is_writable, self._is_text = connection, is_buffered, is_writable, is_text
        # This is set from the start of a read or a write until it has succeeded.
        self._has_failed = False
        self.has_timed_out = self.may_be_wrapped = self.is_flushing_text = self._is_dropped = False
        connection._add_file(self, is_writable)

    __del__ = _finalize_file

    def _dealloc_warn(self, source: object) -> None:
        """The finalizer of an io.TextIOWrapper or an io.BufferedWriter calls this before it flushes and closes."""
        if self._is_writable and not self._is_dropped and not self.closed:
            self._is_dropped = True
            self.connection._record_dropped_file()

    def readable(self) -> bool:
        return not self._is_writable

    def writable(self) -> bool:
        # The constructors of io.TextIOWrapper and io.BufferedWriter call this.
        self.may_be_wrapped = self._is_writable
        return self._is_writable

    def _begin_transfer(self) -> None:
        if self._has_failed and self._is_text:
            raise Error(errno.EIO, "a text file cannot continue after a timeout or an exception, which may have dropped a part of its text")
        self._has_failed = True

    def check_readable(self) -> None:
        """A caller of readinto or read1 is usually another file, which drops the start of a line at a timeout."""
        if self.has_timed_out:
            raise Error(errno.EIO, "cannot read from a file that has timed out")

    def readinto(self, buffer: Any) -> int:
        self.check_readable()
        self._begin_transfer()
        try:
            for count in self.connection._read_into(memoryview(buffer).cast("B")):
                self._has_failed = False
                return count
        except Timeout:
            self.has_timed_out = True
            raise
        raise AssertionError

    def write(self, data: Any) -> int:
        self._begin_transfer()
        view = memoryview(data).cast("B")
        # Only an io.BufferedWriter, whose memoryview has no underlying object, is certain to use the count. A socket with no timeout writes everything.
        if not self.is_buffered and not (isinstance(data, memoryview) and data.obj is None) and self.connection._get_file_timeout() is None:
            self.connection.sendall(view)
            self._has_failed = False
            return len(view)
        self.connection._record_writer(has_new_data=not self.is_buffered)
        # A buffered file writes the rest itself, so all of view belongs together.
        for count in self.connection._write(view, len(view) if self.is_buffered else 0, Deadline(self.connection._get_file_timeout())):
            self._has_failed = False
            return count
        raise AssertionError

    def close(self) -> None:
        if self._has_failed and self._is_writable and (self.is_buffered or self.may_be_wrapped):
            self.connection._is_unfinished = True
        super().close()
        self.connection._release_file(id(self))


class _Writer(io.BufferedWriter):
    raw: RawFile
    __del__ = _finalize_file

    def __init__(self, raw: RawFile, size: int) -> None:
        super().__init__(raw, size)
        raw.connection._output_files.add(self)

    def write(self, data: Any) -> int:
        # A _TextWriter has recorded the data that it flushes.
        is_exiting = self.raw.connection._record_writer(has_new_data=not self.raw.is_flushing_text)
        count = super().write(data)
        if is_exiting:
            self.flush()
        return count


class _TextWriter(io.TextIOWrapper):
    buffer: Any
    __del__ = _finalize_file

    def __init__(self, buffer: _Writer, encoding: str, newline: str | None) -> None:
        super().__init__(buffer, encoding, newline=newline)
        buffer.raw.connection._output_files.add(self)

    def write(self, text: str) -> int:
        if self.buffer.raw.connection._record_writer() and not self.write_through:
            self.reconfigure(write_through=True)
        return super().write(text)

    def flush(self) -> None:
        raw = self.buffer.raw
        try:
            raw.is_flushing_text = True
            super().flush()
        finally:
            raw.is_flushing_text = False


class _Reader(io.BufferedIOBase):
    """Keeps the start of a line or a record through an exception, which io.BufferedReader drops."""

    raw: RawFile

    def __init__(self, raw: RawFile) -> None:
        self.raw, self._data, self._lock = raw, bytearray(), threading.RLock()
        self._position = 0
        self._chunk: Any = ctypes.create_string_buffer(_READ_SIZE)

    def readable(self) -> bool:
        return True

    def close(self) -> None:
        super().close()
        self.raw.close()

    def _fill(self, size: int | None, is_line: bool = False) -> int:
        """Returns the size of the result of a read, once that is buffered."""
        if self.closed:
            raise ValueError("read of a closed file")
        limit, searched_size = None if size is None or size < 0 else size, 0
        with self._lock:
            while True:
                if is_line and (index := self._data.find(b"\n", searched_size, limit)) >= 0:
                    return index + 1
                searched_size = len(self._data)
                if limit is not None and searched_size >= limit:
                    return limit
                for count in self.raw.connection._read_into(memoryview(self._chunk).cast("B")):
                    self._data += self._chunk[:count]
                    break
                if count == 0:
                    return searched_size

    def _take(self, size: int | None, is_line: bool = False) -> Iterator[bytes]:
        """Yields the result of a read once, as Deadline.transfer does."""
        while True:
            position = self._position
            count = self._fill(size, is_line)
            result = bytes(self._data[:count])
            # Another thread may have read meanwhile. None runs between this comparison and the deletion.
            if position == self._position:
                self._position += count
                del self._data[:count]
                yield result

    def read(self, size: int | None = -1) -> bytes:
        for result in self._take(size):
            return result
        raise AssertionError

    def readline(self, size: int | None = -1) -> bytes:
        for result in self._take(size, is_line=True):
            return result
        raise AssertionError

    def read1(self, size: int = -1) -> bytes:
        self.raw.check_readable()
        try:
            buffered_size = len(self.peek()) if size else 0
        except Timeout:
            self.raw.has_timed_out = True
            raise
        for result in self._take(buffered_size if size < 0 else min(size, buffered_size)):
            return result
        raise AssertionError

    def peek(self, size: int = 0) -> bytes:
        self._fill(1)
        return bytes(self._data)
