# The relay dropped an upload that it had acknowledged

**Found by** a model testing the SDK, `proxy` and `host`. `Write`, `Close` and `Shutdown` succeeded, and a slow server that sent a status byte lost up to 2.4 of 3 MB.

**Cause.** The status byte's write to the closed stream failed. The relay took that for a reset and gave each remaining write 2 s. It also stopped reading the server, so its final close sent RST and dropped the kernel's queue. A reset that followed the whole stream could likewise abort the last write.

**Fix.** A failure that leaves the input intact matches `EPIPE`, on the overlay as on a Linux socket. The relay then delivers without a deadline, discards what the receiver sends, and closes the socket only when the receiver's kernel has acknowledged the FIN. A receiver that sends 16 MiB and reads nothing is reset: without that bound a server that only writes would never fail. A pipe whose directions have both ended also keeps its socket until the queue is sent, because the kernel gives up on a closed one.

**Test.** `TestCompleteUploadReachesSlowServerThatSendsStatus`, `TestPipeKeepsSocketOpenUntilItsQueueIsSent`, `TestServerThatOnlyWritesToClosedClientIsReset`.

**Cost.** A stalled server keeps its connection and up to 4 MiB. Outside Linux the relay cannot see the queue, and closes 25 s after its last write.
