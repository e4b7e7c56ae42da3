# A host's short outage reset the stream of a client that slept

**Found by:** a tester (a model), by reading. A model then showed it in the simulation.

**Symptom:** A service had `resume_timeout_ms` of an hour. A client that was resuming a stream found the host offline, and then slept or lost its network. The host returned within seconds. The client reset the stream all the same.

**Cause:** The 15 s for an offline host ran from the first such answer, and only a later answer could stop them. A device that is away gets none.

**Fix:** The timeout applies only once the check just before it has found the host offline again. The absence starts anew if the connection that first reported it has ended. Otherwise the stream waits as long as for any circuit.

**Tests:** `TestAbsenceOfHostDoesNotCountWhileClientIsAway`. `TestTransientFaultsResetNoStreamAndDenyNoDial` checks the general promise under random faults, and has found [more such resets](transient-faults-reset-streams.md).
With resets of a host's connections among its faults, 3 of 200 seeds showed [the open bug](reset-counts-as-exit.md).
