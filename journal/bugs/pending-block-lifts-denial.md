# A pending block made an ingress forget that a host was revoked

**Found by** a model reading the code. It repeats in the data plane simulation, and was not run on real processes. No release had this bug.

**How it showed.** A host had lost `bind`, and only a minority that missed this still listed it. A block of that host reached an informed controller, which had no quorum, during the 50 ms in which the minority's answer was on its way.
The ingress then ended its remembered denial and took the listener into its ticket. The block followed at once, and no stream reached the host.

**Cause.** An ingress takes `VERDICT_UNKNOWN` for an allow, because that is the verdict on a permitted listener whose egress the controller does not hear. A controller also gave it to every host with a pending block, whatever its log said.

**Fix.** A denial in the log is definite with a pending block too. It costs nothing. A controller of v0.4.0 answers as before.

**Rejected.** Lifting no denial on `VERDICT_UNKNOWN` would hide every host that was permitted again beside a minority.

**Test.** `TestPendingBlockLiftsNoDenialOfHost`.
