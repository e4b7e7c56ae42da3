# A stream's end needs proof, or its outcome is unknown

**Problem.** An end had two results, and both were guessed when evidence was missing. Outside Linux a relay confirmed what its kernel had taken: under Wine, 204,800 bytes
were acknowledged, of which the server had 66,506. In the other direction, `Shutdown` reported a delivered upload as lost after an outage of 40 s, because the host had forgotten the stream.

**Rule.** Success and failure each need proof. Everything else matches `ErrOutcomeUnknown`, as well as `ErrReset`, so programs that test only the latter see no change.

| Result | Proof |
|---|---|
| Delivered | The peer has acknowledged the close |
| Lost | Some byte was never sent; the peer's reset acknowledges less than was written; the peer discarded unread data |

## Saying "unknown" on the wire

A relay that closes without `Acknowledge` used to send "discarded". It now adds "unconfirmed" if it had read everything. All 16 flags were taken, so that shares the bit of "packet flow", which counts only before the stream is accepted.
An older peer reads it as a loss, as before.

**Rejected.** An abort as the signal: it would drop the reply that is still queued for the client. A new call by which the relay reports a proven loss: a relay that knows that its write failed now says "unknown",
which is weaker than it could be but never wrong.

## Socket queries that cannot be tested here

An earlier attempt dropped `SIO_TCP_INFO` and `SO_NWRITE` because neither system was at hand. They are now used only after a check on loopback, which needs "pending" for a stalled peer,
"proven" after it reads, and "unknown" after it resets. On Linux the check accepts the real query and refuses four wrong ones. **Neither query has run on Windows or macOS.** Under Wine 8 the query is unsupported, and the check fails as it should.
A closed connection proves nothing on those systems, and the acknowledgment of a second FIN closes it. So if the peer has half-closed, the FIN waits until the data is acknowledged.

**Wrong guess.** "Windows reports a reset to every later call." The first test of a reset behind a backlog hung, because under Wine a read after a reset returns EOF. So a reset connection had been relayed as a complete one there.
`WSAPoll` still shows the error, and the relay now asks it at each EOF. Under Wine a FIN that is followed by a reset therefore ends in a reset, after all data.

After a failed write, a relay outside Linux delivers all that the socket still yields, as it does on Linux after a FIN. On macOS a reset behind unread data still shows only after that data.

## Tombstones

A host keeps the sealed last segment of an ended stream for 2 more minutes, and answers a resumption with it. The entry holds no key, and its segment has at most 48 bytes. A listener has at most 262,144.
Outages of 40 and 55 s now end in success, and one of 10 minutes in an unknown outcome.

**Failed attempt.** With tombstones, whole streams were kept for 5 s in place of 25 s, to save the memory that the longer time had cost. `TestDialsOfClientWithoutCPUDoNotStallItsStreams` then stalled one stream.
About one seed in ten does that anyway, but a tombstone's answer does cost a late client a new circuit. The 25 s stay.

**Cost.** The tombstones' memory (not measured; by their fields about 130 bytes each, or 34 MB at the bound), and one more encryption for each stream. Without a working query, `Shutdown` never confirms.

**Tests.** `internal/endpoint/outcome_test.go`, `TestShutdownSucceedsAfterOutageThatFollowsDelivery`, `TestCheckAcceptsOnlyCorrectDeliveryQuery`, and `internal/relay/delivery_test.go` in `make test-wine`.
