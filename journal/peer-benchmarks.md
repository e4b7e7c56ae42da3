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
