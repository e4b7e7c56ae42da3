#!/usr/bin/env python3
"""An `apply --prune` gets OUTCOME_UNKNOWN and applies later. No event names the service that it deleted. CONTROL=1 pauses no controller."""
from access_support import *


def replace_service(number):
    return api("c1", "ConfigService/Apply", {"request_id": str(number), "transaction": {"prune": True, "puts": [{"service": {"name": f"service-{number}"}}]}})[0]


def interrupt_write(first_number):
    """Replaces one service by the next until quorum is lost. Returns the service that a write of unknown outcome has then pruned, or None."""
    hf("cluster", "transfer-leader", "c1"); time.sleep(1)
    threading.Timer(0.3, kill, C[2:], dict(sig=signal.SIGSTOP)).start()
    number = first_number
    while (code := replace_service(number)) == "OK": number += 1
    kill(*C[2:], sig=signal.SIGCONT)
    assert until(healthy, 30); time.sleep(1)
    return f"service-{number - 1}" if code == "OUTCOME_UNKNOWN" and f"service-{number}" in hf("get", "services").stdout else None


boot()
assert replace_service(1) == replace_service(2) == "OK"
pruned = "service-1" if IS_CONTROL else next(filter(None, map(interrupt_write, range(1000, 60_000, 1000))))
time.sleep(3)
targets = [json.loads(line)["target"] for line in hf("audit", "--no-follow", "--type", "write", "--subject", pruned).stdout.splitlines()]
verdict(any(f"delete service {pruned}" in target for target in targets), f"write events of the deleted {pruned}: {targets}")
