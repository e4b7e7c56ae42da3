"""Dial and host the services of a Holdfast network.

    with holdfast.open("scanner.pem") as client, client.dial("wms") as connection:
        connection.sendall(request)
        reply = connection.recv(4096)

Timeouts are in seconds, and None means none. Every object may be used from several threads.
"""

from ._cancellation import Cancellation
from ._client import Client, enroll, open
from ._connection import Connection, Listener
from ._errors import (
    BrokenPipe,
    Canceled,
    Closed,
    ConnectionReset,
    Error,
    PermissionDenied,
    Refused,
    Timeout,
)

__all__ = [
    "BrokenPipe",
    "Canceled",
    "Cancellation",
    "Client",
    "Closed",
    "Connection",
    "ConnectionReset",
    "Error",
    "Listener",
    "PermissionDenied",
    "Refused",
    "Timeout",
    "enroll",
    "open",
]
