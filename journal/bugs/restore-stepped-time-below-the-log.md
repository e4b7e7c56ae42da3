# A restore set cluster time below the time of the log

**Found by** a model testing the log and long uptime.

**Symptom.** Cluster time was three days ahead of the wall clocks. After a restore, every new enrollment token was "expired", and status had no warning.

**Cause.** The only floor of a cold start was the stored lease, which a restored directory lacks. The log's time never falls, and it judges a token's expiry.

**Fix.** The time of the last write is a floor too. Status then warns of the offset.

**Cost.** A restore no longer sets a cluster time back that is too far ahead, unless the backup predates the error.

**Test.** `TestColdStartWithNoRenewalIsNotBeforeTheLastWrite`.
