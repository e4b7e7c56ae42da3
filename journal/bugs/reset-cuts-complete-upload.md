# A later reset cut an upload that had completely arrived

**Found by** a model testing the SDK and the connectors. Of 24 half-closed uploads to a paused server, 5 to 7 lost about 1 MB when their client shut down.

**Cause.** `Done` closed at the `Read` of the last byte, before the relay had seen EOF, so the relay aborted the socket with its queue.

**Fix.** The error of a reset says whether the input is complete, and the relay then delivers it whole. The fix for slow servers that send status had already made that change.

**Test.** `TestResetBeforeEOFIsReadKeepsCompleteUpload`.

**Cost.** None beyond that fix.
