# `cluster add` beside `rotate-ca` left a controller under the old root

**Found by:** the model that fixed CA rotation. A reviewing model reproduced it with real processes.

**Symptom:** Both commands succeeded, and `retire-ca` then named the new controller.

**Cause:** Each command read the roots and the members, and wrote later. Either write could land between the other's read and write.

**Fix:** Each command reads again after its write. A rotation certifies the controllers that were added before it. An addition that followed a rotation removes its controller, and returns `CONFLICT`.

**Rejected:** `expected_index` would conflict with every enrollment. A narrower condition in the log would need every member upgraded.

**A killed command** between its write and that read left the earlier state. From revision 4 the log refuses whichever of the two writes comes second, and `rotate-ca` then repeats its write with the new member.
`TestRotationThatIsKilledAfterAConcurrentAdditionOmitsNoController` shows it. The second read remains for clusters that are not upgraded.

**Tests:** `TestAdditionThatFollowsAConcurrentRotationIsUndone`, `TestRotationCoversAControllerThatIsAddedBeforeItsWrite`.

**Cost:** One more read for each command.

**Failed attempt:** The first form of the log's rule also refused a controller's own repair of a rotation that a restore had lost. `TestCredentialSequences` found that. The repair has an `expected_index`, and so misses no addition.
