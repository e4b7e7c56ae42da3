# Comparing with etcd and Consul

**Problem.** The lookup and write targets are ratios to etcd and Consul. Earlier measurements (65,000 and 36,000 reads, 24,000 puts
a second) had no limit on latency, and the reads were closed loop, so they cannot be compared with an open-loop rate at p99 under 50 ms.

**Chosen.** `bench/peers` calls the generator, search and output of `holdfast-sim bench` through `bench.NewExternalCommand`, so that no pass rule exists twice.
Their own tools (`benchmark`, `wrk`) were not used, because they verify no answer. Where the systems differ, the peer gets the cheaper side: no TLS, no
authentication, a precomputed value, no background load. `bench/peers/README.md` has the differences and the results.

**The pass rule matters more than the system.** On 8 processors etcd answered 16,000 to 20,000 puts a second when saturated, and about 7,300 with p99 under 50 ms for 10 s.

**The first comparison was unfair to Holdfast.** Its writes used one HTTP/2 connection to any member, and etcd's used eight to the leader. Both now use eight to the leader.

**Connection counts** were swept only on a machine at a load average above 100, two runs each. etcd with 2, 4, 8 and 32 connections showed no consistent order for reads, and
2 and 8 were level for writes. Consul with 32 and 128 was level, and with 512 slower. The defaults (8 and 128) are plausible, not proved best.

**Failures.** A limit of 110 s for each run cut off two of three etcd searches: steps of 2 s pass at rates that 10 s runs fail, and each retry lowers the rate by only 8%.
The nested module stopped building when the parent gained a dependency, until `go mod tidy`.

**The host matters as much.** etcd's single puts were 7,276 a second in the first comparison and 13,512 in a later one, with the same version and flags. Holdfast's gain from 6,672 is therefore
partly the machine's, and only alternating runs compare. One etcd search fell below 1,500 a second and was cut off; steal time was 49% just afterwards. Since then each run records steal time from `/proc/stat`.
The later write runs use `--duration 5s`, so that enough pairs fit between such periods. That was chosen after the first runs of 10 s, and it favors Holdfast, so the README shows both.

## Against etcd again, at aa6a9ed

Two idle 8-core virtual machines, `--duration 3s`, seeds 1 to 3, the systems alternating. The machines were too small for the usual 8 cores of the server.

| Per second | Server's cores | Holdfast | etcd |
|---|---|---|---|
| Lookups | 3 | 53,052, 33,228, 37,328 | 30,813, 28,681, 27,615 |
| Single writes | 5 | 5,273, 7,999, 6,063 | 6,430, 6,712, 6,167 |
| Objects in bulk | 5 | 57,969, 60,205, 62,773 | 64,221, 60,941, 61,847 |

Lookups miss the floor of twice etcd's at this size. The controller's background load is the same on 3 cores as on 8, which may explain it; no profile was taken.
Bulk writes are 9.4 times etcd's single writes, and level with its own batches.

The comparison's table is from 12f151f. OpenZiti was read at its commit 7df383d29, and not built.
