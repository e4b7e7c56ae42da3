# A UDP server on a high port could not answer a client on a low port

Superseded by [declared exemptions](../tunnel-exemptions.md).

**Found by.** A model reviewing the fixes of `tunnel`.

**Symptom.** A client in a covered subnet sent from port 20000, as behind a NAT, to port 51820 of the tunnel's machine or of a device behind it. No reply arrived. With v0.4.0 it did.

**Cause.** The [rule for older flows](older-udp-flow-stays-in-clear.md) took every datagram from a high port to a low one for a client's, however long conntrack had been active.

**Fix.** The rule applies only to a flow whose first datagram arrives within conntrack's UDP timeout of a start that finds a network and no table of an earlier run. The next check of the system ends that period, after 2 to 4 minutes.

**Test.** `TestUDPServerOnHighPortAnswersLowPort`.

**Cost.** An older flow that is silent in both directions for that whole period, and on which the server then speaks first, passes for a new one of the server's.

**Still open.** A flow that begins in that period gets no reply until it has been idle or changes its port (`TestKnownIssueFirstStartDivertsRepliesToLowPort`). Its first datagram is the same as an older flow's.
