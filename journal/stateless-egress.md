# An egress that holds nothing for a circuit

## Problem

With two routes that share no egress, a record for each circuit at each egress doubles the 2 million records of v0.2.0. Each needs creating, closing
with an acknowledgment, and a digest on both of its sides: ingress to egress, and egress to host.

## Options

These were compared by reasoning and arithmetic. Only the chosen one was built.

| Option | State at full scale | Messages to keep it true |
|---|---|---|
| Soft state for each circuit, created by a frame with the ticket | 4 million circuit records, and the (identity, service, host, ingress) entries that revocation needs anyway | closes to two egresses, and two layers of digests |
| Only those entries. The frame names the listener, and the host holds the return paths | the entries | one audit between listener and ingress |
| The same with no audit: acknowledged closes and announcements of lost routers | the entries | none when idle, but one lost announcement leaks a stream for good |

The second was chosen. The egress passes a frame to the host unchanged, and the host writes complete routed frames, so there is one frame format and no
channel table on that side. The audit lists sequences and not a hash: a pair holds about three circuits, so the list is barely larger and needs no second round.
The same audit keeps the egress's entries alive, which is how an idle circuit is still revoked when only its egress reaches a controller.

## What it costs

- Every segment toward the host carries the pass, the key prefix and the authorizing index, about 35 bytes. The first draft attached them only after a change of route.
  That fails when an egress restarts between two frames: it then has no index to compare a controller's denial with, and a controller that is behind would reset a valid stream.
- A host chooses its own return path, so a modified host can pick a long one. It cannot send for a binding that is not its own.

## Faults of the first draft, found before any run

- **Bindings were random.** A frame names its listener only by binding, and every client sees bindings in offers. So another host could bind the same number at a restarted
  egress and take the traffic, which it could not decrypt but could drop. A binding is now a hash of the host's key and the handshake key.
- **A claimed index could make a denial never final.** An egress ignores a denial from a controller that is behind the frame's index, and a compromised ingress can claim any index.
  A denial is now also final if the controller has renewed its lease since the claim was first seen.
- **A repeated open could outlive its refusal.** The ingress answers "nothing was sent", the client tries another host, and a repetition that was already in flight then hits a refreshed cache.
  Tombstones for refused channels would let a flood of opens fill memory. A repetition now carries a bit and never creates a circuit.

## Idle streams that the audit lost

The first run of `region-fire.yaml --scale 0.03` lost 38 to 87 idle streams of 60,000, 30 to 90 s after two transit routers died. All had both routes dead. The listener did get a
new path, but its retries chose a route by rank and attempt number, and with four remembered paths that arithmetic could skip the one live path for 30 s. Retries now take the best path
that is not yet tried, follow a new path or a router's notice at once, and travel as data, since a busy line may starve the background class. The same seed then lost none.
My first regression test passed on the old code too: with three paths the old order found the live one in time.
