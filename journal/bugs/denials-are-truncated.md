# Routers heard of only part of what was removed

[The policy feed](../policy-feed.md) supersedes the lists of permissions and the sets below, and closes what remained.

**Found by** a model testing access and revocation, and one reading the documented limits.

**How it showed.** One transaction deleted 1,500 identities, and then only a stale controller survived. The last deleted device connected. So did a device that was offline when its policy was removed.

**Cause.** The denials shared the list of hints, which is cut at 1,024 IDs and drops services and routers after a broad edit. A removed policy was only ever a hint.

**Fix.** Each transaction records its removed subjects, and the permissions that identities lost, apart from the hints. Statuses carry them in pages, also to a router that has restarted.
Routers count the two kinds separately, and save them at once unless they have just done so.

**What remains.** The list ends at 100,000 subjects, and pages that are unsent when a router's connections all fail are lost:
`TestKnownIssueRemovalOfOverHundredThousandIdentitiesIsTruncated` and `TestKnownIssueUnsentDenialsAreLostWithControllers`.
Refusing every answer from before a hint would close that gap, but would stop all logins at a survivor that is one index behind.

**Test.** `TestStaleControllerAdmitsNoDeviceThatWasOffline`, `TestRemovalsNameWhatWasLost`, `TestAnnouncedDenialIsSavedAtOnce`.

**Cost.** A transaction that narrows a policy takes up to about a million more steps. Each router gets one denial for each removal. One new protobuf field.

**Failed attempt.** An ingress that closed circuits for a removed permission obeyed the delayed status of a former owner, which `TestSurvivorTakesOverAndIgnoresPartitionedOwner` caught.

## Broad edits

**How it showed.** One deleted policy covered 200 identities and 100 services. Routers heard of 16,384 pairs, and a device among the rest connected through a stale survivor.

**Fix.** A transaction that removes 1,024 permissions or more records sets: ranges of identities and of targets, with its index. The search uses one object of each class with equal attributes and naming rules.

**Failed attempt.** With classes of identities alone, 4,000 sites and 1,000 services still passed the bound of the search. Denying whole services or identities would refuse valid devices at a survivor.

**Test.** `TestSetsHoldExactlyTheRemovedPermissions`, `TestPermissionSetOverridesOnlyOlderAllowsOfItsMembers`, `TestStaleControllerAdmitsNoDeviceThatWasOffline`.

**Cost.** Such a transaction visits every identity once more. A router searches the sets that are newer than an allow.

## Millions of pairs of classes

The search judged one pair of classes at a time, and stopped after a million. It now subtracts the targets of an identity's remaining rules as bitsets, 64 in a step.
`TestRemovalOfMillionsOfClassPairsIsOneSet` and `TestRemovalThatSeparatesThousandsOfSitesIsComplete` show it.

**Failed attempt.** With a bound of 67 million expanded pairs, the test with 10,000 sites took 3.1 s in place of 0.9 s, and the log waits for that time.

**What remains.** The expansion stops after 16 million pairs of different sets, and the search after 8 million steps: `TestKnownIssueRemovalThatSeparatesFiveThousandSitesIsTruncated`.
