# One owner for all circuits of an ingress, and a feed of changes for everything else

## Problem

In v0.2.0 the controller that answered a dial owned that circuit, so every circuit had its own owner and epoch, and the ingress kept six work lists for each controller.
With cached tickets no controller answers a dial. The cache also adds three more things that a revocation must reach: confirmed sessions, tickets, and an egress's entries.

## Ownership

The ingress now picks one owner. A takeover raises one number and queues every circuit. One message, the report, carries opens, path changes, ends and delegations, with a running digest,
so the separate delegate, release, reroute and digest exchanges are gone, and a wrong digest is found at the next report and not after 15 s.

The cost is balance. After a fire the survivors own everything, and nothing new goes to a controller that returns. An ingress therefore moves to a nearer
controller after a random 1 to 2 minutes.

## Everything else

| Option | Verdict |
|---|---|
| Own sessions as circuits are owned: delegate, sweep, revoke, digest | A second ownership protocol, and it does nothing for tickets or the egress. Not built. |
| Revalidate everything whenever the index moves | About 5 million entries after each of 20 writes a second. Not built. |
| Pull the changes since an index | One more round trip inside the 2 s bound, and presence has no index that two controllers share. Not built. |
| Push, in each status, the IDs that lost something. The router asks again about what it holds | Chosen. One generic batcher serves sessions, tickets, routes, terminators and accesses. |

A change is only a hint, so a lost or repeated one cannot deny anything. The hard case is an answer from a controller that is behind a change that was already heard: nothing would name it again.
Such an answer is used, and is kept in a list that is asked for again as soon as a better informed controller responds. Making that controller mandatory was rejected: after its death the
survivor would serve nobody, against P3.

Sessions and circuits differ on purpose. Any controller may withdraw a confirmation, because that only sends the next open to a controller. Only the owner closes a circuit.
