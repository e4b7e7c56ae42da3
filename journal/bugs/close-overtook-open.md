# A close overtook its open, and the ingress kept the circuit

Found by a model that repeated the test suite on a busy machine.

`TestRequestsUnderChurn` left a circuit at an ingress in 12 of 192 runs, 16 to 20 at once. A stream that leaves a circuit sends its close in the
background class, while its open may still wait in the data class. The ingress ignored the early close, and then created a circuit that nothing closed.

The first attempt dropped the queued open. Two of 132 runs still failed, and in both a trace showed the close before the open: a partly sent frame is not dropped.

The close of an unanswered circuit now takes the class of its open. A device also closes such a circuit when the ingress reports it lost, since
that report may answer a segment that overtook the open. That second case was found by reading. Then 200 of 200 runs passed.
`TestCloseFollowsUnansweredOpenInItsClass` fails without the fix. The cost is one more message for each unanswered circuit that is lost.

One of the 192 runs failed otherwise, with `OUTCOME_UNKNOWN` because a host did not answer. Its cause was not found.
