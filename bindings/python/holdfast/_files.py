"""The files of Connection.makefile. After a timeout or a signal's exception, each continues with no gap and no repetition, or fails."""

from __future__ import annotations

import ctypes
import errno
import io
import threading
from collections.abc import Callable, Iterator
from typing import IO, TYPE_CHECKING, Any

from ._cancellation import Deadline
from ._errors import Error, Timeout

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
        file = _TextWriter(_Writer(raw, size), encoding, newline=newline)
    elif raw.is_buffered:
        file = _Writer(raw, size) if mode == "wb" else _Reader(raw)
    if "w" in mode and raw.is_buffered:
        connection._output_files.add(file)
    connection._unflushed_file_ids.discard(id(raw))
    return file  # type: ignore[no-any-return]


def has_unfinished_write(file: Any) -> bool:
    """Reports whether a thread is inside the raw write of a buffered output file, or the last such write has failed."""
    return bool(getattr(file, "buffer", file).raw._has_failed)


def _flush_file(file: object, connection: Connection, flush: Callable[[], None]) -> None:
    """Discards the ID of file before the flush, so that a concurrent write adds it again."""
    try:
        connection._unflushed_file_ids.discard(id(file))
        flush()
    except BaseException:
        connection._unflushed_file_ids.add(id(file))
        raise


class RawFile(io.RawIOBase):
    def __init__(self, connection: Connection, *, is_writable: bool, is_buffered: bool, is_text: bool) -> None:
        self.connection, self.is_buffered, self._is_writable, self._is_text = connection, is_buffered, is_writable, is_text
        # This is set from the start of a read or a write until it has succeeded.
        self._has_failed = False
        self.has_timed_out = False
        connection._open_files[id(self)] = is_writable

    def readable(self) -> bool:
        return not self._is_writable

    def writable(self) -> bool:
        # The constructors of io.TextIOWrapper and io.BufferedWriter call this, and their buffers cannot be inspected.
        if self._is_writable:
            self.connection._unflushed_file_ids.add(id(self))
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
        # A buffered file writes the rest itself, so all of view belongs together.
        for count in self.connection._write(view, len(view) if self.is_buffered else 0, Deadline(self.connection._get_file_timeout())):
            self._has_failed = False
            return count
        raise AssertionError

    def close(self) -> None:
        if self._has_failed and self._is_writable and self.is_buffered:
            self.connection._is_unfinished = True
        super().close()
        self.connection._release_file(id(self))


class _Writer(io.BufferedWriter):
    raw: RawFile

    def write(self, data: Any) -> int:
        is_exiting = self.raw.connection._record_writer()
        try:
            count = super().write(data)
        finally:
            self.raw.connection._unflushed_file_ids.add(id(self))
        if is_exiting:
            self.flush()
        return count

    def flush(self) -> None:
        _flush_file(self, self.raw.connection, super().flush)


class _TextWriter(io.TextIOWrapper):
    buffer: Any

    def write(self, text: str) -> int:
        if self.buffer.raw.connection._record_writer() and not self.write_through:
            self.reconfigure(write_through=True)
        try:
            return super().write(text)
        finally:
            self.buffer.raw.connection._unflushed_file_ids.add(id(self))

    def flush(self) -> None:
        _flush_file(self, self.buffer.raw.connection, super().flush)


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
