# Pending handshakes could hold 1 GiB

**Found by** a model reviewing assumptions about `crypto/tls`. It had been left as a limit.

**How it showed.** In a test, a server read 253,889 bytes of handshake from a client that it had not authenticated. 4,096 such handshakes buffer 1 GiB, which is all the memory of the smallest controller. The total is computed, not measured.

**Cause.** Only the count and the duration of handshakes were bounded, and `crypto/tls` accepts a certificate message of 256 KiB.

**Fix.** The socket beneath TLS fails a handshake that needs more than 32 KiB of input, in both roles. That bounds the input of all pending handshakes at 128 MiB.

**Test.** `TestHandshakeInputIsBounded`.

**Cost.** A client with a larger certificate chain is refused. A chain of the cluster has at most four certificates.
