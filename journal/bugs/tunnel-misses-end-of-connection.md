# The end of a tunnel's connection went unnoticed

**Found by** a tester (a model).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A program that had half-closed over 60 s before a crash got no reset | Its conntrack entry had expired, and the tunnel's keepalive had created it backward. The list of orphans read only one direction. | It reads the direction that the entry's mark names. | `TestCrashResetsConnectionWhoseEntryServerHasCreated` |
| Behind a gateway that masquerades toward the device, a server learned of a vanished client after 74 s | The translated source passed for a local program, which gets few keepalives | The tunnel asks conntrack for the original source. The log and the limits for each client use it too. | `TestMasqueradedClientCountsAsAnotherMachine` |

**Cost.** One netlink call for each local connection on a machine that forwards. A masqueraded UDP flow still has no log line.
