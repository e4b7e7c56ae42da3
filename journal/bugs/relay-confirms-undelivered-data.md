Superseded in part by [stream outcomes](../stream-outcomes.md).

# A relay confirmed data that it could still lose

**Found by** the model that fixed [the stop of a router](stopped-router-discards-upload.md). `Shutdown` returned nil for an upload to a stalled server, and `host` or the router cut it at the drain timeout.
Stopping `proxy` or `tunnel` did the same to an unread download, and so would a crash of any of them.

**Cause.** A relay acknowledged the end of a stream when that arrived, with up to 4 MiB still in its own memory. No drain timeout can repair that.

**Fix.** A relay's endpoint withholds the acknowledgment of the end until `Acknowledge`. The relay calls that once the socket's peer has acknowledged every byte. A close without it
tells the sender that the data was discarded, which also covers a server that half-closes and then fails. A write to a peer that has closed fails although the stream has not ended.

**Rejected.** A switch for each connection: a short reply and its end can arrive before `Dial` returns. Waiting for the acknowledgment of the FIN on a socket: Linux delays it by 40 ms,
which would make each short stream send a probe. `tunnel` does wait for it, because its stack reports no send queue.

**Test.** `TestRelayConfirmsOnlyDeliveredData` (`host` and `proxy` as processes), `TestShutdownDeliversCompleteUpload` (a router), `TestManualAckWithholdsConfirmation`,
`TestAcknowledgeCoversOnlyEarlierData`, `TestUploadIsAcknowledgedOnlyOnceServerHasIt`, `TestStopDoesNotAcknowledgeUploadThatItCuts`.

**Cost.** `Shutdown` waits for a slow server, and the stream keeps its circuit and sends pings until then. A stop that leaves the remainder to the kernel reports a reset for data that may still arrive.
The wire format is unchanged. Outside Linux a relay cannot see the send queue, and confirms what its kernel has taken. A TCP program that writes and closes asks for no confirmation, and gets none.
`TestKnownIssueUploadInSendQueueIsAcknowledgedOutsideLinux` shows the limit outside Linux, in `make test-wine`.

**Failed attempts outside Linux.** Under Wine 8, `SIO_TCP_INFO` fails with `WSAEOPNOTSUPP`, and `GetPerTcpConnectionEStats` does not exist. With `SO_SNDBUF` 0, writes of 10,000 bytes completed, of which the peer had 8,000 at a reset.
`SIO_TCP_INFO` on Windows and `SO_NWRITE` on macOS may do, but neither system was at hand, and an untested query that misreads the queue would withhold the confirmation of every stream.
