# Only links replace their TLS keys (open)

**Found by** the model that gave links [new keys](link-keys.md).

**How it shows.** A device's, host's or controller's connection keeps its key beyond the 362 GiB that RFC 8446, section 5.5, allows for AES-GCM. Payloads have their own encryption.

**Cause.** `crypto/tls` never sends the first KeyUpdate.

**Considered, and not built.** In the source of Go 1.26.8 only `handleKeyUpdate` sends one, as an answer, and the cipher suites of TLS 1.3 cannot be configured.
Closing the connection at a limit makes a host look as if it had exited, and needs a controller. A fix takes either a record layer of our own, or a second connection that takes over a session, as for links.

**Test.** `TestKnownIssueConnectionKeepsKeyBeyondUsageLimit`. It sets the connection's byte count instead of sending that much, and covers only the transport.
