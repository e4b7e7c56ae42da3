The watch and the file `late-writes` are superseded: [every controller audits each write](../audit-at-apply.md).

# A write event named the request, not the change

**Found by:** A model testing the access log and the operator's diagnostics.

**How it showed:** The event of `apply --prune` named the first 10 objects of the file, all unchanged, and neither the changed nor the deleted one. The event of `enrollment create --for` did not name the identity.

**Cause:** The event was built from the transaction alone.

**Fix:** The controller that proposes a write watches its own store apply the command, and names the objects that changed, including those of a cascade. A token is named with its target. The names stay out of the replicated result, which must be equal across releases and is kept for an hour.

**Test:** `TestWriteEventNamesChangedObjects`, `TestTokenEventNamesItsIdentity`.

**Cost:** No format change. A retry whose first attempt had already applied can name only the request. Its target starts with `requested:` if that includes unchanged objects.

## A write that applies after `OUTCOME_UNKNOWN`

The watch ended with the request, so no event named what such an `apply --prune` deleted. It now lasts for 24 hours, and the write gets a second event.
It finds the command by a hash of the request ID, so another request with equal content is not taken for it. `TestWriteOfUnknownOutcomeGetsAnEventWhenItApplies` shows it.
At first the watch was in memory only, so a restart lost it. The controller now saves it in the new file `late-writes`, and watches again before it replays its log: `TestWriteThatAppliesAfterRestartGetsAnEvent`.
No request waits for that file. A controller that cannot write it before it crashes, or that gets the write within a snapshot, records no second event:
`TestKnownIssueLateWriteAfterCrashWithFailedDiskGetsNoListOfChanges`, `TestKnownIssueLateWriteInSnapshotGetsNoListOfChanges`.
