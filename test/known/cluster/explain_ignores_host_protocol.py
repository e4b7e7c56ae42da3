#!/usr/bin/env python3
"""`explain` says that a TCP destination can be reached although its only host runs with `--target udp://...`. CONTROL=1 gives the host a TCP target."""
from access_support import *

boot()
apply(ident("laptop"), ident("server"), service("dns", addresses=["10.20.0.7"], ports=["tcp/53", "udp/53"]), policy("dial", "laptop", "dns"), policy("bind", "server", "dns"))
enroll("laptop", "server")
spawn("host", [HF, "--identity", f"{D}/server.pem", "host", "--service", "dns", "--target", ("" if IS_CONTROL else "udp://") + echo_server()])
port = proxy("laptop", "dns")
assert until(lambda: "server" in hf("get", "terminators").stdout, 20)
is_connected = bool(until(lambda: can_connect(port), 5, 0.5))
explanation = json.loads(hf("explain", "laptop", "10.20.0.7:53", "-o", "json").stdout)
verdict(bool(explanation.get("connectable")) == is_connected, f"is_connected={is_connected}; explain says {explanation['verdict']['headline']!r}")
