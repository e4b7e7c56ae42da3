#!/usr/bin/env python3
"""Just after a one-way cut takes its controller's quorum, a new CLI process at a round trip of 240 ms waits over 1 s for its refusal. CONTROL=1 has 20 ms."""
from route_delay_support import *

round_trip_ms = 20 if os.environ.get("CONTROL") == "1" else 240
boot()
hf("cluster", "transfer-leader", "c1")
spawn_device("admin", "get", "services").wait()
enable_delays({**{name: "cluster" for name in N}, "admin": "office"}, {("cluster", "office"): round_trip_ms})
time.sleep(3)
assert spawn_device("admin", "get", "services", "--linearizable").wait() == 0
with open(f"{D}/service.json", "w") as file: json.dump([service("wms")], file)
durations = []
for _ in range(6):
    command = ["apply", "-f", f"{D}/service.json"] if len(durations) < 3 else ["get", "services", "--linearizable"]
    # c5 still hears its peers.
    set_drops([("c5", name) for name in C[:4]])
    started_at = time.time()
    exit_code = spawn_device("admin", "--controller", addr("c5"), *command).wait()
    durations.append(round(time.time() - started_at, 2))
    assert exit_code in (3, 4), read_last_line("admin")
    set_drops([]); assert until(healthy, 40, 0.5)
    assert until(lambda: hf("cluster", "transfer-leader", "c1", check=False).returncode == 0, 20); time.sleep(2)
verdict(max(durations) < 1, f"seconds until each refusal: {durations}")
