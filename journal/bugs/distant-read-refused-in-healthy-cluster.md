# A healthy cluster refused a distant client's linearizable read

**Found by.** A model reviewing the request header `Holdfast-Quorum-Timeout-Ms` with real processes.

**Symptom.** At a round trip of 250 ms, 11 of 24 linearizable reads got `NO_QUORUM` from a follower whose fsyncs took 600 ms. Every round succeeded. Without the header, all 24 were served.

**Cause.** The header's timeout of 100 ms also applied to a read that had its proof and waited for the follower's log. Further proofs come only every 100 to 150 ms.

**Fix.** The header bounds only the wait for a request's first proof.

**Test.** `TestQuorumTimeoutOfRequestEndsWithItsProof`.

**Cost.** If quorum is lost while a proved read waits for the log, the refusal takes the usual 450 ms. That was first listed as a bug, because a new process at such a distance then waits over 1 s in all.
But that read had quorum at its arrival, and no design can refuse it before the loss. `TestDistantReadThatWaitsForDiskIsRefusedInTime` requires the answer within 1 s of the loss.
