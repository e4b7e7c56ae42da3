# A stream was reset although its other router had long returned

**Found by** a model checking a record of clients' requests against the promises.

**How it showed.** A client's second router had restarted 40 s before policy removed its first. The stream was reset with `PERMISSION_DENIED`, and the next dial worked.

**Cause.** A router counted as an alternative only if its last attempt had not failed. A client that has what it needs repeats that attempt once an hour.

**Fix.** A new refusal starts another attempt at each failed router, and is not final for 1.5 s while one of them is in progress.

**Failed attempt.** Forgetting the failures made the reset wait for the connect timeout of a silent router, 8.5 s.

**Tests.** `TestStreamMovesToRouterThatHasFailedBefore` failed before. `TestRefusalIsFinalWhileOtherRouterStillFails` guards the other side.

**Cost.** If the other router is still down, the reset takes 0.3 s in the simulation, or 2.3 s if that router is silent. Both took 0.07 s.
