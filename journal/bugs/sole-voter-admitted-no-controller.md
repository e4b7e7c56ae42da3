# A sole voter without standbys admitted no controller, and answered late beside one-way links

**Found by:** a tester (a model), on real processes, in the fix of [the single disk](sole-voter-acknowledged-from-one-disk.md). The same tester suspected the third symptom by reading, and the simulation showed it.

**Symptom:**

1. While every standby was down, returning controllers never joined. Four of five ran, and writes were refused.
2. If the voter's messages to its standbys were dropped, `OUTCOME_UNKNOWN` took up to 1.3 s.
3. While the only standby rejoined with an empty disk, earlier writes of unknown outcome committed on one disk, and reads showed them. A restart of the voter during that rejoin ended the rule of two disks.

**Cause:** Raft sends entries only to members, and making one takes a commit. The first fix exempted the rejoin of a standby from the rule, by a flag in memory, and had no exemption for other controllers.
The voter's ReadIndex needs no peer, so only the standbys' reports of 1 s of silence showed a cut.

**Fix:** The exemption is gone. What a sole voter has synced, no election can undo, so it sends those entries to a joining controller as a catch-up reply, and counts the index that the controller then serves. An earlier release takes that reply too.
The replacement of a Raft ID is stored with its first entry. A learner counts only while it answers heartbeats, within the 600 ms of any write in flight.

The old standbys cannot witness such a join, so an old copy of the voter and a returning standby could have lost the new member's writes. The voter's credentials file prevents that, unless it is a copy too, as after the revert of a virtual machine.
So the voter also marks its disk after 5 s without a second one, and a marked disk waits for every controller.

**Rejected, by reading:** Applying the new learner to Raft before its commit could assign one Raft ID twice after a crash. Dropping the voter's uncommitted entries, so that only changes commit alone, loses acknowledged writes if that log was copied from a standby.

**Cost:** A voter that stops over 5 s after its last standby needs `trust-disk` while an excluded controller is down. The 5 s spare an orderly shutdown, and a copy of disk and credentials from that time is not detected without a router.

**Tests:** `TestEmptiedStandbyIsTheSecondDiskOfASoleVoter`, `TestSoleVoterThatRestartsDuringARejoinCommitsNothingAlone`, `TestSoleVoterAnswersInTimeBesideOneWayLinks`. Seeds 1 to 2,700 of `TestSeedsWithASoleVoter` pass.

**A lead that needs no fix:** A copy of a sole voter's disk and credentials can elect beside a removed standby that holds its own deletion uncommitted. The last standby can be removed only to leave a cluster of one, and such a copy of that cluster is a documented limit.

## The fix of the first symptom lost a write, and is withdrawn

A tester (a model) copied the voter's disk and credentials after an orderly stop. An excluded controller then joined and stored a write. The copy had no mark, so it led beside the old standbys without that write.
No mark can cover a copy from before the loss of the standbys. A refusal is better than a loss, so only a standby that has lost its disk is now the second disk, and the mark and its cost are gone.
A start during the replacement of a standby's Raft ID waits for every controller. The first symptom is open again.

**Tests:** `TestCopyOfASoleVoterLosesNoWriteOfAJoiningController`, `TestKnownIssueSoleVoterWithoutStandbysAdmitsNoController`.
