# End-to-end encryption

## Problem

Routers read every payload and asserted the caller's name. Encryption must add no round trip, keep early data at most once, and be cheap:
about half of the reference load's 15,000 connects a second go to a listener that the device has not dialed under its present token.

## The handshake

One core of a shared AMD EPYC VM (load average 15), Go 1.26, microseconds:

| Operation | X25519 | P-256 | ML-KEM-768 |
|---|---|---|---|
| Generate a key | 59 | 15 | |
| Diffie-Hellman | 58 | 47 | |
| HPKE sender; recipient | 131; 72 | 70; 58 | 52; 93 |

An Ed25519 signature takes 32 and its check 48. Both ends of `flynn/noise` IK on X25519 take 391.

| Candidate, both ends, with the check of token and key | Sum of the parts, µs | Verdict |
|---|---|---|
| Noise IK, and a signature that ties its static key to the Ed25519 identity | 391 + 96 = 487 | Its messages advance one state machine, so a lost, doubled or altered copy needs care. One more dependency |
| Two HPKE messages on X25519 | 465 + 128 = 593 | |
| **Two HPKE messages on P-256** | 271 + 128 = 399 | Chosen. Standard library only. Either message can be repeated verbatim in any segment |
| Two HPKE messages on ML-KEM | Over 418 | The hello would not fit the 2 KiB that take both routes |

**Wrong guess:** that X25519 is the fast curve. Go has no fixed-base table for it, so generating a key costs four times P-256's.
Go's HPKE has no authenticated mode, so possession of the device key is a signature over an exported value.

A cache of verified tokens was not built. The session already is one, and a second would hit only when one device dials two listeners of one process, to save 48 of 399 µs.

## A listener never evicts a session

The first plan had every open carry the hello, so that a host could evict sessions. But an evicted session forgets which opens it has seen, and a router can then replay one.

| Option | Verdict |
|---|---|
| Evict, and accept only hellos with a recent timestamp | A forged "unknown session" makes the client repeat its early data under a new handshake |
| **Keep each session until its token has expired, within a budget for each identity** | Chosen. Opens drop the hello (about 800 bytes) once it is answered |

The listener also remembers the latest expiry that it has dropped, and takes no hello at or before it. That holds even if cluster time is corrected backwards.
Stream numbers are sets of ranges, since a gateway's 10,000 concurrent opens outrun any bitmap. An overflowing set merges ranges, which can only refuse more.

**A refusal needs state too.** The client sends its early data elsewhere after an authenticated refusal, so the other copy of that open must never be accepted later, for example once a missing
signing key arrives. A failed handshake is therefore recorded like a good one. Where no record can be kept, the listener sends an unauthenticated notice, and the outcome is unknown.
A second set holds the confirmed streams, because a listener that has forgotten a delivered stream must not answer its repeated open with a refusal.

## The cost

AES-256-GCM runs at 3.4 GB/s on that core, and ChaCha20-Poly1305 at 2.2. An expanded key takes 1,280 bytes, so streams hold only a secret, and a process caches 8,192 expanded keys.
A miss costs 1 µs. A timer that frees the key of an idle stream would cost a wake-up for each connect.

`go test -bench . -cpu 1 ./internal/endpoint`, both ends and a model of the routers on one goroutine:

| Median of three, at a load average of 35 to 50 | |
|---|---|
| A connect of 256 B and 1 KiB, with a handshake | 681 µs |
| The same in an existing session | 40 µs |
| One stream | 515 MB/s, with 43% of the time in AES-GCM and about a third in the model's copies |
| An idle stream, with its `Conn` and its entries in the listener's maps | 753 B an end, and 970 B after later additions. The aim was 600 |

At 7,500 handshakes a second that is 3 to 5 of the reference scenario's 102 cores.

One stream of `iperf3` through `proxy`, one router and `host`, on loopback, in processor seconds for each GB (load average 46, one run in each direction):

| | `proxy` | Router | `host` |
|---|---|---|---|
| v0.2.0 | 2.75, 2.50 | 6.11, 5.46 | 2.79, 2.60 |
| Encrypted | 2.83, 2.97 | 2.39, 2.38 | 2.80, 2.79 |

## Evidence

The simulation runs up to eight streams of two identities through one-way failures, 25% loss, reordering between routes, new circuits and lost egresses, with budgets from 64 KiB.
A router replays, alters, truncates, reflects and misdirects recorded frames, and replays them all at the end. 100,000 seeds found no violation.

Each safeguard was removed in turn:

| Removed | Failing tests |
|---|---|
| The sets of stream numbers | `Simulation`, `ReplayedOpenDeliversNothing`, `RefusalIsFinal` |
| The set of confirmed streams | None at first. Now `DeliveredStreamIsNeverRefused` |
| Only the newest open moves a stream | None at first. Now `ReplayedOpenDoesNotMoveStream` |
| The latest dropped expiry | `ReplayedOpenDeliversNothing` |
| The record of a failed handshake | `RefusalIsFinal` |
| The device's signature | `RefusalIsFinal`, `ProofIsForOneListener` |
| The check of expiry and key for each stream | `KnownCallerIsCheckedForEachStream`, `RefusalIsFinal`, `Grant` |
| The routers' label must be the caller's | `CircuitMustCarryCallersLabel` |
| The direction in the nonce | `Simulation`, `SegmentIsForOneDirectionAndCounter` |
| The datagrams' replay window | `DatagramsFailOverWithoutRetransmission` |
| The nonce in the controller's answer | `TrustIgnoresOldAnswers` |

Fuzzing a peer that holds the key found one fault: a stream with unsent data whose peer had closed reported a deadline in the past.
