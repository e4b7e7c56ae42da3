# A healed cut delays the reset of a dead stream

**Found by** a model reviewing the failover fixes, in a recorded load with cuts of a site. Hosts held streams for 52 to 62 s after their clients' end. The promise is 26 s, or 50 s behind an ingress that answers no audit.

**Cause.** The host's 26 s start when the ingress's report or audit answer arrives, and nothing subtracts the time that the report waited. If a cut heals before the 50 s are over, the stream lasts up to 26 s beyond the cut.

**Open.** No fix was tried in code. A shorter wait could reset a stream whose client can resume only after the cut.

**Wrong guess.** The first test also cut the ingress off from the controllers. In the simulation one then reports its loss, and the host resets the stream after 51 s whenever the cut heals.

**Test.** `TestKnownIssueHealedCutDelaysResetAtHost` cuts the ingress's links for 45 s, and the reset takes 72 s. With a permanent cut it takes 49 s.
