# A lost attribute, and a stream that outlasts its token

**Problem.** A controller signed the loss of an attribute for 20 minutes from the first request for it, after which no token can hold that attribute. But a stream outlasts its token.
[An earlier fix](sleep-and-battery.md#an-independent-test) covered a host without routers. The known issue was a host whose routers had no controller, and the test for it found a second case.

| In simulation, 25 minutes after the loss | Before |
|---|---|
| The host's routers reach no controller, or only a minority, and the client resumes through an informed ingress | It resumed with the attribute |
| The stream stayed open while both ends were cut off, and the partition heals | It still had the attribute a minute later, and nothing was left to end it |

**Options.** Only those in bold were built.

| Option | Verdict |
|---|---|
| Sign every loss for good | Each open of such an identity would carry the claims for good, also after a bulk edit. The egress is still cut off in the first case. |
| Reset the presenting streams when the host's signing keys expire | It would end open streams, against P5. A controller without quorum confirms keys for 20 minutes, so the bound would be 40. |
| The client presents its new token when it resumes | A signature check for each resumption in a fire, and no client of v0.4.1 could resume. |
| **A controller signs each loss that a router had not heard of when it connected** | It generalizes the rule for losses from before a snapshot. The host asks once its keys are valid again, because it drops claims that it cannot verify. |
| **A controller signs any loss for a host that asks** | Only a router's first connection after the outage counts as having missed the loss, and the host's request may take another. |
| **A host resumes no suspended stream with attributes once its routers have had no leased controller for 9 min 40 s** | A minority keeps its lease for 10 minutes, and an ingress has the claims for 20. `Welcome` already has both flags, so no message changes. |

**Cost.** After such an outage, a suspended stream whose attributes were passed on is reset although its client lost none. Open streams, and those that presented none, are not affected.

**A wrong guess.** The first test of the resumption passed without a fix, for two reasons. Nothing had asked for the claims, so their 20 minutes had not begun. And the ingress still held the sleeping client's circuit at the loss.

**A failed attempt.** The host first refused every new circuit of such a stream. That reset open streams when their ingress crashed, and even on an intact path, because a client leaves a cut-off ingress when its token expires.
Now only a stream that has outlasted the default timeout is refused. So an open one can carry an old loss to a new ingress, which the exception for open circuits already allowed at its old one.

**Tests.** `TestStreamDoesNotResumeWithAttributeLostWhileHostsRoutersAreCutOff`, `TestLostAttributeEndsStreamAfterLongOutageOfBothEnds`, `TestHostVerifiesAttributesAfterFailoverThatSpansReturnOfControllers` and `TestPresentingStreamMovesFromCutOffIngress`.
