# Measuring a shaped line and a flood

## Problem

Users reported that downloads on a warehouse's line made every other device's connects fail, and that one device could
take a service down. No test or scenario limited bandwidth, and none let an identity misbehave, so neither showed.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Shaping | `tc` with tbf or htb; a TUN relay | The relay. The kernel here has no netem, so delay and loss need user space anyway, and one 20-line model then holds rate, queue, delay and loss. Direct TCP gets 94 to 97 Mbit/s of a 100 Mbit/s line through it, which is what the headers leave. It adds 1 to 2 ms to a 20 ms round trip. |
| Driving the product | The Go packages; the command line | The command line, so that one benchmark measures two releases with different protocols. The flood needs the SDK, so `bench isolation` cannot. |
| Namespaces | Named, with `ip netns`; anonymous, held by a descriptor | Anonymous. Nothing is left behind after a crash, and cases can run in parallel with fixed addresses. |
| The flood's process | The measuring process; its own | Its own, and the target server too. 20,000 held streams would otherwise use up the measuring process's descriptors, and the harness would cause the failures. |

Direct TCP runs first in each case, because v0.2.0 keeps seconds of data queued after its transfers are reset.
The first attempt set the TUN queue to 65,536 packets, which the kernel refuses with ERANGE; 10,000 is enough.

## v0.2.0

One run of each case, 10 s after 4 s of warm-up, with BBR, a 50 ms drop-tail queue, and a load average of 10 to 30 on 32 cores.
Each cell is direct TCP / Holdfast. "failed" is a median that falls on a request with no answer in 10 s.

| Case | Mbit/s | Median echo, ms | Median connect, ms | Failed connects | Holdfast's failed streams |
|---|---|---|---|---|---|
| site-down-2Mbit-20ms-0%-x1 | 1.89 / 1.86 | 63 / 331 | 124 / 786 | 0/40 / 0/40 | 0 |
| site-down-2Mbit-20ms-0%-x64 | 1.88 / 0.71 | 978 / failed | 1421 / failed | 1/40 / 40/40 | 50 |
| site-down-2Mbit-20ms-0%-x1000 | 1.76 / 1.59 | 4384 / failed | 1420 / failed | 3/40 / 40/40 | 968 |
| site-down-20Mbit-20ms-0%-x1 | 18.89 / 18.83 | 48 / 136 | 100 / 339 | 0/40 / 0/40 | 0 |
| site-down-20Mbit-20ms-0%-x64 | 19.35 / 10.06 | 138 / 7066 | 430 / failed | 0/40 / 40/40 | 0 |
| site-down-20Mbit-20ms-0%-x1000 | 19.27 / 4.31 | 3743 / 10406 | 1156 / failed | 2/40 / 40/40 | 924 |
| site-down-100Mbit-20ms-0%-x1 | 94.24 / 94.08 | 45 / 119 | 92 / 281 | 0/40 / 0/40 | 0 |
| site-down-100Mbit-20ms-0%-x64 | 96.44 / 93.98 | 70 / 488 | 141 / 1022 | 0/40 / 0/40 | 0 |
| site-down-100Mbit-20ms-0%-x1000 | 96.92 / 81.87 | failed / 5373 | 435 / failed | 2/40 / 33/40 | 0 |
| site-up-2Mbit-20ms-0%-x1 | 1.87 / 1.62 | 57 / 837 | 117 / 1794 | 0/40 / 0/40 | 0 |
| site-up-2Mbit-20ms-0%-x64 | 1.91 / 1.35 | failed / failed | 1429 / failed | 3/40 / 40/40 | 34 |
| site-up-2Mbit-20ms-0%-x1000 | 1.80 / 1.00 | 2003 / failed | 2473 / failed | 10/40 / 40/40 | 972 |
| site-up-20Mbit-20ms-0%-x1 | 18.88 / 18.77 | 47 / 110 | 94 / 265 | 0/40 / 0/40 | 0 |
| site-up-20Mbit-20ms-0%-x64 | 19.31 / 13.09 | 149 / 5128 | 142 / 9923 | 0/40 / 19/40 | 0 |
| site-up-20Mbit-20ms-0%-x1000 | 19.21 / 15.53 | failed / 13805 | 1293 / failed | 3/40 / 40/40 | 607 |
| site-up-100Mbit-20ms-0%-x1 | 94.28 / 91.46 | 45 / 106 | 91 / 245 | 0/40 / 0/40 | 0 |
| site-up-100Mbit-20ms-0%-x64 | 96.66 / 93.23 | 71 / 450 | 141 / 950 | 0/40 / 0/40 | 0 |
| site-up-100Mbit-20ms-0%-x1000 | 96.52 / 74.25 | 417 / 2736 | 432 / failed | 4/40 / 21/40 | 0 |
| device-down-20Mbit-20ms-0%-x1 | 18.87 / 18.24 | 45 / 126 | 91 / 284 | 0/40 / 0/40 | 0 |
| device-down-20Mbit-20ms-0%-x64 | 19.39 / 17.83 | 161 / 4002 | 144 / 7801 | 0/40 / 0/40 | 0 |
| device-down-20Mbit-20ms-0%-x1000 | 19.27 / 9.80 | 371 / failed | 142 / failed | 0/40 / 40/40 | 0 |
| device-up-20Mbit-20ms-0%-x1 | 18.85 / 18.82 | 49 / 113 | 100 / 227 | 0/40 / 0/40 | 0 |
| device-up-20Mbit-20ms-0%-x64 | 19.28 / 18.13 | 192 / 2824 | 152 / 5541 | 0/40 / 0/40 | 0 |
| device-up-20Mbit-20ms-0%-x1000 | 19.13 / 13.26 | 4047 / failed | 1157 / failed | 0/40 / 23/40 | 0 |
| site-down-100Mbit-70ms-1%-x1 | 92.26 / 39.81 | 72 / 148 | 144 / 379 | 0/40 / 0/40 | 0 |
| site-up-100Mbit-70ms-1%-x1 | 92.54 / 37.56 | 72 / 141 | 145 / 368 | 0/40 / 0/40 | 0 |

- Even one stream adds about 70 ms to direct TCP's echo.
- Direct TCP is no ideal either. From 64 BBR flows on, the queue overflows so often that many flows starve and the echo waits for
  retransmission timeouts. The target "within 20 ms of direct TCP" is easy there, and "no failed connect" is the one that counts.
- With 64 downloads at 20 Mbit/s, a first run of 5 s showed 19.2 Mbit/s and no failed connect, and the run of 10 s showed 10.1 Mbit/s
  and 40 of 40. The collapse takes time to build, so a short run flatters it.

| Flood | Others failed, of 2,200 | Warm connect p99, before and during, ms | Host's peak RSS, MiB |
|---|---|---|---|
| `open` (20,500 streams) | 848 | 13, failed | 375 |
| `dial` | 688 | 12, failed | 88 |
| `bind` (64,169 listeners) | 0 | 11, 25 | 24 |
| `login` | 0 | 9.4, 9.5 | 24 |
| `lookup` | 0 | 15, 7.8 | 25 |
| `send` | 0 | 5.7, 520 | 67 |
| `unread-upload` | 0 | 10, 1,101 | 509 |
| `unread-download` | 0 | 8.7, 1,744 | 2,065 |

The baselines differ by a factor of two between runs on this shared machine, so "p99 at most doubles" needs a quiet one.
In 10 s the `bind` flood stayed just below the router's table of 65,536; the failure at that limit needs a longer `--duration`.
