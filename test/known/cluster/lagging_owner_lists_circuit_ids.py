#!/usr/bin/env python3
"""While a circuit's owner is behind, `get circuits` and a following `audit` show #ID for a new identity and service. CONTROL=1 cuts no controller off."""
from access_support import *


def list_circuits(): return json.loads(hf("get", "circuits", "-o", "json", who="viewer").stdout)["items"]


def define_service(name): return service(name), dict(kind="Terminator", name=name, service=name, router="edge-2", target=echo_server())


boot()
apply(ident("laptop"), *define_service("app"), dict(kind="Policy", name="dial", action="dial", identities={"all": True}, services={"all": True}))
enroll("laptop"); shutil.copy(f"{D}/admin.pem", f"{D}/viewer.pem")
first_stream = Stream(proxy("laptop", "app", "edge-1"))
owner = until(list_circuits, 10)[0]["owner"]
peers = [name for name in C if name != owner]
spawn("audit", [HF, "--identity", f"{D}/admin.pem", "audit", "--type", "circuit"])
if not IS_CONTROL: cut([owner], peers)
time.sleep(4)
assert until(lambda: apply(ident("scanner"), *define_service("payroll"), at=peers[0], check=False).returncode == 0, 20)
hf("enroll", "--token", hf("enrollment", "create", "--for", "scanner", at=peers[0]).stdout.strip(), "--out", f"{D}/scanner.pem", at=peers[0])
second_stream = Stream(proxy("scanner", "payroll", "edge-1")); time.sleep(0.6)
listed = sorted(circuit["identity"] for circuit in list_circuits()); time.sleep(4)
followed = [json.loads(line).get("identity") for line in open(f"{D}/audit.log") if line.startswith("{")]
verdict("scanner" in listed and "scanner" in followed, f"get circuits lists {listed}, and audit has printed {followed}")
