#!/usr/bin/env python3
"""Each type of socket must reach each type of name server while the tunnel runs, also beside a chain of type route
that marks packets at priority 0. CONTROL=1 omits that chain."""
from tunnel_topology import *

SERVERS = [NAME_SERVER, "fd99::1", "fe80::1%wan0"]


def answer_queries(server):
    while True:
        query, peer = server.recvfrom(4096)
        server.sendto(query[:2] + b"\x81\x80" + query[4:], peer)


def list_failures():
    failures = []
    for server in SERVERS:
        family, _, _, _, address = socket.getaddrinfo(server, 53)[0]
        for mode in ("unconnected", "connected", "bound"):
            with socket.socket(family, socket.SOCK_DGRAM) as client:
                try:
                    client.settimeout(1)
                    if mode == "bound": client.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"wan0")
                    if mode != "unconnected": client.connect(address)
                    client.sendto(struct.pack(">6H", 1, 0x100, 1, 0, 0, 0) + encode_name("www.example") + b"\0\1\0\1", address)
                    client.recv(4096)
                except OSError as error:
                    failures.append((server, mode, str(error)))
    return failures


def main():
    wan = create_wan()
    sh("sysctl -w net.ipv6.conf.wan0.accept_dad=0; ip addr add fd99::2/64 dev wan0 nodad; ip addr add fe80::2/64 dev wan0 nodad")
    run_in(wan, "ip addr add fd99::1/64 dev eth0 nodad; ip addr add fe80::1/64 dev eth0 nodad")
    with enter_namespace(wan):
        for address in SERVERS:
            family, _, _, _, address = socket.getaddrinfo(address.replace("wan0", "eth0"), 53)[0]
            server = socket.socket(family, socket.SOCK_DGRAM)
            server.bind(address), background(answer_queries, server)
    with open("/etc/resolv.conf", "w") as file: file.writelines(f"nameserver {server}\n" for server in SERVERS)
    form()
    apply_objects({"kind": "Service", "name": "app", "addresses": ["wms.corp.example"]})
    assert not list_failures(), "queries fail without the tunnel"
    start_ready_tunnel()
    plain = list_failures()
    IS_CONTROL or sh("nft 'table inet fw { chain out { type route hook output priority 0; meta mark 0 meta mark set 1; }; }'")
    marked = list_failures()
    return not plain and not marked, f"plain={plain} marked={marked}"


run_script(main)
