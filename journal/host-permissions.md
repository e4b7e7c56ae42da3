# What a host enforces is a permission too

A dial policy is withdrawn within 2 s, or 10 s if a router at either end knows, and never outlives 20 minutes. Three things that only the host applies had none of that.

| | Before | Why |
|---|---|---|
| A removed port | Open for as long as the host's router reached only a partitioned controller | Only that router could ask the host to bind again, and a bind needs no lease |
| A terminator's old target | The same | The terminator kept its ID, so every check still allowed it |
| A removed attribute | Presented for 265 s in a healthy cluster | It is in the token, and nothing told the host or the device |

## Addresses and ports

| Option | Verdict |
|---|---|
| Let the bind's statement expire, and nothing more | Gives the 20 minutes and not the 10 s. A partitioned host then also loses the ports that were kept, although its clients' controllers are current. |
| Put a version of the service in the access check | Routers don't see destinations, so a narrowing, or even a widening, would close every circuit. |
| The client brings the newer ranges | It is the party being restricted. |
| Put the ranges in the listener's statement | A controller that does not hear the host's router signs no such statement, which is exactly this case. |
| The ingress sends them unsigned | Could only narrow, and only for that ingress's streams, and gives no expiry against a compromised ingress. |
| **A signed statement of the service in each ticket** (kept) | One value in the listener, fed by binds and ingresses alike: greatest index, latest expiry. |

The statement rides on a `Probe`, which v0.3.0's listeners acknowledge too, so an old host causes no repeats. It is sent in the flow of an open and just before it, until it is
acknowledged: one more small frame each way for each ingress, listener and ticket refresh, and none on later connects. The host verifies a signature only for a statement that improves on its own.
I first skipped statements with no ranges, to save that. But the index then did not advance, and a stale controller could have brought removed ranges back.

A router's own terminators take their ranges from its configuration, which has no expiry. The pass of each open has one, and that ticket's statement precedes it.
A statement of more than 64 KiB, which takes about 250 addresses of the greatest length, is not passed on. Its host has only its own bind and that expiry.

## The target

Giving the terminator a new ID would have needed no other change. But two releases would then apply one log entry differently.
Instead the router reports a hash of the target where a host reports its key. That already travels through tickets, circuit records and revalidations as `host_key_prefix`, also through v0.3.0's
routers, so one more comparison in `Check` is all of it. A hash of 0, from an old node, is not compared.

## Attributes

| Option | Verdict |
|---|---|
| Make the device log in again | A modified client keeps its old handshake at the host, and old devices would not know the message. |
| The host refuses older tokens | A device whose ingress is behind gets the same token again, and loses a service that policy allows. |
| **A signed statement of the remaining attributes** (kept) | The host corrects the token. Nothing fails, and the device needs no change. |

Confirmations and revalidations carry it for 20 minutes after a loss, so either end's router suffices. Other identities cost one lookup in an empty vector.
Only streams whose application has read the attribute are reset: any other is still allowed, and P5 keeps it. The mask of what was read first went into the stream, which broke its size test by 8 bytes.
It fits in the padding of `Conn`.

The index of the loss is not replicated, like the rest of the revocation history, so a controller that loads a snapshot lacks it. It makes up for that by comparing each token that it verifies with the identity.
Only an egress presents no token. Signing for every identity after each such start would have covered that too, for 300,000 signatures.

Measured with real processes and one connect a second: at most the connect right after the write reached the removed port, or presented the attribute.
