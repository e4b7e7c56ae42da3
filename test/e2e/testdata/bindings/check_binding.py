"""Checks the Python binding against a cluster, whose identity files and a token for `visitor` are in the environment.

The router edge-3 is paused.
"""

from __future__ import annotations

import contextlib
import gc
import http.client
import http.server
import os
import random
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable

import holdfast

SCANNER, SERVER = os.environ["SCANNER_IDENTITY"], os.environ["SERVER_IDENTITY"]
PAYLOAD = random.Random(1).randbytes(8 << 20)


def receive_all(connection: holdfast.Connection) -> bytes:
    return b"".join(iter(lambda: connection.recv(1 << 20), b""))


class BindingTest(unittest.TestCase):
    server: holdfast.Client
    listener: holdfast.Listener

    @classmethod
    def setUpClass(cls) -> None:
        socket.setdefaulttimeout(30)
        cls.server = holdfast.open(SERVER)
        cls.listener = cls.server.listen("wms")

    def setUp(self) -> None:
        self.client = holdfast.open(Path(SCANNER))
        self.pool = ThreadPoolExecutor()
        self.addCleanup(self.pool.shutdown)

    def open_pair(self) -> tuple[holdfast.Connection, holdfast.Connection]:
        return self.client.dial("wms"), self.listener.accept()[0]

    def open_unreachable_client(self) -> holdfast.Client:
        return holdfast.open(SCANNER, routers=["edge-3"])

    def require_interrupt(self, call: Callable[[], object]) -> None:
        threading.Timer(0.3, signal.pthread_kill, [threading.get_ident(), signal.SIGINT]).start()
        self.assertRaises(KeyboardInterrupt, call)

    def test_transfer_names_the_peer_and_ends_with_eof(self) -> None:
        dialed = self.client.dial("wms", b"early")
        accepted, name = self.listener.accept()
        self.assertEqual((name, accepted.get_peer_attributes(), dialed.getpeername()), ("scanner", ["scanner"], "wms"))
        received = self.pool.submit(receive_all, accepted)
        dialed.sendall(bytearray(PAYLOAD))
        dialed.shutdown(socket.SHUT_WR)
        self.assertTrue(received.result() == b"early" + PAYLOAD)
        self.assertRaises(BrokenPipeError, dialed.sendall, b"late")

    def test_timeouts_lose_nothing(self) -> None:
        dialed, accepted = self.open_pair()
        dialed.settimeout(0.3)
        self.assertRaises(TimeoutError, dialed.recv, 1)
        sent_size = 0
        with self.assertRaises(socket.timeout):
            while True:
                sent_size += dialed.send(PAYLOAD[sent_size:])
        dialed.close()
        self.assertTrue(0 < sent_size and receive_all(accepted) == PAYLOAD[:sent_size])
        self.listener.settimeout(0)
        self.assertRaises(holdfast.Timeout, self.listener.accept)
        self.listener.settimeout(30)

    def test_abort_is_no_eof(self) -> None:
        dialed, accepted = self.open_pair()
        dialed.abort()
        self.assertRaises(ConnectionResetError, receive_all, accepted)

    def test_close_during_a_write_is_no_eof(self) -> None:
        dialed, accepted = self.open_pair()
        sending = self.pool.submit(dialed.sendall, PAYLOAD)
        accepted.recv(1)
        dialed.close()
        self.assertRaises(OSError, sending.result)
        self.assertRaises(ConnectionResetError, receive_all, accepted)

    def test_close_after_a_partial_sendall_is_no_eof(self) -> None:
        dialed, accepted = self.open_pair()
        dialed.settimeout(0.3)
        self.assertRaises(TimeoutError, dialed.sendall, PAYLOAD)
        dialed.close()
        self.assertRaises(ConnectionResetError, receive_all, accepted)

    def test_repeated_sendall_does_not_complete_a_partial_one(self) -> None:
        dialed, accepted = self.open_pair()
        dialed.settimeout(0.3)
        self.assertRaises(TimeoutError, dialed.sendall, PAYLOAD)
        receiving = self.pool.submit(receive_all, accepted)
        dialed.settimeout(None)
        dialed.sendall(PAYLOAD)
        dialed.close()
        self.assertRaises(ConnectionResetError, receiving.result)

    def test_unbuffered_file_writes_everything(self) -> None:
        dialed, accepted = self.open_pair()
        dialed.settimeout(None)
        receiving = self.pool.submit(receive_all, accepted)
        with dialed, dialed.makefile("wb", 0) as file:
            file.write(PAYLOAD)
        self.assertTrue(receiving.result() == PAYLOAD)

    def test_unbuffered_file_writes_whole_memoryview_after_writable(self) -> None:
        dialed, accepted = self.open_pair()
        dialed.settimeout(None)
        receiving = self.pool.submit(receive_all, accepted)
        with dialed, dialed.makefile("wb", 0) as file:
            self.assertTrue(file.writable())
            file.write(memoryview(PAYLOAD))
        self.assertTrue(receiving.result() == PAYLOAD)

    def test_shutdown_after_a_partial_sendall_is_no_eof(self) -> None:
        dialed, accepted = self.open_pair()
        dialed.settimeout(0.3)
        self.assertRaises(TimeoutError, dialed.sendall, PAYLOAD)
        self.assertRaises(ConnectionResetError, dialed.shutdown, socket.SHUT_WR)
        self.assertRaises(ConnectionResetError, receive_all, accepted)

    def test_close_reports_data_that_a_blocked_write_has_cost(self) -> None:
        dialed, _ = self.open_pair()
        dialed.settimeout(0.3)
        with contextlib.suppress(TimeoutError):
            while True:
                dialed.send(PAYLOAD)
        dialed.settimeout(None)
        heartbeat = self.pool.submit(dialed.sendall, PAYLOAD)
        while not heartbeat.running():
            time.sleep(0.01)
        time.sleep(1)
        dialed.close()
        self.assertRaisesRegex(holdfast.ConnectionReset, "queued data", self.client.close)

    def test_timeout_of_close_limits_the_flush_of_a_file(self) -> None:
        dialed, accepted = self.open_pair()
        dialed.settimeout(None)
        file = dialed.makefile("wb", 2 * len(PAYLOAD))
        file.write(PAYLOAD)
        with self.assertWarnsRegex(RuntimeWarning, "cannot flush"), contextlib.suppress(holdfast.Error):
            self.client.close(0.3)
        self.assertRaises(ConnectionResetError, receive_all, accepted)
        self.assertRaises(holdfast.Closed, file.close)

    def test_signal_ends_the_close_of_a_client(self) -> None:
        signal.signal(signal.SIGINT, signal.default_int_handler)
        dialed, accepted = self.open_pair()
        # The close blocks only on data beyond the peer's window, which a stalled router can keep a send from queuing.
        sent_size = (64 << 10) + 1
        dialed.sendall(bytes(sent_size))
        dialed.settimeout(0.3)
        with contextlib.suppress(TimeoutError):
            sent_size += dialed.send(PAYLOAD)
        started_at = time.monotonic()
        self.require_interrupt(lambda: self.client.close(60))
        self.assertLess(time.monotonic() - started_at, 30)
        # Another thread resets the connection, and this read can let the rest of the data pass before that.
        with contextlib.suppress(ConnectionResetError):
            self.assertEqual(len(receive_all(accepted)), sent_size)

    def test_close_ends_the_read_of_another_thread(self) -> None:
        dialed, _ = self.open_pair()
        threading.Timer(0.3, dialed.close).start()
        self.assertRaises(holdfast.Closed, self.pool.submit(dialed.recv, 1).result)

    def test_signal_ends_blocking_calls(self) -> None:
        signal.signal(signal.SIGINT, signal.default_int_handler)
        dialed, accepted = self.open_pair()
        self.require_interrupt(lambda: dialed.recv(1))
        self.require_interrupt(self.listener.accept)
        self.require_interrupt(lambda: self.open_unreachable_client().dial("wms", timeout=None))
        accepted.sendall(b"x")
        self.assertEqual(dialed.recv(1), b"x")

    def test_signals_lose_no_accepted_connection(self) -> None:
        def raise_interrupt(_: int, frame: Any) -> None:
            if frame.f_globals["__name__"].startswith("holdfast"):
                raise InterruptedError

        dialed, accepted = [self.client.dial("wms", bytes([index])) for index in range(50)], list[holdfast.Connection]()
        signal.signal(signal.SIGALRM, raise_interrupt)
        signal.setitimer(signal.ITIMER_REAL, 0.0005, 0.0005)
        try:
            while len(accepted) < len(dialed):
                with contextlib.suppress(InterruptedError):
                    accepted.append(self.listener.accept()[0])
        finally:
            signal.setitimer(signal.ITIMER_REAL, 0)
        self.assertEqual([connection.recv(1)[0] for connection in accepted], list(range(50)))
        for connection in dialed + accepted:
            connection.close()

    def test_dial_ends_by_cancellation_or_timeout(self) -> None:
        client, cancellation = self.open_unreachable_client(), holdfast.Cancellation()
        threading.Timer(0.3, cancellation.cancel).start()
        for _ in range(2):
            self.assertRaises(holdfast.Canceled, client.dial, "wms", cancellation=cancellation)
        with self.assertRaises(TimeoutError) as raised:
            client.dial("wms", timeout=0.3)
        assert isinstance(raised.exception, holdfast.Error)
        self.assertFalse(raised.exception.outcome_unknown)

    def test_errors_have_codes(self) -> None:
        with self.assertRaises(holdfast.PermissionDenied) as raised:
            self.client.listen("wms")
        self.assertEqual(raised.exception.code, "PERMISSION_DENIED")
        self.assertRaisesRegex(holdfast.Error, "absent.pem", holdfast.open, "absent.pem")
        self.assertRaisesRegex(holdfast.Error, "exceeds limit", self.client.dial, "wms", PAYLOAD)
        self.assertRaises(ValueError, self.client.dial, "wms\0other")
        self.assertRaises(ValueError, self.client.dial, "wms", timeout=-1)
        self.assertEqual(self.client.list_services(), ["status", "wms"])
        self.client.close()
        self.assertRaises(holdfast.Closed, self.client.dial, "wms")

    def test_exit_delivers_queued_data(self) -> None:
        program = "import holdfast, sys; connection = holdfast.open(sys.argv[1]).dial('wms'); connection.sendall(bytes(1 << 20))"
        program += "; file = connection.makefile('w'); file.write('buffered')"
        program += "; import threading; threading.Thread(target=connection.recv, args=[1], daemon=True).start()"
        with subprocess.Popen([sys.executable, "-c", program, SCANNER], stderr=subprocess.PIPE) as child:
            with self.listener.accept()[0] as accepted:
                self.assertEqual(len(receive_all(accepted)), (1 << 20) + len("buffered"))
            self.assertEqual((child.communicate()[1], child.returncode), (b"", 0))

    def test_close_reports_undelivered_data(self) -> None:
        dialed, accepted = self.open_pair()
        dialed.settimeout(0.3)
        self.assertRaises(TimeoutError, dialed.sendall, PAYLOAD)
        accepted.abort()
        self.assertRaises(holdfast.Error, self.client.close)

    def test_connection_keeps_its_client_open(self) -> None:
        dialed, (accepted, _) = holdfast.open(SCANNER).dial("wms"), self.listener.accept()
        gc.collect()
        accepted.sendall(b"x")
        self.assertEqual(dialed.recv(1), b"x")
        accepted.close()

    def test_forked_child_gets_an_error(self) -> None:
        if (child := os.fork()) == 0:
            try:
                self.client.dial("wms")
            except RuntimeError:
                os._exit(7)
            finally:
                os._exit(1)
        self.assertEqual(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]), 7)

    def test_dial_names_a_host(self) -> None:
        with self.server.listen("status") as listener, self.client.dial("status", host="server") as dialed:
            dialed.sendall(b"x")
            self.assertEqual(listener.accept()[0].recv(1), b"x")
            self.assertRaisesRegex(holdfast.Error, "NOT_FOUND", self.client.dial, "status", host="visitor")
            self.assertRaisesRegex(holdfast.Error, "must name a host", self.client.dial, "status")

    def test_standard_http_client_and_server(self) -> None:
        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.send_response(200)
                self.end_headers()
                self.wfile.write(PAYLOAD)

        dialed, accepted = self.open_pair()
        socket_like: Any = accepted, dialed, None
        self.pool.submit(Handler, socket_like[0], ("scanner", 0), socket_like[2]).add_done_callback(lambda _: accepted.close())
        session = http.client.HTTPConnection("wms")
        session.sock = socket_like[1]
        session.request("GET", "/")
        self.assertTrue(session.getresponse().read() == PAYLOAD)

    def test_enrollment_replaces_no_identity(self) -> None:
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory, "vïsitor.pem")
            holdfast.enroll(os.environ["VISITOR_TOKEN"], path)
            content = path.read_bytes()
            self.assertRaisesRegex(holdfast.Error, "already exists", holdfast.enroll, os.environ["VISITOR_TOKEN"], path)
            self.assertEqual(path.read_bytes(), content)
            with holdfast.open(path) as visitor:
                self.assertEqual(visitor.list_services(), [])
                self.assertRaises(PermissionError, visitor.dial, "wms")


if __name__ == "__main__":
    unittest.main()
