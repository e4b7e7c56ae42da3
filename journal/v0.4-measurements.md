# Measurements from before the fixes of v0.4.1

[Performance](../docs/performance.md) held these figures until the fixes changed the connect path. They are of commits around v0.4.0, and the present code has not repeated them, except where that page says so.

## The two fires

The first two columns are at **a tenth of that size,** on one 32-core virtual machine: `holdfast-sim run scenarios/FILE --scale 0.1 --seed N`.
The third is at full size, [across](../docs/simulator.md#across-machines) 120 virtual machines. One of its three runs ends in a forced recovery, so the rows for one controller and for the return give the other two.
The first column is of commit 2ae6038. The others are of 8f8c6ee and 9e200d7, which lack the fixes below.

| | Data center fire | Region fire | Data center fire at full size |
|---|---|---|---|
| Failed connects | none of 300,000 | none | **1 (20) of 3 million** |
| Lost streams whose host lived | none | none | none |
| The minute after the fire, p99.9: warm; cold | 233 (241) ms; 286 (295) ms | 92 (95) ms; 142 (144) ms | 319 (458) ms; 602 (602) ms |
| The same from 3 s after the fire | 120 (122) ms; 155 (162) ms | | 196 (228) ms; 296 (374) ms |
| With one controller left | 120 (133) ms; 236 (242) ms | 104 (104) ms; 218 (218) ms | 150 and 241 ms; 389 and 309 ms |
| The 40 s after everything returns | 122 (267) ms; 201 (320) ms | 103 (105) ms; 167 (172) ms | 1,063 and 706 ms; 2,188 and 1,565 ms |
| Dials repeated after `OUTCOME_UNKNOWN` | 192 (211) | none | 2,137 (2,178) |
| Takeover of the circuits at the fire | 1.4 (1.4) s | 1.4 (1.4) s | 5.1 s, 4.3 s, and one run that was not timed correctly |
| Pause in a stream, p99: a transit router dies silently; an egress is killed | 348 (354) ms; 319 (340) ms | 207 (208) ms; 198 (198) ms | 390 (407) ms; 353 (459) ms |
| A hosting router's start to its first reply, p99 | 188 (338) ms | 137 (146) ms | 559 (564) ms |
| Slowest refusal of a write without quorum | 306 (458) ms | 310 (494) ms | 900 (901) ms |
| Forced recovery to the first write | | | 1.2 s, one run |
| Cores of routers, hosts and controllers before the fire | 8.0 (8.9) | 7.6 (9.0); **v0.3.0 has 5.8 (5.9)** | 89 (89) |
| Runs that passed every check | 3 of 3 | 3 of 3 | **none** |

**At full size no run of this version has passed the check of P5, and the fixes below have run only on smaller networks.**

- In the data center's fire, 9 to 138 echoes on 20,000 probing streams waited over 1 s. That happened on machines of 100 routers about 6 s after the region returned, and once at a machine of busy hosts.
  An access router now spends a fifth as much CPU on the controllers' messages [after a return](region-return.md).
- **In the one run of the region fire, the most popular service collapsed and did not recover.** Its only host takes 2,300 connects a second. After a stall of 1 s it served under half of them for the remaining 115 s.
  250,000 of 3 million connects failed, and 4,436 streams were lost. v0.3.0 ran that scenario without a collapse.
  An egress now [drops the pings and copies](host-backlog.md) that keep such a host late. A slowed host behind 1,200 routers then fails at most 293 of 20,000 connects after a stall, where it failed 10,921. Still, give a service of that size several hosts.

[The journal](data-center-simulation.md) has the runs.

After the data center's fire a stream's other route crosses the far region, which lengthens its pause.

## Overload

`holdfast-sim bench overload` runs one real node on one core, or a part of one, and offers it 2 and 10 times a base rate for 60 s each. The base rate is its capacity in a search with steps of up to 8 s.
These are single runs of commit 2ae6038 with 240 identities, on 12 cores of a shared AMD EPYC virtual machine. Its speed varied, so the search found too low a rate for the egress, and too high a one for the host.

| Node | Base rate, connects a second | Replies within 1 s, of that rate | Echo on established streams, p99 | First normal second after the load | Last 250 ms with a p99 over 100 ms |
|---|---|---|---|---|---|
| Ingress on 0.22 of a core | 2,675 | 139%; 140% | 85 ms; **1,254 ms** | 0.5 s; 1.5 s | 0.5 s; 1.5 s |
| Transit router on 0.11 | 4,559 | 163%; 101% | 86 ms; **189 ms** | at once; **3.75 s** | none; **6 s** |
| Egress on 0.13 | 1,892 | 200%; 371% | 53 ms; 75 ms | at once; 0.5 s | none; 0.5 s |
| Host on a core, with a handshake for each connect | 2,410 | **75%**; 83% | 75 ms; 36 ms | **2.75 s**; 1.5 s | **still after 10 s**; **4.75 s** |

No stream was lost. Routers used at most 62 MiB, and the host 357. For 60 s at the base rate itself, the four rows failed 0.01%, 1.3%, 1.9% and 18% of their connects.
The host also had slow intervals at half of that rate. At the ingress's tenfold load, the generator itself lagged by 0.3 s at p99.

| One run each. All but the second are of a slightly earlier commit. | Result |
|---|---|
| A controller on a core, offered 45,000 logins a second for 60 s (`bench login --overload`) | It served 7,800 a second, and was normal after 0.6 s. |
| 12,000 devices with 7 streams each fall back to one core (`--node herd`) | All attached in 11.4 s, all streams moved in 11.9 s, and none was lost. Meanwhile **1,120 of their connects failed.** The router's own devices had no failure, and a p99 of 46 ms over that minute. |
| A whole region dies with its access routers (`scenarios/whole-region-fire.yaml --scale 0.04`) | None of 118,000 connects failed, and every check passed. Warm connects then had a p99.9 of 496 ms, and of 193 ms after the redials. |
| Other devices beside each of nine floods (`bench isolation --duration 5s`) | None failed. Their p99 rose to at most 30 ms beside eight, and to 142 ms beside downloads that nobody reads. |

- **Devices lose their streams if they take over 50 s to move.** Each costs its new router 1 to 2.3 ms of CPU. On the same machine at busier times, earlier commits took up to 20 s for those 12,000.
- In `scenarios/overload.yaml` the simulated devices are short of CPU together with the other nodes. On 6 cores it recovers. **On 4 cores streams stall for seconds, which fails the check of P5.**

The journal has the runs of [routers](router-overload.md) and of [displaced devices](displaced-devices.md).

## One machine

Each pair ran alternately on a 32-core AMD EPYC virtual machine. **These figures are of earlier commits, whose transport and ingress differ from the present ones.** [The journal](node-capacity.md) has the commits, the commands and the profiles.

| | Result | v0.3.0 |
|---|---|---|
| Frames a second through one core of a transit router (`bench forward --window 64`) | 481,000 (458,000) | 124,000 (116,000) |
| The same on eight cores | 2,606,000 (2,476,000) | 525,000 (412,000) |
| CPU for a connect at 16,000 a second (`bench overload`): transit router | 34 (35) µs | 61 (61) µs |
| Egress | 39 (40) µs | 61 (61) µs |
| Ingress | 58 (60) µs | 61 (62) µs |
| `host`, at 4,000 a second | 208 (223) µs | 239 (313) µs |
| `host` with a handshake, at 1,500 a second | 645 (654) µs | 625 (654) µs |
| Controller on 8 cores, p99 at 32,000 logins a second (`bench login`) | 18 (176) ms; 194 failed in the worst run | 9 (16) ms |
| The same at 300,000 circuits a second (`bench dial`) | 36 (153) ms | 33 (96) ms |
| Mbit/s of 24 streams on a line of 100 Mbit/s and 55 ms where Reno is the default (`bench link`) | 95 (95) | 95 (95) |
| The same at 0.2% loss, where direct TCP has 96 | 94 (93) | 5 (4) |
| At 1.5% loss, where it has 46 | 93 (92) | 2 (2) |
| Wake-ups a second when idle, medians: `proxy`; `tunnel`; `host`; edge router; transit router | 2; 9; 5.5; 17; 25 | 79; 28; 89; 109; 122 |

- Those frames are segments of open streams. Opens take a router's one lock, so a load of connects gains less from more cores.
- On the lossy lines an echo beside the downloads takes 170 to 310 ms, where direct TCP takes 57 to 80.
- A host with 320,000 streams served 8,700 connects with a handshake a second on six cores, and 1,500 on one, in a benchmark without sockets.
  **Offered 18,000 by callers that ignore its level, it served 3,100.** Echoes on its established streams then had a p99 of 87 (593) ms.
- At 500 connects a second, a connect through `proxy` took 3.9 (5.3) ms on a busy machine, where v0.3.0 took 3.2 and Nebula 1.7.

## Other systems

On 8 cores a controller answers 260,000 (252,000) lookups a second with a p99 under 50 ms, and etcd 78,000 (73,000). Five members load 92,000 (88,000) objects a second in bulk.
etcd takes 21,000 (20,000) as single writes, and 131,000 (106,000) in transactions.

`bin/peers overlays --duration 3s` on 4 processors of a busy machine, at 0163cf6:

```
SYSTEM                     MBIT/S         CPU_S/GB      CONNECT_MS   ROUND_TRIP_MS  FLOWS_S    FAILED_FLOWS  RSS_MIB    UDP_ROUND_TRIP_MS  UDP/S          UDP_FLOWS/S    RELAY_GAP_S
holdfast proxy, relayed    2585 (2525)    7.3 (7.8)     7.07 (7.95)  0.66 (0.83)    4.1 (4.3)  0 (0)         624 (628)  1.02 (1.30)        23737 (20251)  13828 (13673)  0.34 (0.37)
holdfast tunnel, relayed   2504 (1892)    8.1 (9.9)     8.66 (9.29)  1.07 (1.16)    4.9 (5.2)  0 (0)         842 (952)  0.77 (2.17)        23844 (18020)  13499 (12648)  0.04 (0.38)
v0.3.0 proxy, relayed      2478 (1946)    7.5 (8.5)     1.93 (4.50)  1.05 (2.03)    2.8 (4.7)  0 (0)         614 (614)  -                  -              -              0.16 (0.17)
nebula, relayed            462 (392)      40.1 (42.8)   1.11 (4.37)  0.67 (2.03)    2.4 (2.9)  0 (0)         75 (76)    0.62 (1.15)        38074 (27545)  36630 (24758)  54.08 (54.98)
tailscale, relayed         231 (174)      92.5 (115.1)  1.61 (2.08)  0.80 (1.28)    5.6 (7.5)  0 (0)         258 (263)  0.94 (14.68)       14263 (12028)  9698 (9652)    26.83 (26.84)
wireguard-go, relayed      1670 (1416)    13.6 (15.9)   1.78 (2.44)  0.92 (1.71)    3.3 (3.7)  0 (0)         514 (542)  0.89 (2.19)        17936 (16583)  16176 (13463)  -
nebula, direct             737 (692)      24.0 (24.9)   0.82 (1.15)  0.43 (0.59)    1.6 (1.7)  0 (0)         73 (73)    0.45 (0.54)        52046 (47709)  43988 (42475)  -
tailscale, direct          3695 (3308)    6.4 (7.2)     1.16 (1.34)  0.55 (0.75)    2.3 (2.7)  0 (0)         282 (285)  0.52 (0.67)        34633 (33365)  26962 (22823)  -
wireguard-go, direct       3845 (2963)    6.0 (7.3)     0.93 (0.95)  0.48 (0.51)    1.8 (1.9)  0 (0)         474 (485)  0.49 (0.59)        38487 (38181)  35554 (34887)  -
plain TCP and UDP, direct  28664 (27775)  0.0 (0.0)     0.38 (0.39)  0.15 (0.17)    0.7 (0.8)  0 (0)         0 (0)      0.17 (0.18)        98158 (94579)  90572 (86029)  -
```
