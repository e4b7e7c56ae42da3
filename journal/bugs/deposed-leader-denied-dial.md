# A deposed leader had the last word on a denial

Superseded by [confirmed denials](../confirmed-denials.md), which closes what is open here.

**Found by** a model checking clients' records against the promises.

**How it showed.** The leader lost its peers, but not its routers. The new leader acknowledged a dial policy, and the next dial got `PERMISSION_DENIED` at the routers that preferred the old leader:
in 9 of 10 trials with TCP resets, and in 7 of 10 with dropped packets.

**Cause.** A router took a denial as final if its sender's last status named it the leader. A cut-off leader reports that for about a second after the election.
The router also learned of the new leader only from a regular status, up to 500 ms late.

**Fix.** A leader's denial, or its verdict on held frames, is final only if no other controller is ahead or leads at the same index. A new leader starts an early round of statuses.

**Not enough.** With the first rule alone, 6 of 10 trials with resets still failed.

**Still open.** With both, 0 of 10 trials with dropped packets failed, but 3 of 10 with resets. The early round can take about 125 ms to start, and a write and a dial can be faster.
`TestKnownIssueFollowersDenialIsFinalBeforeStatusOfNewLeader` shows that window. Closing it takes a proof of quorum for each denial, or a request to every controller.
A review saw the same window with dropped packets: 3 of 10 trials failed, and 7 of 8 on busy cores. With the dial 150 ms after the acknowledgment, 0 of 10 failed, against 8 of 10 before the fix.

**Tests.** `TestDeposedLeadersDenialIsNotFinal` and `TestElectionStartsAnEarlyRoundOfStatuses`. `TestDeposedLeaderDoesNotOverruleTheNewLeadersDenial` guards the opposite order.

**Cost.** One more round of statuses for each election, and one more request for a denial while a controller is ahead of the leader.
