# A stale controller erased the new members from an identity file

**Found by.** A model testing the operator's tools.

**Symptom.** One controller was cut off while the other four were replaced. `cluster status` then rewrote `admin.pem` with that controller's list, and `apply` got `NO_QUORUM` from a cluster that had quorum.

**Cause.** Every directory replaced the list of addresses, whatever its index.

**Fix.** The identity file stores the index of its list. An older directory, or one below the client's highest index, leaves the list alone. A running device removes no address on an answer that is older than what its router relayed.

**Tests.** `TestStaleDirectoryErasesNoController`, `TestStaleControllerErasesNoRelayedAddress`.

**Cost.** The optional header field `controllers_index`.
