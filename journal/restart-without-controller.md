# A restarted listener serves with no controller

[Routing](../docs/internals/listeners.md#restarted-listeners) has the rules.

## Problem

With every controller gone, a host that restarted stayed offline, and so did the terminators of a restarted router. The new process had no cluster time and no signing keys, and its new handshake key was in no statement and no ticket.
A router that rebooted could not tell the age of its state file. A site that was cut off within one round trip of a host's bind missed that host.

## Options

Only the chosen ones were built.

| For the handshake key | Verdict |
|---|---|
| Save it | The new process would accept a replayed open, and so deliver early data twice. The key would also be on disk. |
| Have controllers sign spare keys in advance | Doubles the statements and tickets, needs a secret on disk, and covers one restart |
| A binding that outlasts the process | Streams, tombstones and "the same listener" for early data all follow the binding. A client would repeat early data to a process that has forgotten it. |
| **The statement names the host's key, which signs the successor** | 32 more bytes in each statement. The signature is the proof that a bind already carries. |

**How an ingress hears of it.** It already probes a listener that is gone, and the egress already answers `NoListener`. That answer now names the successor, so no message and no timer was added.

**Devices of v0.4.1** reject a statement for another binding, so they are offered no successor. An ingress refuses an open if a better listener exists, so a successor ranks behind every other listener that answers. The cost: during an outage, traffic stays at a standby after the preferred host's restart.

**The checkpoint** is used only after a router has said that no controller answers, so a healthy start is unchanged. There is one file for each service and instance, because processes share identity files. It is not synced, since it is void after a reboot.
It holds the newest addresses and ports, or a router could undo a narrowing with the predecessor's statement.

**After a router's reboot** the neighbors supply the time. They do not supply the feed: that needs a signed head, and a transfer on a link. A cache is saved only during an outage, so a neighbor seldom knows more. If one does, the router serves nothing, as before.
A neighbor's time is never used by the router's own terminators, passed on, or reported as a witness. So a lie extends nothing that a host or a device checks.

## Results

Real processes on shared cores, with the only controller killed:

| | Before | Now |
|---|---|---|
| A host is killed and started | Never | The next dial succeeds |
| A router with its own terminator is killed and started | Never | 6.9 and 7.1 s, of which 5 s wait for a controller |
| An ingress reboots, simulated by another boot ID in its file | Never | 5.2 s |

## What went wrong

- The first version saved no checkpoint for a client with a source of ID tokens, to exclude staff. The `host` command always has one, which only the test with real processes showed. The egress enforces a staff host's session anyway.
- After a second restart an ingress held two successors of equal rank, one of them dead. Each `NoListener` that names a successor now has the others probed.

An independent test found these:

- A neighbor that told the greatest possible time won as the latest, and the router's clock then overflowed to a negative one, at which nothing expires. The time is now capped where the whole cache has expired.
- A router stopped asking once it had restored its cache, so a lying neighbor won if its link came up first. Each neighbor is now asked until it has told a time.
- The test of a lying neighbor could not fail. The simulation encoded a router's disk at its next start, with that start's time, so every earlier time was rejected as older than the file. The disk now has the time of the crash.
- A checkpoint sets a host's time, addresses and ports, and nothing authenticated it. It now has an HMAC under the identity's key, so a corrupt file, or one that another user has put there, is ignored.
- Pruning removed every old file in the directory, which can be a symbolic link. It now removes only names of its own form.

## Still open

- A host that exited while controllers ran has left the tickets. If it starts after they are gone, only its own routers reach it.
- An ingress that has never used a listener learns of the restart from its first open. Early data in that open gets `OUTCOME_UNKNOWN`.
- A router that loses power together with the controllers has saved no cache. Saving one at all times would encode every ticket under the router's lock.
