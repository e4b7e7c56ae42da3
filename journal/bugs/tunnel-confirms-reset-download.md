# `tunnel` confirmed a download that a half-closed client never received

**Found by** a model reviewing [the relays' confirmation](relay-confirms-undelivered-data.md). A client sent its FIN, read 1.0 of 1.2 MB and exited. The SDK host's `Shutdown` returned nil.

**Cause.** `tunnel` took the closed state of a connection for the acknowledgment of its FIN. Its stack also enters that state at a reset in CLOSE-WAIT, where it stays while the FIN is queued behind data.

**Fix.** In that state `tunnel` asks the stack for the connection's error.

**Test.** `TestResetOfHalfClosedClientAcknowledgesNoFin`.

**Cost.** None.
