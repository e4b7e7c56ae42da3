# A controller that had missed two rotations denied valid clients

**Found by:** the seeded sequences of `TestCredentialSequences`, in 4 of 60 seeds.

**Symptom:** Just after the controller had rejoined, a device got a final `UNAUTHENTICATED` from it.

**Cause:** It verified clients against its credentials, which follow the state about once a second.

**Fix:** It verifies against the current state. Until it is ready, it closes the connection of a client that it cannot verify, which then asks another
controller.

**Test:** `TestControllerThatMissedTwoRotationsDeniesNobody`.

**Cost:** A client with a wrong certificate learns the reason only from a ready controller.
