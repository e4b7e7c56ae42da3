# With no controller, a stream to a dead host lasted 105 s

**Found by** a model testing the clients and connectors.

**How it showed.** The controller was down, and the host was paused or its only router crashed. A client that wrote at once got its reset after 105 to 108 s, not 60.

**Cause.** The ingress closes a circuit that is unconfirmed for 50 s. That ended the client's 60 s for unanswered pings, and started its 60 s without a circuit.

**Fix.** When the ingress closes a circuit, the time for which pings had gone unanswered counts toward those 60 s. The loss of the ingress itself still gives the full 60 s, since that silence says nothing about the host.

**Test.** `TestClientWithoutControllerResetsStreamToSilentHostAfterOneMinute` failed before. It also requires that the reset is not early.

**Cost.** None. A stream with nothing to send has no pings, and still waits 60 s from the close.
