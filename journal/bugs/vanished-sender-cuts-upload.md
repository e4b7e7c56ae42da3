Superseded in part by [stream outcomes](../stream-outcomes.md).

# A relay cut a complete upload when its sender left the network

**Found by** a model testing the tunnel. A device uploaded about 1 MB through `proxy`, saw its FIN acknowledged, and lost its link. The server paused for 45 s and sent one status byte. 24 of 32 uploads were cut.

**Cause.** The relay knew only of an EOF that it had read, and this one was still behind unread data in its socket. When the status byte timed out, the relay closed the socket with that data.
A write after a keepalive's timeout did the same, because its error is not `EPIPE`. `host` treated a server's complete reply likewise.

**Fix.** Each check of a pipe records whether the socket has received its FIN, and the checks go on while the pipe is blocked. After that FIN a timeout ends only the output, and the input is delivered whole.
The connections of `tunnel`'s own stack report the same through `EPIPE` and EOF.

**Rejected.** Asking the socket after its failure: its state is then the same with and without a FIN.

**Test.** `TestCompleteUploadOutlivesVanishedSender`.

**Cost.** One check every 2 s for a blocked pipe. Outside Linux the relay cannot see an unread FIN.
`TestKnownIssueWriteTimeoutCutsCompleteUploadOutsideLinux` shows that, in `make test-wine`.

**Failed attempts outside Linux.** Under Wine 8, `SIO_TCP_INFO` is not supported, and `WSAPoll` gives the same events for unread data with and without a FIN.
A relay that read on after any failed write was run on Linux with its socket queries off. After a keepalive's timeout it delivered all data, but had to end with a reset, because a cut upload looks the same.
