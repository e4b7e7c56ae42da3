"""The calls of holdfast.h."""

from __future__ import annotations

import contextlib
import ctypes
import functools
import math
import os
from collections.abc import Callable
from ctypes import c_char_p, c_int, c_int64, c_size_t, c_uint64, c_void_p
from pathlib import Path
from typing import Any, NoReturn

from ._errors import Error, create_error


class Failure(ctypes.Structure):
    _fields_ = [("flags", ctypes.c_uint32), ("code", ctypes.c_char * 32), ("message", ctypes.c_char * 1024)]

    def create_error(self) -> Error:
        return create_error(self.flags, self.code.decode(), self.message.decode())


# os._exit and os.exec* call these before they deliver the queued data.
IMMEDIATE_EXIT_HOOKS: list[Callable[[], None]] = []

_HANDLE = c_uint64
_FAILURE = ctypes.POINTER(Failure)

# Each function's result type, and then its parameter types.
_SIGNATURES: dict[str, list[Any]] = {
    "new_cancellation": [_HANDLE],
    "enroll": [c_int, c_char_p, c_char_p, c_char_p, c_int64, _HANDLE, _FAILURE],
    "open": [_HANDLE, c_char_p, c_char_p, _FAILURE],
    "list_services": [c_void_p, _HANDLE, c_int64, _HANDLE, _FAILURE],
    "dial": [_HANDLE, _HANDLE, c_char_p, c_char_p, c_char_p, c_int, c_char_p, c_size_t, c_int64, _HANDLE, _FAILURE],
    "listen": [_HANDLE, _HANDLE, c_char_p, c_int64, _HANDLE, _FAILURE],
    "accept": [_HANDLE, _HANDLE, c_int64, _FAILURE],
    "set_healthy": [c_int, _HANDLE, c_int, _FAILURE],
    "read": [c_int64, _HANDLE, c_void_p, c_size_t, c_int64, _FAILURE],
    "write_part": [c_int64, _HANDLE, c_void_p, c_size_t, c_size_t, c_int64, _FAILURE],
    "wait_readable": [c_int, _HANDLE, c_int64, _FAILURE],
    "wait_writable": [c_int, _HANDLE, c_int64, _FAILURE],
    "close_read": [c_int, _HANDLE, _FAILURE],
    "close_write": [c_int, _HANDLE, _FAILURE],
    "abort": [c_int, _HANDLE, _FAILURE],
    "get_peer_name": [c_void_p, _HANDLE, _FAILURE],
    "get_peer_attributes": [c_void_p, _HANDLE, _FAILURE],
    "shutdown": [c_int, _HANDLE, c_int64, _HANDLE, _FAILURE],
    "close": [None, _HANDLE],
    "abandon": [c_int, _HANDLE],
    "set_closed_at_exit": [c_int, _HANDLE, c_int, _FAILURE],
    "free": [None, c_void_p],
}


@functools.lru_cache(maxsize=None)
def _load_library() -> tuple[ctypes.CDLL, int]:
    """Returns the library, and the ID of the process that loaded it."""
    path = os.environ.get("HOLDFAST_LIBRARY") or Path(__file__).with_name("libholdfast.so")
    try:
        library = ctypes.CDLL(str(path))
    except OSError as error:
        raise OSError(f"{error}: install the wheel, or set HOLDFAST_LIBRARY to the path of libholdfast.so") from None
    for name, (result_type, *parameter_types) in _SIGNATURES.items():
        function = getattr(library, "holdfast_" + name)
        function.restype, function.argtypes = result_type, parameter_types
    _register_exit_hooks(library)
    return library, os.getpid()


def _register_exit_hooks(library: ctypes.CDLL) -> None:
    """Covers the exits that skip the library's own hook in C's exit."""
    # After a KeyboardInterrupt the interpreter finalizes itself, and then dies of SIGINT.
    ctypes.pythonapi.Py_AtExit(library.holdfast_prepare_exit)
    # A forked child, such as a worker of multiprocessing, ends with os._exit, which has no hook. A PyDLL keeps the other threads stopped.
    prepare_exit = ctypes.PyDLL(library._name).holdfast_prepare_exit

    def wrap_exit(name: str, ends_program: Callable[..., bool]) -> None:
        end_program = getattr(os, name)

        @functools.wraps(end_program)
        def deliver_and_end(*arguments: Any, **keywords: Any) -> None:
            with contextlib.ExitStack() as stack:
                stack.callback(end_program, *arguments, **keywords)
                if ends_program(*arguments, **keywords):
                    stack.callback(prepare_exit)
                    for hook in IMMEDIATE_EXIT_HOOKS:
                        hook()

        setattr(os, name, deliver_and_end)

    wrap_exit("_exit", lambda status: True)
    # The other exec functions call these two. After one has failed, the program continues with its clients.
    for name in ("execv", "execve"):
        wrap_exit(name, lambda path, *_, **__: isinstance(path, int) or _is_executable(path))


def _is_executable(path: str) -> bool:
    """Is false for a text file with no `#!` line, which exec refuses with ENOEXEC. A file can be executable and not readable."""
    if not (os.path.isfile(path) and os.access(path, os.X_OK)):
        return False
    with contextlib.suppress(OSError), open(path, "rb") as file:
        header = file.read(256)
        return header.startswith(b"#!") or b"\0" in header
    return True


def is_forked() -> bool:
    """Reports whether this is a child process, which lacks the library's threads."""
    return _load_library()[1] != os.getpid()


def get_function(name: str) -> Any:
    """Returns holdfast_NAME."""
    if is_forked():
        raise RuntimeError("holdfast was used before this process forked: first use it after the fork, or spawn")
    return getattr(_load_library()[0], "holdfast_" + name)


def call(name: str, *arguments: object) -> int:
    """Calls holdfast_NAME, and raises its error."""
    function = get_function(name)
    if _SIGNATURES[name][-1] is not _FAILURE:
        return int(function(*arguments) or 0)
    failure = Failure()
    result = function(*arguments, failure)
    if failure.message:
        raise failure.create_error()
    return int(result)


def close_handle(handle: int) -> None:
    """Leaves the handle to the parent in a forked process."""
    if not is_forked():
        call("close", handle)


def abandon_handle(handle: int) -> int:
    """Returns how many connections with written data end with a reset."""
    return 0 if is_forked() else call("abandon", handle)


class HandleOwner:
    """An object whose handle is valid in this process only."""

    def __reduce__(self) -> NoReturn:
        raise TypeError(f"cannot pickle or copy a holdfast.{type(self).__name__}: open a client in each process")


def take_text(pointer: int) -> str:
    """Returns and frees a string of the library."""
    text = ctypes.string_at(pointer).decode()
    call("free", pointer)
    return text


def take_lines(pointer: int) -> list[str]:
    return take_text(pointer).split("\n")[:-1]


def encode_text(text: str | os.PathLike[str]) -> bytes:
    encoded = os.fsencode(text) if isinstance(text, os.PathLike) else text.encode(errors="surrogateescape")
    if b"\0" in encoded:
        raise ValueError(f"{text!r} contains a NUL character")
    return encoded


def to_milliseconds(timeout: float | None) -> int:
    if timeout is None:
        return -1
    if not timeout >= 0:
        raise ValueError(f"timeout={timeout}, expected None or at least 0")
    return math.ceil(min(timeout * 1000, 2**62))
