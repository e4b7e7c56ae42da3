# The log makes every check that depends on the state

**Problem.** To give each command the outcome that v0.4.0 gave it, v0.4.1 checked new rules only at the proposer, against a state that another write could change before the commit.
Two enrollment tokens with one secret both applied, and the second replaced the first. The same race let an old export undo a replacement of provider keys, gave a person an
attribute that stops their logins, and let a person enroll at a second provider during their block. `TestSecondOfTwoConcurrentWritesIsChecked` has these cases, and each failed before the change.

**Choice.** From revision 3, `Apply` runs the same functions between the deletes and the puts, and the proposer runs none. Beside v0.4.1 members the proposer still runs them, so the race lasts until the activation.
A command that was prepared before the activation and applies after it is prepared twice, which changes no outcome.

**Rejected.** Giving each prepared write an `expected_index` would close the race at revision 2 too, but any unrelated write would then fail it.

**Found on the way.** A token and a key with one secret in the same transaction passed both checks, because they ran before any put. Each put now checks again.

**Cost.** Every controller runs the checks, on the goroutine that applies the log. The proposer saves a ReadIndex and a second run of the deletes.

At first the checks scanned every staff identity, as they had at the proposer. With 50,000 staff at two providers, a follower's CPU time for one write rose over v0.4.1's
from 1.2 to 6.6 ms for a token, from 2.7 to 6.9 ms for a device's deletion, and from 6 to 25 ms for a staff enrollment (five real controllers, one run).
Now a scan runs only if the write has a block, a new staff identity or a blocked one's deletion, and names are compared up to their first difference.

| `BenchmarkApplyAmongStaff` | Before | After |
|---|---|---|
| Enrollment token | 2.7 ms | 9 µs |
| Deletion of a device | 3.5 ms | 17 µs |
| Staff enrollment | 22 ms | 5.4 ms |

An enrollment still makes several scans. An index by subject and by folded name would remove them.
