# The simulation checked liveness only after its faults had ended

**Found by** `TestLastingFaultsLeaveUsablePathsInUse`, which was written for [the choice of routers](device-stays-on-useless-router.md).

Each seed applies one to three lasting faults: silent or split controllers with a revocation, partitions, lost links, crashed routers, restarted hosts, and a device's brief loss of its network.
After 35 s, every client with a usable path must connect within 5 s, and each stream with such a path must deliver. A path is usable if one controller with a lease reaches all its routers, or if only controllers have failed.
Before the fixes of this release 40 of 200 seeds failed. After them, 9 of 2,800 still did.

**How it showed, the causes and the fixes.**

| Seeds | Cause | Fix |
|---|---|---|
| 560, 1405, 1568, 2105, 2261, 2384, 2386 | A dial whose open had left asked other routers only about that listener, which had exited or was cut off. | It asks about every listener, and leaves its own after the move. |
| 923 | A dial waited for an unreachable listener, because the reachable one had failed it once. | It tries that one again. |
| 950 | An idle stream stayed on a former ingress that had lost its path, and no third router was asked. | A former ingress's isolation or notice starts a search. |

**Test.** `TestSeedsThatMissedAUsablePath` runs these seeds.

**Cost.** An unanswered dial can cause two questions to each other router, not one.
