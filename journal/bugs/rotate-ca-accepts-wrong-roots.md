# `rotate-ca` and `cluster add` accepted roots that lock people out

**Found by:** a model testing access control, and a model testing the operator's tools.

**Symptom:** Two `rotate-ca` commands in a row locked out the only admin. With an old file as `--new-root-key`, the command printed "Wrote" and made
the retired key the root. `cluster add` with the old key made a controller whose certificates `retire-ca` voided.

**Cause:** A chain holds one cross certificate, so the first root does not verify the third. Any root of the cluster passed as a successor, and any
trusted root as the current one.

**Fix:** `rotate-ca` is refused while several roots are trusted, unless it repeats the last rotation. An existing file must be cross-signed by the
current root. `cluster add` needs the newest root. If an addition races with a rotation, `retire-ca` names the controller, and a repeated `rotate-ca`
certifies it.

**Alternatives:** Longer chains would allow overlapping rotations, but v0.4.0 refuses more than four certificates.

**Test:** `TestRotationRefusesRootsThatLockOut` and `TestCredentialSequences`.

**Cost:** Three commands that were accepted are refused.
