# Lines that lose packets

## Problem

A hop is one TCP connection. A loss-based congestion control slows all of its streams at each random loss, where 24 direct connections slow one.

## BBR for each hop

`bench link --congestion-control reno --streams 24 --rate 50 --round-trip 55ms`, one run each. Reno stands in for CUBIC, which this kernel does not allow as a namespace's default.

| Loss | Direct TCP, Mbit/s | v0.3.0 | With BBR | Median echo, ms: direct; v0.3.0; BBR |
|---|---|---|---|---|
| 0 | 48 | 47.5 | 46.1 | 99; 70; 69 |
| 0.2% | 48 | 5.2 | 45.8 | 98; 129; 215 |
| 1.5% | 43 | 1.9 | 45.5 | 59; 243; 304 |

The echo gets slower, because a full line loses more packets, and each delays every stream. The choice is the sender's, so a download gains when the router may use BBR.
An unprivileged process needs `bbr` in `net.ipv4.tcp_allowed_congestion_control`. Windows and macOS keep their defaults.

## A second connection, and a shorter retransmission timeout

With BBR the download kept its rate, and an echo beside it took 250 ms on a line of 70 ms: at 1% loss a packet of the download is missing nearly all of the time, and everything waits behind it.
QUIC was measured before and refused: quic-go has only Reno, and carried 2.6 of 20 Mbit/s there.

All figures are from `bench link --rate 20 --round-trip 70ms`, with the layout `device` unless stated, on a shared machine with a load average near 100. Runs took 30 to 50 s, most with old and new side by side and at raised priority. Runs beside too many others were discarded in both versions, and their range follows the table.

| Beside a download, p50/p99 in ms | Before | After | Mbit/s: direct TCP; before; after |
|---|---|---|---|
| 1% loss | 250/606, 235/488, 245/520 | 86/228, 78/198, 81/225, 81/254 | 18.6; 17.9 to 18.1; 18.1, 17.7, 17.8, 16.8 |
| 1%, layout `site` | 253/512 | 87/210, 78/204, 81/212, 83/230 | 18.7; 18.3; 18.0 to 18.5 |
| 1%, `site`, 64 streams | 237/504 | 80/218 | 19.1; 17.9; 18.0 |
| 1%, upload | 249/552 | 84/218 | 18.6; 18.0; 17.5 |
| 5%, upload | 330/622 | 109/383 | 17.6; 16.8; 17.1 |
| 1%, both directions | 528/1,273 | 118/459 | 36; 28.0; 28.3 |
| 1% in outages of 50 ms | 97/602 | 89/263 | 18.2; 17.2; 16.9 |
| 3% in outages of 50 ms | 184/1,267 | 90/446 | 18.0; 15.9; 15.6 |
| Jitter of 15 ms | 185/994 | 144/463 | 18.6; 15.7; 14.4 |
| Jitter of 15 ms, and 1% | 219/872 | 122/364 | 18.3; 10.7; 9.8 |
| No loss, `site`, 64 streams | 85/352 | 84/279 | 19.3; 18.2; 18.2 |
| No loss, 200 Mbit/s and 10 ms | 25 to 30 | 26 to 30 | 193; 190.5; 190.3 |

While the processes waited for their CPU, the first two cases gave 83 to 104 ms and a p99 of 212 to 487 at 13 to 17.6 Mbit/s, and under worse starvation 170/450 at 5 to 8 Mbit/s. The old version lost as much goodput then.

| One echo each 300 ms and nothing else, p99 of 400 or 600 | Before | After | Segments sent again: before; after |
|---|---|---|---|
| 1% loss | 101, 257 | 165, 174 | 7, 16; 19, 25 |
| 5% | 462, 528 | 304, 295, 288, 293, 279, 308 | 118; 155 |
| 2% in outages of 100 ms | 289 | 329 | 35; 63 |
| Jitter of 15 ms, no loss | 177 | 174 | 0; 15 |

The 101 ms is a run in which fewer than 1% of the echoes lost a packet. So the shorter timeout does expire falsely under jitter, for about one packet in 80, and that delayed nothing. It gains nothing in an outage that outlasts it.

**Each change alone.** The timeout does nothing beside a download (263/598 ms), where later packets reveal a loss. The second connection never opens without one.

### Order across two connections

| Option | Verdict |
|---|---|
| Move a circuit only while it has nothing in flight | A download always has. It would have to pause for a round trip, just as its window grows. |
| Number the frames, and reorder at the receiver | Needs a flow's key in each frame, and a buffer that a peer can fill. |
| A fence at which the receiver waits | **Chosen toward the bulk connection.** It costs 13 bytes on each, and only the bulk reader waits. |
| The sender holds frames until the peer confirms | **Chosen toward the main connection,** whose reader must never wait. It also keeps messages off the bulk connection, so that its failure loses none. |

A first sketch sent the fence through the circuit's own queue. One identity with a long queue could then have stalled everyone's bulk frames, so the queued frames move instead, and a partly sent one is aborted.

### What did not work, and costs

- **The short timeout on the bulk connection.** Under jitter and 1% loss one run carried 7.9 Mbit/s with it and 11.4 without. Single runs vary nearly as much, but that connection has nothing to gain, so it keeps 200 ms. Both such cases are still 8% slower than before.
- **`TCP_THIN_LINEAR_TIMEOUTS`** should shorten a double loss. At 5% the p99 was 332, 336, 217 and 287 ms with it, and 288, 293, 279 and 308 without. It was left out.
- **Counting queued bytes for the trigger** let a line of 64 kbit/s qualify. With 2% loss two runs had median echoes of 5 and 8 s, against 2 s, and one failed 29 of 160 connects. The trigger now needs 256 kbit/s delivered. The cause is not proven: one of four runs of the old version failed 26 connects too, and one of three since failed one.
- **A clean line can split,** because an overflow of its queue is a loss too. The second connection's slow start then overflows it once more.
- Splitting every hop with bulk was not built. Without loss it gains nothing, and this rule leaves loopback and data centers as they were.

### What a review found

| Bug | Cause | Rule |
|---|---|---|
| A closing end delivered 1 of its 50 queued frames | It refused to answer the peer's release, and that error closed the bulk connection | A closing hop still answers |
| A circuit's frames arrived out of order | A notice of an earlier bulk connection arrived late and closed the present one, which the peer still read | Each end that closes one sends the notice |
| A peer that did not read could grow a router's output without limit | Each request and notice earned an offer, which no window bounds | Offers have the bound of fences |

Real processes then carried verified data in both directions over 20 Mbit/s, 50 ms and 1% loss, on a device's hop and on a link. No byte was wrong, and only a block ended a stream. These are single runs.

| Fault | Longest pause |
|---|---|
| The bulk connection alone is black-holed | 4 s for transfers, and 3.3 s for a connect with a request of 9 KB. Echoes stayed below 0.7 s. With one connection, a device moved to its standby within 0.7 s. |
| The main connection alone | 1 s for a device's echoes, whose pings need an answer on it. 5.7 s when both links of a site lost theirs. |
| A process is paused for 6 s | 6.6 s |
| A new address | Below 1 s for a device's transfers, and 8.5 s for a site's router |

A peer with the default delay of acknowledgments makes the short timeout expire on a clean line too: a router repeated 3 of 138 sparse segments to a device of v0.4.1.

## What the rest would need

None of these was built or measured.

| Case | Need |
|---|---|
| A share beside plain flows | The hop's limit yields to a standing queue by design. It would have to give up its short queue when others keep one, and be several connections to get several shares. |
| 1 Gbit/s at 70 ms | 9 MB in flight, above Linux's default socket buffers. Larger ones are the system's setting, or again several connections. |
