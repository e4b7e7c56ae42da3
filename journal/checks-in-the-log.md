# The log makes every check that depends on the state

**Problem.** To give each command the outcome that v0.4.0 gave it, v0.4.1 checked new rules only at the proposer, against a state that another write could change before the commit.
Two enrollment tokens with one secret both applied, and the second replaced the first. The same race let an old export undo a replacement of provider keys, gave a person an
attribute that stops their logins, and let a person enroll at a second provider during their block. `TestSecondOfTwoConcurrentWritesIsChecked` has these cases, and each failed before the change.

**Choice.** From revision 3, `Apply` runs the same functions between the deletes and the puts, and the proposer runs none. Beside v0.4.1 members the proposer still runs them, so the race lasts until the activation.
A command that was prepared before the activation and applies after it is prepared twice, which changes no outcome.

**Rejected.** Giving each prepared write an `expected_index` would close the race at revision 2 too, but any unrelated write would then fail it.

**Found on the way.** A token and a key with one secret in the same transaction passed both checks, because they ran before any put. Each put now checks again.

**Cost.** Every controller runs the checks, on the goroutine that applies the log. Some scan the staff identities. The proposer saves a ReadIndex and a second run of the deletes.
