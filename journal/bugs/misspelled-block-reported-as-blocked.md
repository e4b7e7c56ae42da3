# `block` reported a misspelled name as a blocked identity

**Found by** a model reviewing the fix of [blocks at a stale controller](block-at-stale-controller.md), before its release.

**How it showed.** The only survivor was one write behind the operator. `block scaner` printed "Blocked scaner at c5" and promised a commit, so nothing showed that `scanner` kept its access.

**Cause.** Such a controller must accept a name that it does not know, and it listed that name among the blocked identities.

**Fix.** It lists only identities that it or a majority knows. With none, the command says so, and asks to check the spelling.
It still exits 0, because the name is blocked, and no controller can tell a misspelling from a newer identity.

**Test.** `TestOnlyCurrentStateRefusesAnUnknownName`. **Cost.** None.
