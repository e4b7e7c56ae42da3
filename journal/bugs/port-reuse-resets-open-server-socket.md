# A host reused the port of a connection that its server had open

**Found by** a tester (a model) of streams, from the code and from the kernel's count of challenge acknowledgments. No lost upload was shown: Linux keeps the unread data, and other systems may not.

**Cause.** After an SDK client's `Close` the host closes its socket before the server's FIN. It took that port for one in TIME_WAIT, and a bound connect replaced it after 1 s, which resets the server's socket.

**Fix.** Such a port is reused only if the kernel reports TIME_WAIT for its addresses. Otherwise it counts against its caller for 60 s, as one without timestamps does.

**Rejected.** Never reusing such a port: most connections of an SDK client end that way, so it would keep the limit of 230 a second.

**Test.** `TestPortIsNotReusedBeforeServerHasClosed`.

**Cost.** One netlink query for each reuse of such a port. A kernel without `tcp_diag` reuses none of them.
