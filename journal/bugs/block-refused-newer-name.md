# A survivor refused to block an identity that it had missed

**Found by** a model reviewing the fix of [blocks at a stale controller](block-at-stale-controller.md).

**How it showed.** One admin created `scanner` while a controller was cut off, and the other controllers died. A second admin's `block scanner` got `NOT_FOUND`.

**Cause.** A controller accepted an unknown name only if the caller's index proved it to be behind.

**Fix.** If no majority has confirmed the absence, the client repeats the request with the greatest index. The name is then blocked, and the command
reports `OUTCOME_UNKNOWN`, because the name may be misspelled.

**Rejected.** Exit 0 would let every misspelling during an outage pass in a script.

**Test.** `TestBlockBindsANameThatNeitherCallerNorControllerKnows`.

**Cost.** Without quorum, a misspelled name exits 4 in place of 1, and is listed as pending until quorum returns.
