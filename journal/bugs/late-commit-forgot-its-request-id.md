# A write that committed after a long outage lost its request ID at once

**Found by** a model testing the log and long uptime.

**Symptom.** A write got `OUTCOME_UNKNOWN`, and committed when quorum returned 70 minutes later. After any other write, a repeat under its request ID applied again, and recreated a service that had been deleted in between.

**Cause.** An outcome's age counts from the time in its proposal, not from its commit. No entry says when another was committed.

**Fix.** A step of cluster time already restarts the retention, in v0.4.0 too. A controller that regains quorum after over 5 minutes, the retention's margin, marks its writes as a step to the present time until one such step has applied.

**Rejected.** Dating an outcome by the next entry changes how a log applies, so a controller of v0.4.0 would run the repeat and the others would not. Marking every write that follows 5 quiet minutes would keep the IDs of a quiet cluster for ever.

**Cost.** After an outage, or the return or addition of one controller, outcomes stay for up to 65 minutes more.

**Test.** `TestWriteThatCommitsAfterAnOutageKeepsItsOutcomeForAnHour`. It first failed with the fix too: the simulation's checker found a command by the last bytes of its entry, and the mark follows the command. The checker now decodes the entry.

## A restart, or a full disk

**Found by** a model reviewing that fix. The repeat still applied again if the proposer had restarted between the outage and its next write.
In the simulation it also did after a full disk had kept a bare majority from committing for 70 minutes.

**Cause.** The end of the outage was only in memory, and a renewed lease counted as the ability to commit.

**Fix.** An outage is now any 5 minutes without a proof of a quorum that can store a write. A controller that starts assumes one unless a write has applied in that time.

**Cost.** In a cluster that has been quiet for 5 minutes, a restart keeps outcomes for up to 65 minutes more.

**Tests.** `TestRestartAfterAnOutageKeepsTheOutcomeOfALateWrite`, `TestWriteThatWaitsForAFullDiskKeepsItsOutcomeForAnHour`.

## A marked write just after `cluster step-time`

**Found by** a model reviewing the second fix, and shown in the simulation only. No release had it.

**Symptom.** A write was proposed just before a step of over 65 minutes and committed just after it. Every earlier outcome expired at once.

**Cause.** The write was marked as a step to its own, earlier time, and each step replaces the last.

**Fix.** The leader raises the time of a marked proposal to that of the last step in its log. Taking the greater time at apply was rejected, because a controller of v0.4.0 would then keep other outcomes than its peers.

**Cost.** The leader decodes each proposal once more. A leader of v0.4.0 does not raise the time.

**Test.** `TestWriteThatCommitsJustAfterAStepDoesNotUndoIt`.

**Open under a leader of v0.4.0.** `TestKnownIssueLeaderOfPreviousReleaseLetsWriteUndoAStep` shows it. The simulated network hands the forwarded write to Raft unchanged, as that release does.
The write's origin cannot know of a step that follows it, and the leader's code and the rule at apply are released. An origin that left its write unmarked would bring back the first bug of this page.
