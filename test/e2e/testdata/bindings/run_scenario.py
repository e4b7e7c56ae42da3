"""Runs one scenario over a socket or over the binding: run_scenario.py SCENARIO SEED PORT|IDENTITY_FILE.

An `echo_` scenario sends back what it reads. Every other one sends the seed's records.
"""

from __future__ import annotations

import atexit
import contextlib
import copy
import gc
import io
import multiprocessing
import os
import pickle
import random
import signal
import socket
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Generator, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

# Like logging's, this function is registered before any of the binding, and so runs after them.
EXIT_FUNCTIONS: list[Callable[[], object]] = []
atexit.register(lambda: [function() for function in EXIT_FUNCTIONS])

import holdfast  # noqa: E402

SCENARIO, SEED, TARGET = sys.argv[1], int(sys.argv[2]), sys.argv[3]
IS_SOCKET = TARGET.isdigit()
RECORDS = [b"%d %d\n" % (SEED, index) for index in range(20_000)]
DATA = b"".join(RECORDS)
RANDOM = random.Random(SEED)
KEPT: list[Any] = []


class AlarmError(Exception):
    pass


def open_client() -> Any:
    return contextlib.nullcontext() if IS_SOCKET else holdfast.open(TARGET)


def connect(client: Any = None) -> Any:
    if client:
        return client.dial("wms")
    return socket.create_connection(("127.0.0.1", int(TARGET))) if IS_SOCKET else holdfast.open(TARGET).dial("wms")


def connect_globally() -> Any:
    KEPT.append(connect())
    return KEPT[-1]


@contextlib.contextmanager
def raise_alarms() -> Iterator[None]:
    """Raises AlarmError about every 0.3 ms at whichever point of the binding runs. A socket has no Python code, and loses a count at a signal."""
    def raise_alarm(_: int, frame: Any) -> None:
        if frame.f_globals["__name__"].startswith("holdfast"):
            raise AlarmError

    signal.signal(signal.SIGALRM, raise_alarm)
    signal.setitimer(signal.ITIMER_REAL, 0.001, RANDOM.uniform(0.0002, 0.0004))
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)


def read_with_retries(read: Callable[[], bytes]) -> bytes:
    parts: list[bytes] = []
    while True:
        with contextlib.suppress(AlarmError, TimeoutError):
            parts.append(read())
            if not parts[-1]:
                return b"".join(parts)


def echo_recv_with_signals() -> None:
    with connect() as connection:
        with raise_alarms():
            data = read_with_retries(lambda: bytes(connection.recv(RANDOM.randint(1, 200))))
        connection.sendall(data)


def echo_readline_with_signals() -> None:
    with connect() as connection, connection.makefile("rb") as file:
        with raise_alarms():
            data = read_with_retries(file.readline)
        connection.sendall(data)


def echo_readline_with_timeouts() -> None:
    with connect() as connection, connection.makefile("rb") as file:
        # A socket's file refuses to continue after a timeout.
        connection.settimeout(None if IS_SOCKET else 0.001)
        data = read_with_retries(file.readline)
        connection.settimeout(None)
        connection.sendall(data)


def refuse_text_after_timeout() -> None:
    with connect() as connection, connection.makefile("r") as file:
        connection.settimeout(0.01)
        with contextlib.suppress(TimeoutError):
            file.readline()
        try:
            file.readline()
        except OSError as error:
            assert not isinstance(error, TimeoutError)
        connection.settimeout(None)
        connection.sendall(DATA)


def send_with_signals() -> None:
    with connect() as connection, raise_alarms():
        offset = 0
        while offset < len(DATA):
            with contextlib.suppress(AlarmError):
                offset += connection.send(DATA[offset:offset + RANDOM.randint(1, 50)])


def flush_with_signals() -> None:
    with connect() as connection, connection.makefile("wb") as file:
        for start in range(0, len(RECORDS), 10):
            file.write(b"".join(RECORDS[start:start + 10]))
            with contextlib.suppress(AlarmError), raise_alarms():
                signal.setitimer(signal.ITIMER_REAL, RANDOM.uniform(1e-6, 1e-4))
                file.flush()
            file.flush()


def stop_reader_by_shutdown() -> None:
    with connect() as connection:
        reader = threading.Thread(target=lambda: KEPT.append(connection.recv(1)))
        reader.start()
        time.sleep(0.1)
        connection.shutdown(socket.SHUT_RD)
        reader.join()
        assert KEPT == [b""]
        connection.sendall(DATA)


def refuse_pickle() -> None:
    with connect() as connection:
        duplicators: list[Callable[[Any], object]] = [pickle.dumps, copy.copy]
        for duplicate in duplicators:
            with contextlib.suppress(TypeError):
                raise AssertionError(duplicate(connection))
        connection.sendall(DATA)


def send_and_close() -> None:
    with connect_globally() as connection:
        connection.sendall(DATA)


def close_in_forked_worker() -> None:
    worker = multiprocessing.get_context("fork").Process(target=send_and_close)
    worker.start()
    worker.join()


def close_before_os_exit() -> None:
    send_and_close()
    os._exit(0)


def close_before_exec() -> None:
    with connect_globally() as connection:
        with contextlib.suppress(FileNotFoundError):
            os.execvp("no-such-program", ["no-such-program"])
        connection.sendall(DATA)
    os.execvp("true", ["true"])


def continue_after_exec_of_text_file() -> None:
    with connect() as connection, tempfile.TemporaryDirectory() as directory:
        connection.sendall(DATA[:100])
        path = os.path.join(directory, "script")
        os.close(os.open(path, os.O_CREAT, 0o700))
        with contextlib.suppress(OSError):
            os.execv(path, [path])
        connection.sendall(DATA[100:])


def close_before_interrupt() -> None:
    send_and_close()
    raise KeyboardInterrupt


def fork_in_mid_stream() -> None:
    with connect() as connection:
        connection.sendall(DATA[:1000])
        if os.fork() == 0:
            sys.exit(0)
        os.wait()
        connection.sendall(DATA[1000:])


def write_in_atexit() -> None:
    file = connect_globally().makefile("w")
    file.write(DATA[:-100].decode())
    EXIT_FUNCTIONS.append(lambda: print(DATA[-100:].decode(), end="", file=file, flush=True))


def close_client_with_unflushed_file() -> None:
    with open_client() as client:
        KEPT.append(connect(client).makefile("wb"))
        for record in RECORDS:
            KEPT[0].write(record)
    if IS_SOCKET:
        KEPT[0].close()


def close_client_with_file_of_worker() -> None:
    has_written = threading.Event()

    def write_and_sleep() -> None:
        KEPT[0].writelines(RECORDS)
        has_written.set()
        time.sleep(600)

    with open_client() as client:
        KEPT.append(connect(client).makefile("wb"))
        threading.Thread(target=write_and_sleep, daemon=True).start()
        has_written.wait()
    if IS_SOCKET:
        KEPT[0].close()


def write_in_finalizer() -> None:
    class Report:
        def __init__(self) -> None:
            self.connection = connect()
            self.connection.sendall(DATA[:-100])

        def __del__(self) -> None:
            # The interpreter clears the globals of a module such as random after it has finalized those of __main__.
            assert random.Random is not None
            self.connection.sendall(DATA[-100:])

    KEPT.append(Report())


def return_with_text_in_wrapper() -> None:
    KEPT.append(io.TextIOWrapper(connect().makefile("wb")))
    KEPT[0].write(DATA[:-100].decode())
    KEPT[0].write(DATA[-100:].decode())


def return_with_wrapper_beside_daemon() -> None:
    """The thread's frame keeps the interpreter from finalizing this module's globals."""
    threading.Thread(target=lambda: time.sleep(600), daemon=True).start()
    return_with_text_in_wrapper()
    # A socket loses that text.
    if IS_SOCKET:
        KEPT[0].flush()


def write_to_wrapper_in_atexit_beside_daemon() -> None:
    threading.Thread(target=lambda: time.sleep(600), daemon=True).start()
    file = io.BufferedWriter(connect().makefile("wb", 0))
    KEPT.append(file)
    file.write(DATA[:-100])
    EXIT_FUNCTIONS.append(lambda: file.write(DATA[-100:]))
    if IS_SOCKET:
        EXIT_FUNCTIONS.append(file.flush)


def close_before_wrapper(client: Any = None, end: int = len(DATA)) -> Any:
    """Returns a wrapper that holds the last 50 bytes of DATA[:end]."""
    with connect(client) as connection:
        wrapper = io.TextIOWrapper(connection.makefile("wb"))
        wrapper.write(DATA[:end - 50].decode())
        wrapper.write(DATA[end - 50:end].decode())
    return wrapper


def exit_after_close_before_wrapper() -> None:
    KEPT.append(close_before_wrapper())
    sys.exit(0)


def exit_in_client_after_close_before_wrapper() -> None:
    with open_client() as client:
        KEPT.append(close_before_wrapper(client))
        sys.exit(0)


def raise_after_late_write_to_wrapper() -> None:
    with open_client() as client:
        KEPT.append(close_before_wrapper(client, len(DATA) - 50))
        KEPT[0].write(DATA[-50:].decode())
        raise AlarmError


def close_client_with_text_in_wrapper() -> None:
    with open_client() as client:
        KEPT.append(io.TextIOWrapper(connect(client).makefile("wb")))
        KEPT[0].writelines(record.decode() for record in RECORDS)


def flush_after_close() -> None:
    close_before_files()
    KEPT[1].flush()
    sys.exit(0)


def flush_wrapper_before_os_exit() -> None:
    wrapper = close_before_wrapper()
    wrapper.flush()
    os._exit(0)


def collect_after_close(open_file: Callable[[Any], Any], data: bytes | str) -> None:
    with connect() as connection:
        cycle = [open_file(connection)]
        cycle.append(cycle)
        cycle[0].write(data[:-50])
        cycle[0].write(data[-50:])
    # The collector may finalize a socket's raw file first, and so discard the buffers.
    if IS_SOCKET:
        cycle[0].flush()
    del connection, cycle
    gc.collect()
    os._exit(0)


def collect_unflushed_file() -> None:
    collect_after_close(lambda connection: connection.makefile("w"), DATA.decode())


def collect_unflushed_wrapper() -> None:
    collect_after_close(lambda connection: io.TextIOWrapper(connection.makefile("wb")), DATA.decode())


def collect_unflushed_wrapper_of_raw_file() -> None:
    collect_after_close(lambda connection: io.BufferedWriter(connection.makefile("wb", 0)), DATA)


def open_output(is_wrapped: bool = False) -> Any:
    with connect() as connection:
        return io.TextIOWrapper(connection.makefile("wb")) if is_wrapped else connection.makefile("w")


def write_to_local_file(is_wrapped: bool = False, end: Callable[[], object] = list) -> None:
    file = open_output(is_wrapped)
    file.writelines(record.decode() for record in RECORDS)
    end()


def return_with_local_file() -> None:
    write_to_local_file()
    os._exit(0)


def return_with_local_wrapper() -> None:
    write_to_local_file(is_wrapped=True)
    os._exit(0)


def delete_local_file() -> None:
    file = open_output()
    file.write(DATA.decode())
    del file
    os._exit(0)


def write_records(file: Any, end: Callable[[], object] = list) -> None:
    """Writes to its caller's file, as json.dump does."""
    file.write(DATA.decode())
    end()


def delete_file_after_write_by_callee() -> None:
    file = open_output()
    write_records(file)
    del file
    os._exit(0)


def pass_temporary_file_to_callee() -> None:
    write_records(open_output())
    os._exit(0)


def pass_temporary_file_to_thread() -> None:
    threading.Thread(target=write_records, args=(open_output(),)).start()


def suppress_exception_of_callee_with_temporary_file() -> None:
    with contextlib.suppress(ZeroDivisionError):
        write_records(open_output(), lambda: 1 / 0)


def catch_exception_of_callee_with_temporary_file() -> None:
    try:
        write_records(open_output(), lambda: 1 / 0)
    except ZeroDivisionError as error:
        KEPT.append(str(error))


def crash_in_pool_with_local_file() -> None:
    with ThreadPoolExecutor(1) as pool:
        pool.submit(write_to_local_file, end=lambda: 1 / 0)


def raise_in_builtin_with_temporary_file() -> None:
    open_output().writelines(record.decode() for record in [*RECORDS[:100], b"\xff"])


def raise_after_late_write_to_text_buffer() -> None:
    with open_client() as client:
        with connect(client) as connection:
            KEPT.append(connection.makefile("w"))
            connection.sendall(DATA[:-100])
        KEPT[0].buffer.write(DATA[-100:])
        KEPT[0].flush()
        raise AlarmError


def exit_with_local_file() -> None:
    write_to_local_file(end=sys.exit)


def crash_in_thread_with_local_wrapper() -> None:
    threading.Thread(target=write_to_local_file, args=(True, lambda: 1 / 0)).start()


def close_before_files(client: Any = None) -> None:
    with connect(client) as connection:
        KEPT.extend([connection.makefile("rb"), connection.makefile("wb")])
        connection.sendall(DATA[:-100])
        KEPT[1].write(DATA[-100:])


def exit_after_close_before_files() -> None:
    close_before_files()
    sys.exit(3)


def exit_in_client_after_close_before_files() -> None:
    with open_client() as client:
        close_before_files(client)
        sys.exit(0)


def collect_after_close_before_reader() -> None:
    with connect() as connection:
        cycle = [connection.makefile("rb")]
        cycle.append(cycle)
        connection.sendall(DATA)
    del connection, cycle
    gc.collect()


def collect_after_close_before_writer() -> None:
    with connect() as connection:
        cycle = [connection.makefile("wb")]
        cycle.append(cycle)
        cycle[0].write(DATA)
        cycle[0].flush()
    del connection, cycle
    gc.collect()


def return_after_close_beside_idle_pool() -> None:
    pool = ThreadPoolExecutor(1)
    with connect() as connection:
        file = connection.makefile("wb")
        KEPT.extend([pool, file])
        pool.submit(file.write, DATA).result()
        pool.submit(file.flush).result()


def exit_after_write_that_follows_close() -> None:
    with connect() as connection:
        KEPT.append(connection.makefile("wb"))
        connection.sendall(DATA[:-100])
    KEPT[0].write(DATA[-100:])
    sys.exit(0)


def exit_during_join_of_threads() -> None:
    def terminate_after_return() -> None:
        threading.main_thread().join()
        while True:
            time.sleep(0.2)
            os.kill(os.getpid(), signal.SIGTERM)

    def exit_once(*_: object) -> None:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        sys.exit(0)

    signal.signal(signal.SIGTERM, exit_once)
    connect_globally().sendall(DATA)
    threading.Thread(target=terminate_after_return).start()


def close_generator_in_with() -> None:
    def send_and_yield() -> Generator[None, None, None]:
        with connect() as connection:
            connection.sendall(DATA)
            yield

    next(send_and_yield())


def raise_in_with() -> None:
    with contextlib.suppress(AlarmError), connect() as connection:
        connection.sendall(DATA)
        raise AlarmError


def raise_uncaught() -> None:
    connect_globally().sendall(DATA)
    raise AlarmError


def exit_in_signal_handler() -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    connect_globally().sendall(DATA)
    signal.raise_signal(signal.SIGTERM)


def crash_in_thread() -> None:
    def send_and_crash() -> None:
        connection = connect()
        connection.sendall(DATA)
        raise AlarmError

    threading.Thread(target=send_and_crash).start()


def exit_beside_daemon_writer() -> None:
    connection, has_sent = connect_globally(), threading.Event()

    def send_and_sleep() -> None:
        connection.sendall(DATA)
        has_sent.set()
        time.sleep(600)

    threading.Thread(target=send_and_sleep, daemon=True).start()
    has_sent.wait()


globals()[SCENARIO]()
