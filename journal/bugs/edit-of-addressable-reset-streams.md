# An edit of `addressable` reset open connections

**Found by:** a tester (a model), on real processes.

**Symptom:** Clearing `addressable` ended a connection to a named host within 0.1 s, with no fault and no change of policy. Setting it did the same once a client of that ingress had dialed the host by name.

**Cause:** The edit moves a listener between the service's ticket and its host's. The ingress took every move to another ticket for a recreation of the service, and closed the listener's circuits. Their streams could not resume, because they ask for the earlier ticket.

**Fix:** A move within one service ID takes the circuits along.

**Test:** `TestEditOfAddressableKeepsOpenStream`, in both directions. It also loses a route, and revokes the access.
