# The release check of v0.3.0

The packages were written in parallel, and each had passed its own tests. This is what the first run of everything together found, on a
32-core machine with a load average of 60 to 107. That load was useful: three of the four faults are races that a slow follower or hop exposes.

## Faults

| Symptom | Wrong guess | Cause | Fix |
|---|---|---|---|
| One connect failed with `UNKNOWN_KEY` during `rotate-signing-key --revoke-previous` | The error was classed as final | A tunnel's dial ends when every listener has refused it, and the refusal of a stale token counted | Only the application's refusal counts |
| A forwarding host refused a service's new address for all 30 s of a test | | The host repeats its bind when the service changes. A follower that had not applied the change answered, and the router drops later announcements of the same change. The next bind is 2 to 4 minutes later | The egress already checks an outdated bind again. When that check is current, it asks for another bind |
| A stream outlived its killed host by more than 30 s, in 8 of 8 runs | The dead egress's route hid the other's "no listener". Ignoring failed routes changed nothing, and was dropped | The ticket listed the dead egress alone for 5 s. Then the ingress waited 15 s, closed with `CIRCUIT_LOST`, and the client waited 15 s more | The ingress's close is final: 19.6 s |
| `small-fire.yaml` ended 14 to 24 s late in 2 of 3 runs, with one stream at a host | The last acknowledgment was lost | It was late, by 14 ms in the logged case. A repeated segment had met the closed circuit, the ingress's answer detached the stream, and the host then ignored the acknowledgment. After 26 s it reported a delivered stream as reset | A stream whose output has ended still takes acknowledgments after its circuit closes |

If that acknowledgment is really lost, the host still waits 26 s and reports a reset. It cannot know that the data arrived.

The simulator's own test takes about a minute because it runs `small-fire.yaml` twice, once behind a 15 s start time.

Two tests were at fault or at their limit:

- The `ping` test expected one transit router, and got two at a round trip of 109 ms. Routes follow measured round trips, so that is right. The test now accepts any number.
- `TestStreamsSurviveFaults` gives 12 MiB 30 s under the race detector. At a load average of 107, 6 of its 10 cases ran out of time while still making progress. At 40 all ended within 10 s. It is unchanged.

## Upgrade

A running v0.2.0 `dev` cluster was upgraded by the changelog's steps, with a connect every 50 ms through `proxy` and `host` of each version.
None of 729 old and 820 new connects failed, and the slowest took 60 ms. Writes, enrollments and blocks worked under an old and under a new leader.
The old export gave no difference, the old backup restored, an old enrollment token and request ID still worked, and v0.2.0's two examples ran unchanged.

Upgrading every controller first is simpler, but it stops all connects until the routers and devices follow. Keeping a minority of old
controllers costs nothing, because the protocol between controllers did not change.

## Real programs

`ssh`, `psql` and `mosquitto_sub` ran through `proxy` and `host` on `holdfast dev`, with a fourth edge router so that each end had two.
Each router on a session's path got SIGSTOP in turn, three times. No session saw an error or reconnected. The figures are the longest
wait for a message, in ms, on loopback at a load average of 31 to 77.

| Session | Transit | Egress | Ingress |
|---|---|---|---|
| `ssh`, an echo every 20 ms | 48, 42, 44 | 119, 41, 124 | 149, 152, 163 |
| `psql`, a query every 20 ms | 43, 46, 46 | 42, 119, 122 | 152, 168, 154 |
| `mosquitto_sub`, a push every 20 ms | 44, 87, 39 | 40, 40, 38 | 159, 154, 148 |
| `mosquitto_sub`, idle until one push | 56, 5, 60 | 48, 86, 65 | 3150, 3120, 3134 |

A client that expects nothing learns of its ingress's silent death only at its next ping, every 10 s. The last cell is that wait, after 7 s of idleness.

## Mechanisms on the dial path

The redesign was meant to remove more mechanisms than it added. It did so for pacers and retry layers, and not for durations, where the aim was under 60.

| | v0.2.0 | v0.3.0 |
|---|---|---|
| Durations | 131 | 162 |
| Pacers | 9 | 4: a batcher's window, a hop's limit of bytes in flight, a stream's congestion window, the credit for probes |
| Retry layers for one dial | 6 | 4: the stream repeats its open, the dial takes another offer or listener, the device takes another ingress, and after a miss the router hedges among controllers |
| Implementations of failure detection; of latency estimation | 5; 5 | 1; 1 |

The new figure counts the uses of `time.Microsecond` to `time.Hour` outside tests, which gives 132 for v0.2.0. Pacers and layers were counted by reading.

| Part | v0.2.0 | v0.3.0 |
|---|---|---|
| Router | 76 | 47 |
| SDK and device | 43 | 42 |
| Streams, now with encryption and congestion control | 11 | 31 |
| Framing, now with the scheduler | 2 | 21 |
| Shared timers and liveness | 0 | 21 |

The router lost 29. Scheduling and congestion control, which v0.2.0 did not have, brought 39.

## A promise test that passed by luck

The test of a lost `use_router` policy sent a byte from the client and required both ends to fail within 2 s. It failed in 3 of 7 runs.
The host's end is not reset then: it waits 26 s, because the client might resume through another router. The test passed only when the
client's write failed first, so that the host was never read. It now requires the client's reset within 2 s and the host's within 30 s, both without traffic.

## 2ae6038

| Check | Result |
|---|---|
| `make test` on 32 cores, beside benchmarks | Passed five times in a row, in 420 to 450 s. The first was part of `.ci/run`, which took 621 s. |
| On 4 cores beside four busy loops; on 2 cores | Passed in 822 s; in 772 s |
| The README's commands and `make demo` on a fresh clone | Work. `holdfast version` and the packages give 0.4.0. |
| The promise check and the rolling upgrade | [Pass](promise-check.md) |
| [All scenarios](small-scenarios.md) and [power loss](real-machine-faults.md) | Ran on 1c46234, which lacks one fix in the device |

The first run of the suite, on an earlier commit, failed one test, and that was [a real fault](region-return.md#a-faster-route-must-be-announced-too).

**This commit is not recorded as v0.4.0.** No full-scale run has passed P5, the fixes for that have not run at full scale, and [a transit router needs over 2 s to recover](router-overload.md#runs-of-2ae6038) from ten times its load.
