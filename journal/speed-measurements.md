# What the work on speed gained, on a quiet machine

The authors measured at load averages of 100 to 300, where one run showed the relay at 1.27 times wireguard-go against 2.1 before. These runs replace their timings.
Commits 204620c2 (old) and d58f16f2 (new) ran alternately, three times each, on a 32-core AMD EPYC virtual machine. Each figure is of all changes together.

`peers overlays --systems 'holdfast proxy|nebula, relayed|wireguard-go, relayed' --runs 1 --holdfast FILE` ran on four of the first eight processors. Beside it, on the others, an open-loop generator
offered one `host` rising rates for 5 s each. Then `holdfast-sim bench overload --node ROLE --rate 16000 --factor 0 --duration 5s` had the machine alone.

| | Old | New | Target |
|---|---|---|---|
| `host`, one core, most served a second | 5,144; 5,858; 5,863 | 5,883; 5,911; 6,334 | 7,000 |
| Its p50 at 5,000 a second, ms | 58; 59; 9 | 15; 7; 6 | |
| `host`, four cores, most served | 6,759; 6,169; 6,876 | 12,111; 12,609; 12,896 | 20,000 |
| Served of 16,000 offered | 6,117; 5,734; 4,691 | 7,789; 12,210; 9,974 | |
| Of those, later than 1 s, in 5 s | 1,440; 0; 0 | 7,063; 4,560; 11,191 | |
| Transit, µs a connect | 40.5; 40.6; 39.5 | 26.3; 27.7; 27.8 | 25 |
| Median connect in those runs, ms | 5.3; 5.3; 5.1 | 7.0; 7.7; 6.2 | |
| Egress, µs | 46.4; 45.0; 44.6 | 36.9; 36.7; 35.3 | 28 |
| Ingress, µs | 59.1; 60.3; 54.0 | 57.6; 57.5; 57.9 | 40 |
| Download over wireguard-go's | 0.87; 0.80; 0.90 | 1.16; 1.15; 1.14 | 2.7 |
| First echo over Nebula's | 2.31; 2.09; 2.19 | 1.62; 1.58; 1.41 | 1 |
| Memory for 10,000 connections, MiB | 728; 742; 730 | 331; 337; 335 | 320 |
| UDP echoes over Nebula's, one flow | 0.47; 0.59; 0.44 | 1.00; 0.97; 0.99 | 1 |
| Across 10,000 flows | 0.39; 0.46; 0.42 | 0.86; 0.67; 0.74 | 0.8 |

Every target is missed, four of them narrowly. The gains on one core and at the ingress are within the old range.

**The download's target assumed another ratio at the start.** wireguard-go relayed reached 2,000 to 2,650 Mbit/s here, and 1,080 in the earlier comparison, where Holdfast's 1,909 gave 1.8. Holdfast's own rate rose by a quarter. Why wireguard-go doubled was not traced.

**A new weakness.** Just above its capacity, the four-core host serves less than at 24,000, and many replies take over 1 s. In one of those runs the refusals named the path, not the host, so the generator's routers may have been the limit. It was not traced.

## Lossy lines and idle devices

Commit b0d8b9d3 against 204620c2, seeds 41 to 43 and 141 to 143, with `bench link --rate 20 --round-trip 70ms`. Echoes beside a download ran for 50 s in the layouts `site` and `device`, and sparse ones for 60 s.

| | Old | New | Target |
|---|---|---|---|
| Echo beside a download, 1% loss, p50 | 224 to 258 | 76 to 78 | 90 |
| p99 | 422 to 694 | 186 to 206 | 250 |
| Download over direct TCP's | 96 to 99% | 96 to 98% | 90% |
| Sparse, 1% loss, p99 | 144; 251; 252; 251; 252; 251 | 77; 171; 170; 171; 167; 171 | 200 |
| Sparse, 5% loss, p99 | 446; 326; 371; 528; 400; 528 | 180; 280; 172; 287; 276; 346 | 300 |
| Idle `tunnel`, one router, packets a minute | 22; 24; 22 | 2; 8; 2 | 12 |
| With an addressable service | | 7.3; 7.3; 5.3 | 20 |

A p99 of 200 echoes is their second or third slowest, so it is coarse. The idle runs lasted 90 s, which is shorter than a token's lifetime, so they omit the login. A run of 9 minutes with a standby, on a busy machine, gave 11.4.

## An overloaded ingress

`bench overload --node ingress --cpu-share 0.15 --duration 8s` ran with c46dad87 and v0.4.1, beside a herd on other cores, under a timeout of 110 s. v0.4.1 had capacities of 737, 982 and 831, and a goodput of 130 to 224% at ten times those.
The timeout ended two of the three new runs. The third had a capacity of 933, and **a goodput of 9%** at ten times that. The herd's generator lagged by 20 to 41 ms in every run, so those are void. Its routers' own devices had a p99 of 371 and 403 ms, against 210 and 262.

The guess was that one of four new rules of the scheduler had caused the collapse. So f71a63fb ran with each of them removed, five at once, with `--rate 800 --factor 10`, alternately with five copies of 204620c2.

| Goodput a second | First round | Second | Third |
|---|---|---|---|
| Time that the virtual machine waited for processors: old; new | 99; 64 s | 180; 32 s | 5; 3 s |
| 204620c2, five copies | 10 to 268 | 249 to 939 | 592 to 808 |
| f71a63fb | 1,062 | 598 | 1,038 |
| Without the limit on refusals in a turn | 997 | 1,196 | 907 |
| Without the bound by measured capacity | 515 | 599 | 49 |
| Without the least rate | 931 | 1,159 | 821 |
| Without the slower fall of a level | 949 | 1,155 | 671 |

Only the third round is a fair comparison. The guess was wrong as far as these runs go: no removal helps reliably, the bound by capacity is needed, and the old commit collapses too when it loses processors.
So the collapse is older, and [starved-router](starved-router.md#the-onset-of-an-ingresss-own-overload) has one cause. The unchanged new commit recovered after over 10 s, 1.5 s and 1 s.

## The largest controller

`bench largest --cpus 16 --duration 60s` ran once at its full size, with f71a63fb, the generator on the other 16 processors. The controller answered 74,988 circuits and 14,085 logins a second, in 8.7 GiB and with 175 µs for each operation,
which is 13 of its 16 cores. The p99 was 1,287 ms against a target of 50, and 3,045 requests failed. The generator lagged by 208 ms, so the run does not measure the tail. It was not profiled. The next needs a generator on another machine.
