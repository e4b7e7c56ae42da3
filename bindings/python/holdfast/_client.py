"""Enrollment, and the client of one identity."""

from __future__ import annotations

import os
import weakref
from collections.abc import Sequence
from types import TracebackType

from . import _library
from ._cancellation import Cancellation, call_once
from ._connection import SILENT_EXCEPTIONS, Buffer, Connection, Listener, abandon_handle, close_complete_connections, prepare_connections_for_close
from ._library import encode_text

_DEFAULT_TIMEOUT = 30.0

# The values of holdfast_dial_mode.
_STREAM, _IDEMPOTENT, _DATAGRAM = range(3)


def enroll(
    token: str,
    identity_path: str | os.PathLike[str],
    name: str = "",
    *,
    timeout: float | None = _DEFAULT_TIMEOUT,
    cancellation: Cancellation | None = None,
) -> None:
    """Writes a new identity file, and replaces none. name is required if token is a reusable key."""
    call_once("enroll", encode_text(token), encode_text(identity_path), encode_text(name), timeout=timeout, cancellation=cancellation)


def open(identity_path: str | os.PathLike[str], *, routers: Sequence[str] = ()) -> Client:
    """Returns a client, which connects on first use. With routers it uses only those, in that order."""
    if isinstance(routers, str):
        raise TypeError(f"routers={routers!r}, expected a list of names")
    return Client(_library.call("open", encode_text(identity_path), encode_text("\n".join(routers))))


def _finalize_client(handle: int) -> None:
    """A finalizer may start no thread, so a signal does not end this wait."""
    if not _library.is_forked():
        _library.call("shutdown", handle, _library.to_milliseconds(_DEFAULT_TIMEOUT), 0)


def _discard_connection(handle: int) -> None:
    Connection(handle, None).abort()


class Client(_library.HandleOwner):
    """One identity's attachment to the network. Its calls retry transient errors until their timeout."""

    def __init__(self, handle: int) -> None:
        self._handle = handle
        self._finalizer = weakref.finalize(self, _finalize_client, handle)
        self._finalizer.atexit = False

    def dial(
        self,
        service: str,
        early_data: Buffer = b"",
        *,
        idempotent: bool = False,
        datagram: bool = False,
        host: str = "",
        destination: str = "",
        timeout: float | None = _DEFAULT_TIMEOUT,
        cancellation: Cancellation | None = None,
    ) -> Connection:
        """Returns a connection once a host has accepted it. timeout limits only the dial.

        early_data travels with the dial. It reaches at most one host, at most once, unless it is idempotent.
        host is the name of the identity to reach, if the service is addressable.
        destination is the HOST:PORT of one of the service's addresses.
        """
        mode = _DATAGRAM if datagram else _IDEMPOTENT if idempotent else _STREAM
        data = memoryview(early_data).tobytes()
        arguments = self._handle, encode_text(service), encode_text(host), encode_text(destination), mode, data, len(data)
        connection = Connection(call_once("dial", *arguments, timeout=timeout, cancellation=cancellation, discard=_discard_connection), self)
        if data:
            connection._record_writer()
        return connection

    def listen(self, service: str, *, timeout: float | None = _DEFAULT_TIMEOUT, cancellation: Cancellation | None = None) -> Listener:
        """Hosts service. It needs no quorum, and the listener rebinds by itself."""
        arguments = self._handle, encode_text(service)
        return Listener(call_once("listen", *arguments, timeout=timeout, cancellation=cancellation, discard=_library.close_handle), self)

    def list_services(self, *, timeout: float | None = _DEFAULT_TIMEOUT, cancellation: Cancellation | None = None) -> list[str]:
        """Returns the sorted names of the services that this identity may dial."""
        pointer = call_once("list_services", self._handle, timeout=timeout, cancellation=cancellation, discard=_library.take_text)
        return _library.take_lines(pointer)

    def close(self, timeout: float | None = _DEFAULT_TIMEOUT) -> None:
        """Closes the listeners and connections, and raises Error unless their queued data is delivered within timeout.

        The interpreter also delivers that data at its exit, and once the client and its connections are unreachable.
        """
        _library.to_milliseconds(timeout)
        if self._finalizer.detach() and not _library.is_forked():
            try:
                prepare_connections_for_close(self, timeout)
                call_once("shutdown", self._handle, timeout=timeout, cancellation=None)
            finally:
                _library.close_handle(self._handle)

    def __enter__(self) -> Client:
        return self

    def __exit__(self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None) -> None:
        """After an exception, the peers of the open connections read a reset in place of the end of the stream."""
        if error is not None:
            try:
                close_complete_connections(self, _DEFAULT_TIMEOUT)
            finally:
                abandon_handle(self._handle, is_reported=isinstance(error, SILENT_EXCEPTIONS))
        self.close()
