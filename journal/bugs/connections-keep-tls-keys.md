# Only links replaced their TLS keys

**Found by** the model that gave links [new keys](../link-keys.md).

**How it showed.** A device's, host's or controller's connection kept its key beyond the 362 GiB that RFC 8446, section 5.5, allows for AES-GCM. Payloads have their own encryption.

**Cause.** `crypto/tls` never sends the first KeyUpdate. In Go 1.26.8 only `handleKeyUpdate` sends one, as an answer, and the cipher suites of TLS 1.3 cannot be configured.

**Fix.** A server ends each connection that has carried 256 GiB, and the client connects again. This was rejected at first, because the close made a host look as if it had exited, and a new connection needed a controller.
Neither holds any more if the router is the side that closes.

**Test.** `TestServerEndsConnectionBeforeKeyUsageLimit`, `TestKeyUsageCountsConnectionWithoutFrames`. They set the byte count instead of sending that much.

**Cost.** Once in 256 GiB, streams move to another router or wait for the new connection, and datagrams in flight are lost. A v0.4.0 router or controller enforces no limit.
