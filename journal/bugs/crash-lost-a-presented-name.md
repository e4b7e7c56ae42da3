# A crash just after a login lost the person's new name

**Found by** the model that made controllers [save those names](../staff-names-and-token-order.md).

**How it showed.** From reading: without quorum, the controller answered the login and crashed before its background save. `block NAME` then covered only the name's former holder, and exited 0.

**Fix.** A request with a name that is not saved yet waits for that save. The wait ends 500 ms after the oldest unsaved change, or when the write fails, so a login still needs no disk.

**Test.** `TestRequestWithNewNameWaitsForItsSave`.

**Cost.** One write's delay in a person's first login under a new name.

**Left.** If that controller stays down, or restarts after its disk has refused the name, no running node has seen it. A login and a block must each succeed at one controller with no peer and no working disk.
The controller that takes the block then has the same state as if there had been no login, and must give the same answer. `TestKnownIssueBlockMissesNameThatOnlyAStoppedControllerHasSeen` shows it.
