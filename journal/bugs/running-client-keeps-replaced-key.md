# A running client failed every dial after `enroll --overwrite`

**Found by:** the model that fixed CA rotation. A reviewing model reproduced it with real processes.

**Symptom:** A `proxy` kept its replaced key, and failed every dial until it was restarted. A `host` stayed unbound.

**Cause:** The SDK read its key once.

**Fix:** After `UNAUTHENTICATED`, the client reads its identity file. If that holds a later key of the same identity, the client reconnects with it, repeats the call, and binds its listeners again.
It never adopts another identity, whose rights the program was not started with.

**Tests:** `TestRunningClientLoadsOnlyTheNewKeyOfItsOwnIdentity`, `TestRunningHostBindsWithTheKeyOfANewEnrollment`. A real `proxy` served every dial across two enrollments.

**Cost:** One read of the identity file for each call or bind that is refused so.

## Before the first bind

A `host` whose key was replaced between its start and its first bind exited with `UNAUTHENTICATED`. `Listen` adopted the new key but did not repeat the bind, because the failure had closed its accept queue.
Each attempt now has its own queue. `TestFirstBindUsesTheKeyOfANewEnrollment` fails without the fix. If the file does not yet hold the new key, `Listen` still fails, as it does for any refused key.
