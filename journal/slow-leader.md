# A slow leader refused writes

**Problem.** One run of the [promise check](promise-check-feed.md) failed writes for 26 s beside a slowed voter, with `per_region`.
The placement was not the cause: the slowed voter was the leader. Its pauses were shorter than the election timeout of 1 s, so no follower campaigned.
A follower's ReadIndex waits for two of the leader's pauses, and a request waits only 650 ms for it.

**Measurement.** Five real controllers ran with `per_region` and round trips of 4 to 64 ms. One alternated between `SIGSTOP` and `SIGCONT` for 20 s, while each other got a write every 0.1 s.
The table has the failed writes, and the longest time without an acknowledgment at one controller.

| Stopped, running | Slow follower | Slow leader, before | Slow leader, after |
|---|---|---|---|
| 190 ms, 10 ms | 0 of 265 | 74 of 96, 15.5 s | 0 of 270, 1.0 s |
| 450 ms, 50 ms | 0 of 257 | 86 of 91, 20.4 s | 3 of 265, 1.8 s |
| 700 ms, 20 ms | 0 of 271 | 111 of 178, 16.3 s | 14 of 181, 4.3 s |
| 900 ms, 100 ms | 0 of 296 | 78 of 82, 20.2 s | 6 of 246, 5.2 s |
| 98 ms, 2 ms | 0 of 334 | 0 of 145, 0.8 s | 10 of 256, 2.8 s |
| 1.5 s, 100 ms | 0 of 338 | 7 of 249, 1.5 s, by an election | Not run |

At 98 ms the old leader failed no write, and was only slow. The transfer cost some, because each of its steps waits for the slow process.

| Option | Verdict |
|---|---|
| A longer request timeout | It breaks the promise of a refusal within 1 s. |
| A shorter election timeout | It misses pauses of 190 ms, and causes elections on lossy lines. |
| Followers campaign when their rounds are late | A follower cannot tell a slow leader from its own slow line, and the other voters refuse a pre-vote while they hear the leader. |
| **The leader measures its own late ticks, and transfers** | Chosen. A leader with a stalled disk already transfers. |

Each member reports in its status whether it is starved, at a quarter of the leader's limit. So a cluster whose members are all slow makes no transfer.

**Limit.** A slow voter that every majority needs still delays or fails writes. With `per_region` that is either survivor of a lost region.

**Tests.** `internal/controller/consensus/simulation/slow_leader_test.go`.
