# A device waited 3 s to hear that its ingress reached no host

**Found by** one of 3,000 new seeds of `TestLastingFaultsLeaveUsablePathsInUse`.

**How it showed.** A dial took over 5 s, although another router had reached its host after 2 s.

**Cause.** Before it moves, a device has its ingress probe the listener once more. If a periodic probe had just left, the ingress sent none, and answered at its next periodic check, up to 3 s later.

**Fix.** While a request waits, the check runs as soon as that probe is overdue.

**Test.** Seed 5130980 in `TestSeedsThatMissedAUsablePath`.
