# Early data goes to one listener, whatever the ingress claims

## Problem

The client believed `CloseChannel.is_unsent`, and sent its early data again as a new stream. A compromised ingress could thus have a request executed twice.
[Two earlier attempts](bugs/false-refusal-repeats-early-data.md) were undone, because honest refusals became unknown outcomes.

## Rule

Once early data has left the device, the dial keeps that sealed stream, and repeats it only to the same listener, which accepts it once. The listener's own refusal frees the data.
If the dial ends otherwise after an ingress's refusal, the error matches that refusal's code and `OUTCOME_UNKNOWN`. `DialIdempotent` retries anywhere.

The dial's other logic is unchanged: a held stream goes through the same resolves, levels and searches as a new one, with only one listener to choose from.

## Keeping unknown outcomes rare

An honest ingress refuses an open because the device's offer is old, or because of load. So the device must learn of both before its data leaves.

| Option | Result |
|---|---|
| Resolve before every `DialEarly` | Not built: a round trip and two frames for each connect. |
| Have the old listener prove that it never got the data | Not built: the usual refusal follows a restart, after which that listener is gone. |
| **The ingress tells each holder of an offer once that it is outdated** | Chosen. It costs nothing while nothing changes, and at most one message for each offer. |
| After a refusal for load, open without data for 1.5 s | Undone. On full lines goodput fell from 0.50 to 0.37 of capacity, because the data takes a frame of its own. |
| **While paths are congested, the ingress draws the dial's admission at the resolve** | Chosen. An admitted dial sends its data, and any other opens without. Goodput rose to 0.64. |
| Resolve before each dial while a listener has a level | Undone. The overload tests' requests of devices rose from 7,026 to 71,069. |
| **Outdate only the offers of devices that do not know the level** | Chosen: 6,773 requests. A device's knowledge can expire just before the level does, so the ingress does not refuse the holder of a current offer as uninformed. |

A held stream whose listener is only silent waits up to 0.75 s, since 2 of 12,645 dials behind an overloaded egress otherwise failed on a false alarm.
One of 1,000 random runs then failed a dial that raced with the close of a listener. So a held stream goes to its listener even if that has lost its weight:
a closed or unhealthy one refuses it, which frees the data. One that was disabled in that instant accepts it, as it would have an instant earlier.
An ingress of v0.4.1 announces no change, so a device resolves before each `DialEarly` there.

## Cost

Dials with early data in the deterministic simulation, with the same tests and seeds. Most failures are intended by their tests.

| Tests | Dials | Failed, before and after | Of those unknown, before and after |
|---|---|---|---|
| Fires | 472 | 36, 36 | 36, 36 |
| Random faults | about 4,610 | 322, 300 | 90, 102 |
| Slow and lossy nodes | about 1,430 | 35, 35 | 16, 21 |
| Revocations | 2,076 | 898, 908 | 8, 71 |
| Full lines | about 7,000 | 3,751, 3,456 | 0, 84 |
| Overload | about 145,000 | 85,795, 85,611 | 0, 11 |
| Sustained overload | about 33,300 | 14,661, 13,835 | 1,385, 1,963 |

The fires' devices made 1,635 requests in place of 1,629. A device's first dial after a revocation usually matches both `PERMISSION_DENIED` and `OUTCOME_UNKNOWN`, because no notice precedes it.

## What later tests found

**Notices.** In the deterministic simulation, 60 devices of one ingress held offers for 12 services with two hosts each. A warm dial took the same time as in v0.4.1.

| Change | v0.4.1 | With notices |
|---|---|---|
| Restart of an egress or of each controller, death of a transit router | no message | no message |
| Restart of one host | 60 refusals, 60 offers | 60 notices, 60 offers |
| Fire, then rounds of 720 dials | 720 refusals, 720 reports of reachability; the first round took 131 ms a dial | 1,440 notices, 1,440 offers; 49 ms |

A notice causes no request until the device next dials. The fire cost two for each offer: the first new offer made the ingress probe the retained listener, whose silence outdated that offer again.
That second notice is no longer sent, because no early data goes to a retained listener.

**Real processes.** Two hosts recorded each request of about 16,000 dials a run, through kills and closes of hosts, kills of routers, revocations and stalled egresses.
That covered the ticket cache on and off, and an ingress, a host or a client of v0.4.1. No request of `DialEarly` arrived twice, and none arrived after an error without `OUTCOME_UNKNOWN`.
Behind the stalled egresses, `DialIdempotent` delivered one request up to five times. With only `DialEarly` there, 12,133 to 16,892 of 18,000 dials succeeded, and 8,436 to 17,989 with v0.4.1. Three runs each do not separate the two.

**Without the ticket cache,** an ingress learns of some changes only from the answer to an open. In the simulation, a dial 20 ms after a host's exit, or any first dial after the sole host had turned unhealthy, matched `OUTCOME_UNKNOWN`, where v0.4.1 retried or failed definitely.
Leaving those offers unwatched would avoid that. It is not built, because each dial would take a second round trip to the ingress.
