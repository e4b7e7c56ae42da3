# A restart just after a first start left an older UDP flow in clear

Superseded by [declared exemptions](../tunnel-exemptions.md).

**Found by.** A model reviewing [the limit on judging flows by their ports](udp-server-cannot-answer-low-port.md).

**Symptom.** Two UDP flows were older than the tunnel, which was started, and restarted within seconds. Their server spoke first and was then covered. Both flows went on in clear. Without the restart neither did.

**Cause.** Any table of an earlier run counted as proof that conntrack knew every flow, however briefly it had existed.

**Fix.** The marking rule has its own chain. A start that finds a rule there begins the period again.

**Test.** `TestEarlyRestartKeepsOlderUDPFlowOutOfClear`. `TestUDPServerOnHighPortAnswersLowPort` relied on the short first run, and now empties that chain as a longer run does.

**Cost.** After such a restart, a flow from a low port to a high one gets no reply if it begins in the next 2 to 4 minutes.
