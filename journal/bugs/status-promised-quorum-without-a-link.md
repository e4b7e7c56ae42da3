# Status and `what-if` promised quorum although the surviving voters had no link

**Found by:** a tester (a model), on real processes.

**Symptom:** With `per_region`, the link between the central and the western voter was cut. Status gave a failure tolerance of 1 and no warning, and `what-if` said that quorum survives the east. It did not. `what-if` also promised quorum to a sole voter whose standbys were down.

**Cause:** Both counted the voters that the answering controller reaches, and not those that reach each other. Only `cluster remove` used the peers' reports of silence.

**Fix:** All three use one function, package `majority`, and status warns of each such link. The failure tolerance, and so its alert, is a lower bound while a link is cut. `what-if` requires the second disk too.

**Tests:** `TestStatusCountsOnlyVotersThatReachEachOther`, `TestCountSpare`, `TestSoleVoterKeepsQuorumOnlyWithASecondDisk`.
