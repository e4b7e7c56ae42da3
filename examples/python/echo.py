"""Hosts an echo service, or sends each line of standard input to it on a new connection.

    python3 echo.py host server.pem wms
    python3 echo.py dial scanner.pem wms
"""

import argparse
import socket
import sys
import threading

import holdfast


def serve_connection(connection: holdfast.Connection) -> None:
    with connection:
        while data := connection.recv(65536):
            connection.sendall(data)


def host_service(client: holdfast.Client, service: str) -> None:
    with client.listen(service) as listener:
        print("listening", flush=True)
        while True:
            connection, _ = listener.accept()
            threading.Thread(target=serve_connection, args=[connection], daemon=True).start()


def send_lines(client: holdfast.Client, service: str) -> None:
    for line in sys.stdin:
        with client.dial(service) as connection, connection.makefile() as reply:
            connection.settimeout(10)
            connection.sendall(line.encode())
            connection.shutdown(socket.SHUT_WR)
            print(reply.read(), end="", flush=True)


def main() -> None:
    commands = {"host": host_service, "dial": send_lines}
    parser = argparse.ArgumentParser()
    parser.add_argument("command", choices=commands)
    parser.add_argument("identity_file")
    parser.add_argument("service")
    arguments = parser.parse_args()
    with holdfast.open(arguments.identity_file) as client:
        commands[arguments.command](client, arguments.service)


if __name__ == "__main__":
    main()
