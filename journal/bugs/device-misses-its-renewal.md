# A running device did not renew, or kept a connection under its old certificate

**Found by:** a model testing long uptime.

**Symptom:** An idle `proxy` that had once lost its session was online on day 200, and was refused on day 366. A host that renewed during its
handshake with a second router had its binds there refused from the old expiry on.

**Cause:** A renewal waited for a session, which an idle device never asked for. The device also recorded a connection's certificate after the
handshake, when it already held the next one.

**Fix:** A due renewal makes a login due. The certificate's expiry is recorded before the handshake. `Welcome.required_root_id` also tells a device
with no session of a rotation.

**Test:** `TestIdleDeviceWithoutSessionRenews`, `TestConnectionThatOverlapsRenewalIsReplaced` and
`TestIdleDeviceFollowsRotationAndAnnouncesOnlySavedRoot`.

**Cost:** One login for each renewal of an idle device, and one wire field.
