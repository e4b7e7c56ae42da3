"""The exceptions. Each is also the built-in one that a socket raises in that case."""

from __future__ import annotations

import errno


class Error(OSError):
    """code is stable, such as "NO_TERMINATOR", or empty. outcome_unknown says that the data may have arrived."""

    code = ""
    outcome_unknown = False


class Timeout(Error, TimeoutError):
    """The timeout has passed. code is that of the last attempt, if one has failed."""


class Canceled(Error):
    """The call's Cancellation was canceled."""


class Closed(Error):
    """The object or its client is closed."""


class ConnectionReset(Error, ConnectionResetError):
    """The connection ended before its data was complete."""


class BrokenPipe(Error, BrokenPipeError):
    """The peer has closed the connection, or this end its output."""


class PermissionDenied(Error, PermissionError):
    """No policy allows the call, or the identity or token is not valid."""


class Refused(Error, ConnectionRefusedError):
    """No host of the service is online, or each one refuses."""


TIMEOUT_FLAG = 1

# The flags of holdfast.h, in order of precedence.
_FLAG_TYPES: dict[int, tuple[type[Error], int]] = {
    TIMEOUT_FLAG: (Timeout, errno.ETIMEDOUT),
    2: (Canceled, errno.ECANCELED),
    4: (Closed, errno.EBADF),
    16: (BrokenPipe, errno.EPIPE),
    8: (ConnectionReset, errno.ECONNRESET),
}
_OUTCOME_UNKNOWN = 32

_CODE_TYPES: dict[str, tuple[type[Error], int]] = {
    "PERMISSION_DENIED": (PermissionDenied, errno.EACCES),
    "UNAUTHENTICATED": (PermissionDenied, errno.EACCES),
    "NO_TERMINATOR": (Refused, errno.ECONNREFUSED),
    "REJECTED": (Refused, errno.ECONNREFUSED),
    "INVALID_ARGUMENT": (Error, errno.EINVAL),
}


def create_error(flags: int, code: str, message: str) -> Error:
    """Returns the exception for a holdfast_error."""
    flagged = (match for flag, match in _FLAG_TYPES.items() if flags & flag)
    error_type, number = next(flagged, _CODE_TYPES.get(code, (Error, errno.EIO)))
    error = error_type(number, message)
    error.code = code
    error.outcome_unknown = bool(flags & _OUTCOME_UNKNOWN)
    return error
