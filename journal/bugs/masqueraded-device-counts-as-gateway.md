# The search of a masqueraded device reached a wildcard record

**Found by** a tester (a model).

**Symptom.** Beside a stopped tunnel, a device got the address of its search domain's wildcard for a covered name, if the gateway masqueraded it on every link, as Docker does.

**Cause.** Its queries reached the tunnel's device from the gateway's own address. For a local client, only the machine's search domains continue a denied lookup.

**Fix.** On a machine that forwards, conntrack names the sender of each query that reaches the device from a local address. The share of the range and the policy route follow that sender too.

**Cost.** One more netlink request for such a query, and two for a redirected one. Not measured.

**Test.** `TestSearchOfMasqueradedDeviceGetsNoPublicAddress`.
