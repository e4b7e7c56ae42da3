# A cold start trusted slow wall clocks, and extended sessions

**Found by:** a tester (a model), on real processes.

**Symptom:** After a power loss of every node, cluster time resumed where it had stopped, and no signing key was revoked. 34 s after its issue, a session of 15 s had 10 s left. It took one of two wall clocks that was 40 s slow, or three of five that were an hour slow.

**Cause:** Wall clocks within a minute of each other counted as witnesses of the outage's duration, although a token has 2 s of slack, and although a median below the last renewal is provably wrong. A slow majority also outvoted two right clocks.

**Fix:** Without a router's time, the leader revokes the signing keys unless the median is at or after the last renewal, at most one outvoted clock is over 2 s ahead of it, and cluster time was not ahead of the wall clocks before. Two clocks that are ahead also confirm a follower's suspicion. If the median is below the last renewal, a clock above that and within a minute of the median sets the time.

**Not fixed:** If most clocks are over a minute slow, cluster time still resumes at the last renewal, and enrollment tokens and certificates are judged by it until `cluster step-time`. Following a minority far forward would expire certificates, which cannot be undone.

**Tests:** `TestSlowWallClocksAtAColdStartExtendNoToken`, `TestClusterTimeAheadOfTheWallClocksExtendsNoTokenAtAColdStart`.
