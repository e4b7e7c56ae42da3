# Issuing tickets before they are needed

## Problem

A controller used to decide each circuit when it was dialed, so its answer was always as fresh as its state. With tickets that an ingress
keeps for up to 20 minutes, three things that were free became design questions: telling routers what is out of date, keeping answers stable
across refreshes, and knowing that a router has really failed.

## What changed, exactly

The sweep compared two snapshots, and made up for access that was granted and lost between them by checking every circuit authorized at an
index in between. That cannot work for routers: one may hold a confirmation from another controller at an index that this one never looked at.

| Option | Verdict |
|---|---|
| Announce `everything` whenever a snapshot was skipped | At 20 deletions a second, 4,000 routers would revalidate everything all the time. |
| Look at every snapshot | `Publish` batches entries, so some snapshots never exist. |
| Record each transaction's revocations in the snapshot | Chosen. The store already computed them, only to test whether they were empty. |

The history is a ring of 4,096 entries and is not saved. After a restart it is complete from the last revoking index, which the saved header
has. It also answers a reconnecting router's `changes_index`, and it deleted the sweep's index filter and one goroutine.

A grant is no revocation, so it names nothing. That left one hole: a controller that is behind a bind hears of the listener, excludes it, and
would never announce it. A service with an excluded listener is therefore looked at again after every write.

I first dropped the list of changed listeners whenever `everything` was set. A router discards the revocations of an index that another
controller has announced already, `everything` included, so it would have lost both. Now an overflow of presence travels alone.

## Stable answers

Paths used to get up to 5 ms of random cost, to spread circuits. With a route table, each refresh would have moved every live circuit of an
entry. The cost is now a hash of the two ends and the two transit routers: 300 ingresses put at least 70 on each of three equal paths, and
every controller computes the same routes.

Listeners used to be weighted by their router's load. A weight that is cached for minutes would herd, and an egress no longer counts circuits,
so weights are equal. A listener's rank does not depend on whether it has a route either: a ticket issued while links come up would keep the
wrong order for ten minutes, whereas an empty route entry is repaired by the next notice of a new link.

## Evidence of failure

`lost_routers` makes hosts reset streams, so it needs more than "I cannot hear it": a controller that is cut off hears nobody. A router is lost
only after a neighbor has reported a link to it down, or with a new incarnation.

Wrong guess: I first refused a dial whose only egress was suspect. A test in which one link flapped while the egress had no control connection
then got `NO_TERMINATOR` for 10 s, with a working route. Suspicion now only lowers a rank, and a new link clears it.

With a split control plane, 48% of connects failed in v0.2.0. The plan was to have the ingress ask the other controllers, but in that scenario
it reaches none of them. The cause was that a controller forgot a transit router's links when its control connection closed, and with them the
edge routers behind it. It now keeps them while a connected neighbor vouches for that transit router. Kept links between two transit routers
are not believed: two dead routers would vouch for each other.

## A controller's return

On an 8-core VM that was 70% busy, `region-fire` at scale 0.04 collapsed when four controllers and two transit routers started at once: the median
connect went from 42 ms to 2.5 s, and writes per connect from 57 to 138. A starting controller announced a digest for each service as its
routers reported, and routers preferred it for being near. It now has a warm-up in which it announces none of that, and is asked last.

That was not shown to be the cause. With spare processors the return was invisible before the change too: p99.9 was 88 ms with and without it.
What the change measurably removed is work, 61.0 to 59.8 writes per connect in the 13 s after the return, against 58 before the fire. The collapse needs a
saturated machine, and the return is only its trigger.

An idle controller took 0.2 cores, a quarter of it in the Go scheduler: 50 status slots, a collector and a poll probe woke it about 250 times a second. Slots
now hold 64 routers, the collector waits for a report, and the probe slows down. Five controllers fell from 1.08 to 0.92 cores, in one run each.

A restarted egress with one uplink carried nothing for 10 s. The ingress asked for routes as soon as the link was back, but still sent its hint
to avoid that link, got two routes to the other egress, and was never told again. A notice of new links now clears the hints.

## Ten times the population

The first run of 120 s at scale 10 got 4.9 of its 8 cores on a shared machine, and fell behind. Its profile still showed two faults. The cache of
views was a quarter of the size that 10,000 sets of policies need, and kept discarding itself (9%). The search for provisional terminators listed
all 100,000 every second under the routing mutex (4%). The cache is now large enough, and the search runs only after a change.

## A denial by a follower

A dial right after its grant was denied up to 5% of the time. The ingress now asks the leader before it passes on a denial, and a controller
waits for its own commit index before it denies. That left 1 failure in 200 rounds of grant, dial, delete, dial.

The explanation that fits: the ingress had not yet heard of the deletion, so it opened from its cache and claimed the index of the first grant.
The egress, which had heard, asked its nearest controller, and that one was past the claimed index but not at the second grant. An egress now
holds a recently opened access and asks the leader before it denies: 0 of 800.

In the same test two thirds of the dials right after the deletion are served, because a status takes up to 125 ms. Those circuits are closed
within the 2 s bound. That is the price of not asking.

## Two processes with one key

A new incarnation replaced the old connection, so a cloned router and its original replaced each other 25 times a second.

| Option | Verdict |
|---|---|
| Refuse an incarnation that returns | The first replacement has already announced the original as lost. |
| Refuse while the old connection is open | A router that lost power would wait 5 s after each restart. |
| Ask the old connection, and refuse if it answers | Chosen. A restart waits at most 500 ms, and only if its predecessor died silently within the last 1.25 s. |

That stopped the controllers' flapping but left 86 link losses in 30 s, because the clone has a saved configuration. A router that is refused as
a duplicate now stops dialing links: 2 link losses, and 0 of 135 connects failed.

## Budgets

A budget for each identity across the whole controller would let a compromised router spend any identity's, since it names the identity
itself. So each connection has its own buckets. An identity that uses several routers gets several budgets, and the scheduler's turns between
routers bound that.

## The roofline

The old roofline was a bare TLS server under the same generator, and the controller reached 105% of it. The new one is the unavoidable
cryptography and memory accesses in a closed loop with no network, so it is a true ceiling. For logins it is tight, because Ed25519 is three
fifths of the controller's profile. For circuits it is far away, at under 0.5 µs: the rest is system calls, decoding and two policy checks.
