# A node that missed a membership change refused the new members

**Found by.** Models testing the replicated log and the operator's tools.

**Symptom.** A disk from before the cluster grew led a cluster of its own, and lost 25 acknowledged writes. A voter that missed `cluster add` left a live majority without quorum. A stopped controller or router never rejoined once its peers had been replaced.

**Cause.** A node accepted only the controllers in its own state, so it could learn of a new member only from an old one.

**Fix.** Each controller signs the list of members whenever it changes, and all keep the last statement of every signer. A node follows the chain from the members that it knows.
A restarted member counts the attested members, and the latest Raft configuration that it hears of, when it decides whether it has heard enough peers to vote.

**Rejected.** Accepting any unrevoked certificate with a new ID: the root key alone could then join Raft and configure routers. Signatures in the log: they would need quorum after the change, and a released controller drops them from its snapshots.

**Tests.** `TestDiskFromBeforeTheClusterGrewLeadsNoFork`, `TestMemberRejoinsAfterEveryPeerWasReplaced`, `TestStoppedRouterAcceptsReplacedControllers`.
`TestOnlyACurrentMemberCanAttestAController` and `TestOnlyKnownMembersCanAttestAController` show that the root key and a removed controller's keys open nothing.

**Cost.** A new file, `membership`, and new protobuf fields. Whoever holds a controller or router certificate can read the members' IDs and public keys. A change whose members all left under v0.4.0 has no signature.
