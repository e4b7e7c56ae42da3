# How a hop keeps its queue in the scheduler

**Problem.** In v0.2.0 a connection was one 16 MiB FIFO: 64 downloads on a 20 Mbit/s line put another device's echo at 3.7 s. A scheduler
alone does not fix that, because the socket takes megabytes and the modem another 50 to 300 ms, and nothing there can be reordered.

## Candidates

One hop with a permanent backlog and a small echo, with the kernel's TCP between two network namespaces, over the line of `internal/sim/testbed`.
Round trip 20 ms and a 50 ms queue unless noted. A cell is the goodput as a share of the line, and the median echo in ms. Single runs of 10 s on a
shared 32-core VM with a load average of 30 to 80. The candidates were switches in a copy of the package, and are not kept.

| Line (BBR) | Direct TCP | Only `TCP_NOTSENT_LOWAT` 16 KiB | Fixed credit of 256 KiB | quic-go 0.66, one stream each | Limit by delay (chosen) |
|---|---|---|---|---|---|
| 2 Mbit/s | 95%, 66 | 96%, 291 | 96%, 841 | 95%, 75 | 92%, 38 |
| 20 Mbit/s | 94%, 49 | 94%, 71 | 94%, 106 | 96%, 61 | 94%, 32 |
| 100 Mbit/s | 94%, 46 | 93%, 142 | 82%, 23 | 96%, 59 | 94%, 32 |
| 20 Mbit/s, three hops | 95%, 68 | 95%, 134 | 95%, 337 | | 93%, 32 |
| 2 Mbit/s, both directions | 92%, 212 | 94%, 1,070 | 91%, 878 | | 82%, 52 |
| 20 Mbit/s, both directions | 91%, 56 | 91%, 436 | 90%, 106 | | 87%, 36 |
| 100 Mbit/s, 70 ms, 1% loss | 93%, 80 | 74%, 269 | 16%, 105 | 2.5%, 85 | 89%, 280 |
| 20 Mbit/s beside a TCP download | 47%, 59 | 49%, 98 | 49%, 205 | | 28%, 60 |
| 20 Mbit/s, 300 ms queue, Reno | 96%, 190 | 96%, 145 | 96%, 106 | 96%, 128 | 93%, 30 |
| Loopback | | | | 1.0 Gbit/s | 7.0 to 7.7 Gbit/s |

Reno gave the same ranking. CUBIC was not measured: the kernel refused it as a namespace's default.

- `TCP_NOTSENT_LOWAT` leaves the line's queue to the kernel, adds its own, and exists only on Linux and macOS.
- No fixed credit suits both 2 Mbit/s and 100 Mbit/s.
- QUIC has no head-of-line blocking, and has the best echo under loss. But its loss-based control fills the line's queue, gets 2.5% of the lossy
  line, costs several times the CPU, and does not pass an HTTP proxy.
- `TCP_INFO` alone sees only the first TCP leg, not a proxy's second one, and differs on each system. It is used for one thing, below.

## What the first versions got wrong

**Each ingredient by itself,** removed from the final design (goodput, BBR):

| Without | Effect |
|---|---|
| Pacing | Both directions at 20 Mbit/s: 54 to 69% against 79 to 87%. One direction at 2 Mbit/s: 67% against 90%. |
| `TCP_INFO` | Lossy line: 27 to 32% against 89%. |
| The larger queue on a lossy line | 63 to 80% against 89%. |

**Two directions seesaw.** The first rule credited each window with the whole wait of its acknowledgments. Each direction's queue then raised the
other's window: 88 ms of queue at 2 Mbit/s on a simulated line. Crediting only the least wait gave 5 ms and 72% goodput. A trace showed why: the larger window
holds the whole queue, the other direction finds its own queue empty, grows by half, and they swap. 48 combinations of constants, with and
without pacing, had no unpaced one above 70% in every case at a short queue. The fix has three parts: pace at 1.15 times the mean rate, yield to two thirds of the other
direction's queue, and start growth at 1/64 instead of a half.

**Loss looks like a queue.** With six losses a round trip, every byte waits for a retransmission, and the window needs three to four times the line's
product. The least delay of a round does not help, since it stays near half a round trip. So while the kernel retransmits, its own round trip and
unsent bytes replace the measured delay. Ignoring or quartering the kernel's queue whenever it retransmits gave 81 to 90%, but it sustained itself on a clean
2 Mbit/s line, where the overflow of the queue is the loss: the echo went from 40 to 121 and 151 ms. Only a loss beside an empty queue now counts as the line's own.

**Delay-based control starves.** Against a flow that keeps 20 ms of queue, a fixed target converges on a rate of a few hundred bytes a round trip. A competitive mode as in Copa
needs a threshold, and none separates a BBR download (20 ms) from three of our own hops on a 2 Mbit/s line (20 ms). Instead every saturated hop drains once a second, takes what
remains as foreign, and may add as much again. Hops that drained at different times would each take the others' queue as foreign and ratchet up, so drains follow the wall
clock. Unsynchronized machines end at the line's own queue, as plain TCP does. Allowing twice the foreign queue raised the share beside a download from 27% to 33% and the echo from 65 to 89 ms, and was not kept.

**A target of 6 ms** gave 84 to 90% at a load average of 115, because timers ran late. 9 ms with 5 ms of pacing credit gave 92 to 95% at 79, for 2 ms more echo.

**Two packets for each probe** on a slow line gained 1% of goodput and cost 5 ms. Not kept.

**A 5 ms modem queue** is below the target, so the hop overflows it: 91% and 53 ms, against 92% and 23 ms. At 10 ms the echo is 38 against 26.

## What the real path showed

The figures above are from one hop. `holdfast-sim bench link` with the whole path, on a machine that was often overloaded, found more.

**Jitter collapsed the limit.** At a load average of 90, one stream got 5 to 12% of direct TCP on 100 Mbit/s, and at 200 it got 1% of the lossy line. Wi-Fi or a busy router would do the same.
Three causes: one late round lowered the limit; one stall marked every stream; and the foreign queue was the *least* delay, which stays near zero when most packets, but not all, are late.
Now a queue must stand for 250 ms to lower the limit and 100 ms to mark, and a drain measures the *mean*. The same cases then gave 84 to 98% at load averages up to 250.
The mean has a price: with three hops on 2 Mbit/s, one start-up burst inside a drain raised the queue to 134 ms for 10 s, so the estimate now falls faster than it rises.

**Drains cost 1 to 3%.** A hop with a steady limit now drains every 8 s. That is what brought 2 Mbit/s from 89% to 93%, together with segments of 8 KiB instead of 4.

**A drain could prevent the reduction that it called for.** On 2 Mbit/s a long queue caused a drain each second, the limit doubled in the empty queue, and the next drain came before the queue had stood for 250 ms:
echoes of 91 to 120 ms in 5 of 14 runs. A drain that finds the queue to be the hop's own now lowers the limit itself: 43 to 52 ms in 12 runs.

**BBR never left its start-up phase** on the lossy line, because the hop kept it short of data. It paced at three times the line's rate and retransmitted a fifth of its packets: 72% of direct TCP.
A lossy hop now ignores the kernel's queue and looks only at its unsent bytes: 95 to 98%. Pacing by the mean round trip instead gave 83 to 88% of the line on one hop, about the same, and was not needed as well.
BBR's 200 ms probe of the round trip, every 10 s, remains in the echo's p99.

**64 kbit/s got 19 to 44 kbit/s, where direct TCP gets 60.** Wrong guesses first: more probes, and a faster reduction, left it at 20 to 38. A trace of segments showed four causes.

| Cause | Fix |
|---|---|
| The first 16 KiB overflowed the modem, TCP stalled for seconds, the router became suspect, and the stream sent everything again on its other route | Bulk data starts at 7,000 bytes in flight, and triples as the line proves itself. This gained the most: 25 to 48 kbit/s became 48 to 52. |
| A drain's limit was under one packet, so pacing paused for up to 9 s | A floor of one packet |
| Each timeout repeated 1 KiB, which is 175 ms of the line | A bulk transfer sends only a ping |
| The other route answered first, through the same queue | A late answer delays the move. No gain by itself. |

**1,000 streams got 3 to 20% of 70 Mbit/s** with an idle line and a receive window of 6 KiB. The kernel was under TCP memory pressure: on loopback, whose segments have 64 KiB,
each waiting stream held 3.9 MB in its application's socket. The relay now announces segments of 7,000 bytes on its local sockets. With 15,000 a stream held 0.8 MB, and the same case got 95%.
Other loads used TCP memory during both runs, so the second figure does not prove the cause alone.
Before that, each stream's 128 KiB of backlog had exhausted the memory budget, and segments shrank to 1 KiB. The backlog now follows the congestion window.
