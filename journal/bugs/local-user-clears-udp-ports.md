# Any local user could erase the machine's UDP leases

**Found by** a model that compared the journal with the documented guarantees.

**Symptom.** After a user has cleared the table in `/dev/shm` and its copy in memory, a host can take the port that another host has just left. A late reply then reaches another identity.

**Cause.** Hosts of different accounts [share those tables](../udp-evidence.md), so every user may write them.

**Fix.** Each account also records its leases in a file beside the shared one, which only it may write and the sticky directory keeps others from removing. A port needs every table's consent, so a user can only add leases. The shared table stays for older hosts.

**Rejected.** A name with the user ID, which another user could take first. A table for one group, which needs an administrator.

**What remains.** A user can claim every port, and could bind every port too. A host finds another account's new file within 1 s, and reads at most 64 files besides its own account's and root's. Windows has only the shared table.

**Test.** `TestClearedSharedTableLosesNoLease`.

**Cost.** One more write for each claim, one more read for each account, and a listing of the directory once a second while there are claims.
