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

## What the rest would need

None of these was built or measured.

| Case | Need |
|---|---|
| The echo on a lossy line | Frames that do not wait for another stream's retransmission: QUIC or plain UDP, or a second connection for sparse flows. Both are new protocol versions, and TCP must stay for firewalls. |
| A share beside plain flows | The hop's limit yields to a standing queue by design. It would have to give up its short queue when others keep one, and be several connections to get several shares. |
| 1 Gbit/s at 70 ms | 9 MB in flight, above Linux's default socket buffers. Larger ones are the system's setting, or again several connections. |
