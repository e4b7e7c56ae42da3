# A restore across a CA rotation or a removal locked nodes out

**Found by:** a model testing the operator's tools.

**Symptom:** With stored credentials, only the restored controller ran. With a backup from before a rotation, no token enrolled. After the restore had
undone a removal, devices refused that controller's tokens.

**Cause:** Peers checked a chain against the roots, which a controller learns only from those peers. The restored roots did not include the one in the
controllers' files. And an identity file's list of revoked issuers only grew.

**Fix:** A controller accepts any leaf that a member's committed intermediate key has signed, and keeps those keys in its file. State with only older
roots, from a backup or an old disk, no longer replaces a controller's chain: with quorum, the controller commits its root again. A directory of a
greater cluster epoch replaces the list of revoked issuers. Only a controller that the device still trusts can send it.

**Test:** `TestDeviceTrustsControllerWhoseRemovalIsUndone`.
`TestCredentialSequences` runs rotations, retirements, additions, removals, enrollments, backups and restores in seeded orders, with one
controller stopped throughout.

**Cost:** Two fields in the header of a credentials file. After such a restore the operator repeats `rotate-ca` and `retire-ca`. A device that has
seen all the backup's controllers removed must enroll again, because it cannot tell them from stolen ones.
