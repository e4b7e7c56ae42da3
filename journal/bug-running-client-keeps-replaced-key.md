# A running client failed every dial after `enroll --overwrite`

**Found by:** the model that fixed CA rotation. A reviewing model reproduced it with real processes.

**Symptom:** A `proxy` kept its replaced key, and failed every dial until it was restarted.

**Cause:** The SDK read its key once.

**Fix:** After `UNAUTHENTICATED`, the client reads its identity file. If that holds a later key of the same identity, the client reconnects with it and repeats the call.
It never adopts another identity, whose rights the program was not started with.

**Test:** `TestRunningClientLoadsOnlyTheNewKeyOfItsOwnIdentity`. A real `proxy` served every dial across two enrollments.

**Cost:** One read of the identity file for each call that is refused so.
