# When a voter without a standby is demoted

**Problem.** The leader demoted any voter that was not current for 5 s. That [hit running voters](bugs/running-voter-was-demoted.md), and for a dead one it left two voters, so that
one more lost disk needed a forced recovery, which can lose writes. A voter that a standby can replace is still demoted first. This entry is about one that has no standby, and that no member hears.

**Measurement.** `TestCompareDemotionRules` in commit 0df18e63, with `HOLDFAST_SEEDS=500`. A run has 3+1+1, 2+2+1, 4+2+1 or four regions, up to 180 ms more round trip between regions, and four faults up to 2 minutes apart:
a restart (40%), an outage of a region (20%) or a cut line (20%) of 20 s to 5 minutes, a region lost for good (10%), or an emptied disk (10%). Every rule meets the same faults.
The operator runs `trust-disk` after 30 s without a write, if that can help. A run needs a forced recovery if writes still fail once every temporary fault has ended.

| Rule | Runs with a forced recovery | of which with three regions | Other runs with `trust-disk` |
|---|---|---|---|
| Never demote | 27 | 21 | 138 |
| Demote late, after 60 s | 38 | 34 | 80 |
| **Never below three voters, and otherwise after 5 s** | 23 | 21 | 107 |

**Decision.** Forced recoveries count first, because they can lose writes, so "never" beats "late". Its only loss was with four regions, where two lost regions are half of the voters.
Going from four voters to three gives up no majority, since any three of four include two of the remaining three. So the third rule is "never" for three regions, and demotes only beyond them.

**Cost.** After the loss of one of three regions, a survivor that restarts needs `trust-disk`, where it needed nothing. The absent voter may have committed with it, and only a committed demotion rules that out.
Logins at both survivors stop 10 minutes later unless an operator acts.

**A wrong first result.** With 100 seeds, "late" seemed to need fewer recoveries, 5 against 7. The faults were drawn during the run, so the rules met different ones.
