# An old disk completed a bare majority, and lost a write

Superseded by [A restarted disk is no witness](../restarted-witnesses.md), which fixes both cases that this entry calls unfixable.

**Found by.** A model that compared the documented limits with the promises. The simulation skipped these cases.

**Symptom.** A member returned with a copy of its disk, while the other holders of a write were down. It voted, and the write was lost, if a witness had lost contact within a second of the copy, or if the copy had never been started. The first case was also shown with three real controllers.

**Cause.** A witness that had heard the disk's last second could vouch for it, and a disk that had never run vouched for itself. Neither can know what the member did while that witness was cut off.

**Fix.** Only the operator vouches. A member otherwise waits until it has heard a member of every majority, or all the other members of Raft. A sole voter waits 1 s at its first start, so that peers can object. The simulation now restores both kinds of copy.

**What no design can fix.** A member decides from its disk and from what it hears, and each of these runs gives it the same input as one in which it must resume:

- Two old disks. A, B and C acknowledge a write that D and E miss. All lose power, C stays off, and A and B return with copies from before the write. The four hold exactly what a power loss before the write would have left, and four of five must resume then.
- A copy of a cluster of one, whose later members and routers cannot reach it. It holds exactly what a restart before the growth would have left. A restored directory that had never been started is the same case.

**Rejected.** Recording the log file's inode would expose a copy made with `cp`, but no snapshot of a disk or a virtual machine. It would also stop a single controller whose directory was only moved.

**Tests.** `TestOldDiskInABareMajorityLosesNoWrite`, `TestSeeds`. `TestSurvivorsRestartWithoutTheExcludedControllers` covers the restart after a recovery.
Four tests, and an episode of `TestPromises`, had expected a restarted bare majority to resume by itself. They now run `trust-disk`.

**Cost.** Availability. With two of five controllers down, or one of three, a restart of another stops writes until one returns or the operator runs `cluster trust-disk`. Logins stop 10 minutes later, as in any loss of quorum.
A new cluster needs four of five controllers, or all three, for its first write. The same wait applies to a sole voter that restarts beside controllers that have not joined yet.
