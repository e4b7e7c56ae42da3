# What deciding at routers costs an ingress

## Problem

On a quiet machine, v0.4.1 against c1bb0aff, three runs each:

| `holdfast-sim bench overload` | v0.4.1 | c1bb0aff |
|---|---|---|
| `--node ingress --cpu-share 0.15 --duration 8s`: capacity, connects/s | 1355, 1202, 1126 | 790, 819, 950 |
| `--node herd --devices 12000 --duration 40s`: CPU of the router | 22 s | 25 s |
| The same: peak RSS | 447 MiB | 556 MiB |
| The same: p99 of the residents | 107 ms | 304 ms |

The memory is explained and removed. The herd's CPU is partly explained. The capacity is not explained.

## Method

All figures below are from single runs on a machine with a load average near 200. The same work differed by up to a
factor of 2 between runs, so they give shares of one profile and sizes, and no rates. Profiles are from
`perf record -e cpu-clock -g`, of v0.4.1 and d7032aa2, with the same generator. Stack sizes are `MemStats.StackInuse`,
sampled every 2 s in a build with a temporary logger. A path's depth is the sum of the frame sizes in `.debug_frame`
over a sampled call chain, so it is a lower bound.

## Memory: the stack of each device's reader had doubled

The deepest path of a reader was 5,240 bytes in v0.4.1. Verifying a presented token made it 9,192, of which Ed25519 takes
4,900. Each reader's stack so grew from 8 to 16 KiB, and the collector did not shrink it again. At 12,000 devices that is
94 MiB of the 109 MiB that were added.

`--node herd --devices 1500 --duration 10s --identities 20`:

| Build | Stacks at the peak, MiB | Stacks at the end, MiB | Peak RSS, MiB |
|---|---|---|---|
| v0.4.1 | 12.9 | 12.3 | 103 |
| d7032aa2 | 24.2 | 24.2 | 112 |
| `tls.ConnectionState` out of two of the reader's frames (488 and 472 bytes before) | 20.4 | 12.3 | 105 |
| And `stack.RunOnTemporary` around `Present` | 12.4 | 12.4 | 99 |

The first change lets the collector shrink a parked reader's stack, which it does only below a quarter of use. The second
keeps the stack from growing. It costs one coroutine and one closure for each presented token.

`Driver.Offload` was not used: a `Resolve` that follows `Present` would find no session, and ask a controller.

The next deepest path is an open through `Replica.Evaluate`, at 6,552 bytes before the first change. Go grows an 8 KiB
stack at about 7,300. No test guards that margin.

## CPU: readings of cluster time

`Pool.ClusterTimeMs` is a system call, because `CLOCK_BOOTTIME` is read without the vDSO. In the herd of 1,500 it had
94 samples of about 5,000, against 30 in v0.4.1. The counts follow from the code; the gain, about 1%, is below the noise.

| Readings | Before | After |
|---|---|---|
| `findUsableTicket`, for each open and each `Resolve` | 3 | 1 |
| `mayUseRouter`, for each `Welcome` and listing | 2 | 1 |
| `verifyToken` with a verified token, for each device at each heartbeat | 1 | 0 |
| `reviewSession` | 2 | 1 |

## What remains

For each connect, at `--rate 600 --factor 0` without a throttle, in samples:

| | v0.4.1 | d7032aa2 |
|---|---|---|
| All | 3615 | 2818 |
| `sendto` | 1047 | 830 |
| `handleResolve` | 151 | 32 |
| `handleOpen` | 141 | 193 |
| `findUsableTicket`, under either | 53 | 84 |
| `Replica.Evaluate`, under that | 0 | 40 |

A device that holds a watched offer sends no `Resolve`, which saves more than `Evaluate` costs: 308 against 235 µs for
each connect. With `--cpu-share 0.15` the two are level: 132 against 142 µs at 900 connects/s, and, after the changes
above, 214 and 216 against 193 and 220 µs at 600. At 900, `handleResolve` is back at 45 samples against 63.

**Work for each connect therefore does not explain a third less capacity.** The search accepts a rate only while the p99
is below 100 ms, and a refused connect counts as infinitely late. Waiting or refusing earlier would lower the result at
the same CPU. That is a hypothesis: on this machine both versions refused connects at both rates.

One search of both versions at the same time, after the changes above, did not reproduce the gap. Neither finished within
110 s. v0.4.1 refused connects in 5 of 6 steps between 724 and 843 connects/s, and the new version in 0 of 7,
at 182 to 217 against 140 to 172 µs for each connect. They ran on different cores, whose other load may explain that.

For a herd of 3,000, as shares of the 14,027 samples of d7032aa2:

| Work | Share | In v0.4.1 |
|---|---|---|
| TLS handshakes | 27% | 32% |
| `Present`: `VerifySession` 3.5% (half of it JSON), `listServices` 0.8% | 4.6% | none at the router |
| Timers, and the writes that they cause | 4.2% | 1.5% |
| Growth of stacks, before the changes above | 4.5% | 3.7% |
| `handleOpen` | 3.2% | 1.6% |

The timers start opens that waited for credit, which are authorized a second time, and send `OfferOutdated` to every
holder when a listener's reachability changes. A router that becomes slow also sends a `Welcome` to every device.

## Wrong guesses

- `Evaluate` is 1.4% of a connect, so a cache of its decisions would gain too little for its risk.
- Listing a device's services is below 1% with the 8 services of this benchmark. Thousands were not measured.
- Ranking listeners and the probes of scoring did not show among the functions above 0.5% for each connect.

## A second look at the capacity

Again on a machine with a load average of 60 to 200, and with `--peers 1`. **The cause is still not proven,** because the same build's cost varied by half between runs.

- At 2,000 connects a second with no throttle, one profile each, the ingress had 368 samples a second against 340 in v0.4.1. `Evaluate` is a quarter of the difference.
- With `--cpu-share 0.15` the node is at 80 to 95% of its share at 900 a second. 204620c2 failed connects in 4 of 5 runs there, and v0.4.1 in 4 of 8.
- At that share one cycle of the collector took 128 and 152 ms, and 63 and 88 in v0.4.1, every 2.6 to 2.9 s (one run each, both overloaded). A trace of the level shows 50 ms and more with no start, after which a level begins.
  A limit of 100 ms on the p99 may therefore measure the collector, with a live heap of 4 to 5 MB. A least heap size would make cycles rarer, at that cost in every router's memory. It was not tried.
- [The pipe of `AwaitInput`](wake-ups.md#the-pipe-that-woke-the-monitor-thread) was in both versions. The build without it takes 13% less at the ingress than 204620c2.
- [A turn that outgrew the capacity](admission-by-credit-and-share.md) delayed established streams in the simulation. Under real overloads their p99 was 100, 106, 112 and 1,132 ms after that fix, and 139, 167, 268 and 1,859 before.
- A herd of 4,000 took 8.1 s of CPU against 8.4 in v0.4.1. Both runs are void: the generator lagged by over 4 s.
