#!/usr/bin/env python3
"""One deleted policy covered 20,000 pairs of identity and service, and routers are told of only 16,384. After the informed controllers die,
a device among the rest connects through the survivor that missed the deletion. CONTROL=1 has 10,000 pairs."""
from access_support import *

boot()
others, names = C[:4], [f"scanner-{index:03}" for index in range(100 if IS_CONTROL else 200)]
apply(service("wms"), *[service(f"service-{index}") for index in range(99)], ident("valid"), policy("dial", "valid", "wms"),
      *[ident(name, attributes=["scanner"]) for name in names], dict(kind="Terminator", name="wms", service="wms", router="edge-2", target=echo_server()),
      dict(kind="Policy", name="scanners", action="dial", identities={"any_of": ["scanner"]}, services={"all": True}))
devices = ["valid", names[0], names[-1]]
enroll(*devices); time.sleep(1)
cut(["c5"], others)
assert until(lambda: hf("get", "services", "--linearizable", at="c1", check=False).returncode == 0, 15); time.sleep(3)
hf("delete", "policy", "scanners", at="c1"); time.sleep(5)
kill(*others); time.sleep(5)
reached = [name for name in devices if hf("ping", "wms", "--count", "1", "--router", "edge-1", who=name, check=False).returncode == 0]
assert "valid" in reached
verdict(reached == ["valid"], f"devices that connect: {reached}")
