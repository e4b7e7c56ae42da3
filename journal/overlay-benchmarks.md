# Comparing with Nebula, Tailscale and wireguard-go

## Problem

The comparison with other overlays rested on their documentation and on one-off scripts. It could not be repeated on new code.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Tailscale's node | `tsnet`, with its user-space TCP; `tailscaled` with a TUN device | `tailscaled`, which is what users run, and lets the same kernel sockets carry the load for every system. It cleans up resolver settings when it starts, so it gets a private `/run` and `resolv.conf`. |
| Its version | The newest; 1.102.5 | `go get -tool` moved to 1.106.7, which needs a newer Go. The tools are listed with `go mod edit`. |
| Forcing a relay | Each system's debug switch; dropping packets | Dropping them between client and server, which is the same for all. A direct row fails if relays carry over a tenth of its download. |
| A relay's death | SIGKILL; SIGSTOP; dropping packets | Dropping. A kill sends resets, and a stopped process's kernel still acknowledges. The relay in use is the one that sent more bytes during a second of echoes. |
| Waiting for the gap | In turn; in the background | In the background after 2 s, because a system that waits for its relay is idle. |
| Latency | Ping-pong; 500 a second | A fixed rate. Ping-pong keeps every thread awake, which no real request enjoys. Earlier scripts' 0.43 ms for Nebula and 0.67 ms for v0.2.0 are 0.68 and 1.08 ms here. |

## First results

Commit 60cb549, with the benchmark at nice -10 on a machine at a load average of 30 to 75.

```
SYSTEM                     MBIT/S        CPU_S/GB       CONNECT_MS    ROUND_TRIP_MS  FLOWS_S      FAILED_FLOWS  RSS_MIB    UDP_ROUND_TRIP_MS  UDP/S          UDP_FLOWS/S    RELAY_GAP_S
holdfast proxy, relayed    2183 (1443)   8.9 (8.9)      3.26 (5.62)   0.98 (1.11)    4.7 (8.8)    0 (0)         593 (595)  1.03 (1.08)        16063 (10721)  9463 (9283)    0.04 (0.46)
holdfast tunnel, relayed   994 (383)     12.8 (15.3)    5.19 (10.57)  0.94 (0.96)    9.2 (9.4)    0 (0)         821 (835)  1.29 (1.57)        14325 (10582)  9072 (8889)    0.52 (0.66)
v0.2.0 proxy, relayed      2205 (1377)   9.3 (9.3)      2.74 (3.32)   1.08 (1.13)    4.6 (5.4)    0 (0)         699 (711)  -                  -              -              0.71 (0.71)
nebula, relayed            275 (199)     51.3 (54.6)    1.52 (1.75)   0.68 (0.82)    3.3 (5.6)    0 (0)         76 (76)    0.75 (0.83)        24143 (15885)  18034 (11727)  26.67 (26.80)
tailscale, relayed         98 (87)       146.9 (151.2)  4.43 (6.77)   1.24 (1.41)    11.1 (12.4)  0 (0)         267 (277)  2.34 (53.08)       9225 (3903)    4138 (4005)    13.45 (26.79)
wireguard-go, relayed      1022 (758)    18.0 (23.6)    3.26 (6.87)   1.14 (1.20)    6.4 (7.2)    0 (0)         452 (505)  1.19 (1.57)        12071 (8467)   6893 (5143)    -
nebula, direct             351 (245)     33.2 (35.2)    0.97 (1.14)   0.51 (0.56)    3.3 (4.7)    0 (0)         74 (74)    0.56 (0.60)        28161 (19110)  17875 (12899)  -
tailscale, direct          1481 (1114)   11.0 (11.4)    2.55 (6.05)   0.86 (1.18)    4.1 (5.3)    0 (0)         273 (287)  0.94 (1.57)        12362 (11346)  16646 (8341)   -
wireguard-go, direct       1518 (1460)   8.8 (9.1)      1.58 (1.97)   0.75 (0.81)    3.9 (4.3)    0 (0)         398 (484)  0.79 (0.84)        19173 (16374)  19693 (11469)  -
plain TCP and UDP, direct  10874 (8526)  0.0 (0.0)      0.62 (0.71)   0.19 (0.20)    1.8 (1.8)    0 (0)         0 (0)      0.16 (0.16)        66524 (59483)  50889 (50865)  -
Median (worst) of 3 runs on 4 processors, with 10000 flows. "never" is a failure, or no reply within 2m0s.
```

- With end-to-end encryption, `proxy` costs what v0.2.0 did without it: 8.9 against 9.3 CPU s/GB.
- Against the targets: 2.1 times wireguard-go's median rate, but the runs (2,183, 3,171 and 1,443 Mbit/s) overlap too much to call that
  met. Connects and round trips are slower than Nebula's, which is a miss.
- `tunnel` ran at 383, 2,229 and 994 Mbit/s with nearly constant CPU time for each GB, so the spread is the machine's.
- One `proxy` gap was 0.04 s and another 0.46 s. A likely reason, not confirmed, is that one circuit crossed both routers and lost
  only its egress, and the other lost its ingress.

## An earlier run of `tunnel` and `proxy`

`bin/peers overlays --duration 3s --gap-timeout 2s` ([method](../bench/peers/README.md#overlays)), through one relay, with everything on 4 cores of a 32-core AMD EPYC VM
whose load average was 25 to 55. Each cell is the median of three alternating runs, with the worst in parentheses. The other load makes differences under a third meaningless.

| | One stream, Mbit/s | Connect, ms | Round trip, ms | Open and use 10,000 streams, s | UDP echoes/s, one flow | UDP echoes/s, 10,000 flows | Peak RSS, MiB |
|---|---|---|---|---|---|---|---|
| Direct | 10,351 (8,726) | 0.67 (0.71) | 0.12 (0.12) | 1.8 (1.8) | 60,773 (55,953) | 52,308 (48,209) | |
| `tunnel` | 1,623 (1,406) | 10.3 (10.6) | 1.03 (1.06) | 9.1 (9.7) | 13,045 (9,903) | 6,758 (5,553) | 819 |
| `proxy` | 1,446 (1,144) | 4.5 (5.7) | 1.05 (1.19) | 7.4 (8.3) | 11,150 (11,115) | 6,726 (6,096) | 605 |
| Nebula 1.6.1 | 254 (219) | 1.6 (2.0) | 0.77 (0.86) | 4.6 (4.6) | 16,104 (10,395) | 14,314 (8,462) | 76 |
| Tailscale 1.102.5 | 106 (87) | 9.6 (15.0) | 1.36 (1.89) | 11.2 (12.8) | 7,173 (2,740) | 4,335 (2,632) | 243 |
