# `tunnel` cut an upload whose FIN it had acknowledged

**Found by.** A model testing the tunnel.

**Symptom.** A program sent 1 MB, saw its FIN acknowledged, and closed. The server paused and sent two status bytes, and got 23,368 bytes and a reset. When the sender left the network instead, 13 of 25 uploads were cut.

**Cause.** The relay learns from `EPIPE` that a failed connection's input is complete. The userspace stack has no such error, and after a timeout it reports that in place of the EOF which had arrived. Unacknowledged output also aborted the connection with its unread data.

**Fix.** The connection records the client's FIN. From then on a failed write gives `EPIPE`, reads end in EOF, and a client that vanishes only ends the writes.

**Failed attempt.** The stack's goroutines never count as blocked under `testing/synctest`, so the test uses real time.

**Test.** `TestUploadWithFinOutlivesItsSender`.

**Cost.** None known. The stack hides a FIN that crosses its own once the connection has failed, so a reset within 2 s of that still reads as one.
