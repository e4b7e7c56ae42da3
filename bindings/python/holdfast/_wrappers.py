"""Finds the data that a program's own io objects hold for a connection, and keeps the collector from discarding it."""

from __future__ import annotations

import contextlib
import gc
import io
import sys
from collections.abc import Sequence
from typing import Any

# The output files that the running collection has found unreachable.
_COLLECTED_FILES: list[Any] = []


def find_wrappers(files: Sequence[Any]) -> list[Any]:
    """Returns the open buffers that write to files, the outermost first. This scans the heap, because no file refers to its wrapper."""
    if not files:
        return []
    wrappers = [referrer for referrer in gc.get_referrers(*files) if _is_open_wrapper(referrer)]
    return find_wrappers([wrapper for wrapper in wrappers if isinstance(wrapper, io.BufferedWriter)]) + wrappers


def _is_open_wrapper(candidate: Any) -> bool:
    # Another thread may still be in the constructor.
    with contextlib.suppress(ValueError):
        return issubclass(type(candidate), (io.TextIOWrapper, io.BufferedWriter)) and not candidate.closed
    return False


def get_innermost_file(file: Any) -> Any:
    while isinstance(file, (io.TextIOWrapper, io.BufferedWriter)):
        file = file.buffer if isinstance(file, io.TextIOWrapper) else file.raw
    return file


def close_after_collection(file: Any) -> None:
    """The collector finalizes a cycle in any order, so a wrapper of file may still have to write to it."""
    # The collections of the interpreter's finalization call no callback, and the library ends the connection after them.
    if not sys.is_finalizing():
        if not _COLLECTED_FILES:
            gc.callbacks.append(_close_collected_files)
        _COLLECTED_FILES.append(file)
    try:
        file.flush()
    except OSError:
        file.close()


def _close_collected_files(phase: str, statistics: dict[str, int]) -> None:
    gc.callbacks.remove(_close_collected_files)
    # The stack closes every file even if one fails, and starts with the last.
    with contextlib.ExitStack() as stack:
        for file in sorted(_COLLECTED_FILES, key=lambda file: (isinstance(file, io.TextIOBase), isinstance(file, io.BufferedIOBase))):
            stack.callback(file.close)
        _COLLECTED_FILES.clear()
