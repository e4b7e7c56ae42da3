# A controller kept the statements of deleted objects

**Found by** a model reading the code for tables that only grow.

**Symptom.** None that a client sees. Until its restart, a controller kept one signed statement for each deleted service, and one entry for each deleted identity that had lost an attribute.

**Cause.** Both caches are keyed by ID, no ID is used twice, and nothing removed an entry.

**Fix.** The maintenance loop drops the entries of deleted objects about once a minute. An existing identity keeps its entry, which records that its statement is no longer needed.

**Test.** `TestStatementsOfDeletedObjectsArePruned`.

**Not a bug: expired enrollment tokens.** They are deleted in order of creation, so a long-lived one keeps later ones stored. They are refused meanwhile, a target has at most one, and none lives
over 366 days (`TestExpiredTokenIsVoidUntilEarlierTokenExpires`). Another order would make controllers of two releases keep different objects.
