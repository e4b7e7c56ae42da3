# A stalled download kept a dead server online

**Found by** a model testing the clients and connectors. A client stopped reading a download, and the server was killed. 60 s later the service had not been withdrawn.

**Cause.** An open connection skips the health check until the relay reads its EOF, and the relay was blocked in its write to the overlay.

**Fix.** A connection stops counting once one write to its client spans two checks of the pipe, or once the server's FIN has arrived behind unread data. The download itself goes on.

**Rejected.** The socket's state: the dead server's kernel keeps the connection established for as long as it has data to send.
Counting the connection again when the write returns: a slow reader would restore the dead server each time.

**Test.** `TestStalledDownloadDoesNotSkipHealthCheck`.

**Cost.** A live server that refuses connections during a download looks the same as a dead one. If that download stalls for 2 to 4 s, the service is offline until the server accepts connections again.
