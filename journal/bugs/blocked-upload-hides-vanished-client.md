Superseded in part by [stream outcomes](../stream-outcomes.md).

# A blocked upload hid that its client had vanished

**Found by** a model testing the clients and connectors. A device uploaded faster than its server read, and lost its link. After 90 s the server had no reset, through `proxy` or `tunnel`.
A client's RST was missed likewise, and so was a server that vanished during a blocked download.

**Cause.** The relay was blocked in its write to the overlay, so nothing read the failed socket. Its periodic check took that socket for an idle one.

**Fix.** During a write, the check aborts both connections if the source has failed before its FIN. A source whose FIN had arrived is still delivered whole.
A failed Linux socket does tell the two apart, contrary to [an earlier entry](vanished-sender-cuts-upload.md): `TCP_INQ` counts an unread FIN as one byte, and `SIOCINQ` does not.

**Rejected.** The FIN that earlier checks have recorded: a FIN and a reset can arrive between two checks. `SO_ERROR`: once the relay has sent its own FIN, a reset gives `ECONNRESET` with and without the peer's.

**Test.** `TestBlockedPipeIsAbortedOnlyIfResetPrecedesFin`, `TestResetBehindUnreadDataAbortsBlockedPipe` (`tunnel`).

**Cost.** The receiver of a stream that is cut anyway gets less of it before the reset. Outside Linux, and before Linux 4.18, a socket's failure still shows only after its unread data: `TestKnownIssueBacklogHidesVanishedSenderOutsideLinux`. On Linux that test hides the socket's state from the relay.
