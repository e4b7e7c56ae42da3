# Access rules that a v0.4.0 member cannot apply

**Found by** models reviewing the fixes for deletions, exports and roles. Five bugs had been left open for one reason, and each had an expected-failure test.

| How it showed | Fix | Test |
|---|---|---|
| A blocked person enrolled after their provider was deleted and added again, or after it changed its issuer | The store retains the issuer and subject, and creates a blocked identity when that issuer returns | `TestBlockOutlivesItsProvider`, `TestBlockReturnsWithItsIssuer` |
| A deletion removed a block that committed between its check and its write | The log repeats the checks of deletions and promotions | `TestDeletionKeepsAConcurrentBlock` |
| A void token worked again once its creator was unblocked | A write that would revive a token or key erases its creator's key | `TestUnblockRestoresNoVoidToken`, `TestVoidSecretsStayVoid` |
| A key from a helpdesk gained a role once its token and every helpdesk were deleted | The store keeps the index at which a helpdesk last ceased to be one | `TestKeyFromADeletedHelpdeskGainsNoRole` |
| A staff identity that an export recreated got no attributes from its ID token | A put can set `self_enrolled` on a new staff identity | `TestRecreatedStaffIdentityGetsItsClaimedAttributes` |

**Cause.** Each rule changes the outcome of a log entry, and a mixed cluster must agree on every outcome.

**Fix.** One log entry activates revision 2, once every member has reported that it can apply it. The revision is part of the state and not of each command,
so a recovery or a restore that loses the activation also loses its rules, and activates them again. An old program stops at that entry, and refuses the version of every later snapshot.

**Rejected.** Conditional writes in place of a revision: `expected_index` covers every object, so a revocation would fail under load. Voiding tokens when their
creator is blocked: that would rewrite all of them on the path of an emergency block.

**Tests of the activation.** `TestUpgradedClusterActivatesTheLatestRevision`, `TestOnlyAnActivatedStateHasTheSecondStreamVersion`, `TestOutcomesDependOnlyOnTheLog`.

**Cost.** Version 2 of the store's stream. After the last controller is upgraded, none can return to v0.4.0, and v0.4.0 cannot restore a new backup. Until then the first three bugs and the last remain.
A key from before the activation whose token is gone has an unknown origin, so its first role needs `public_key` or a new enrollment.
