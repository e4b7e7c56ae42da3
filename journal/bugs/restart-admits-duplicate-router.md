# Restarted controllers accepted a cloned router

**Found by** a model testing failover.

**How it showed.** After a rolling restart the clone took over links, a stream was reset, and the original was named as the duplicate.

**Cause.** At each controller the first process to connect won, and one acceptance let a process dial links.

**Fix.** A process that at least as many controllers refuse as serve leaves the others, closes its links, and says so in each `Hello`. A controller admits it only after its warm-up, and while no neighbor has a link to another process. A rule by uptime was rejected, since an older clone that was cut off would displace the process in service.

**Test.** `TestRefusedDuplicateIsNotAdmittedBeforeTheOriginal`, `TestProcessThatMostControllersRefuseLeavesTheOthers`.

**Cost.** One wire field. A refused process has no links until a controller accepts it, or it is restarted.
