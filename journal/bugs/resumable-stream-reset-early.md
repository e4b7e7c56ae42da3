# A client reset a stream before its `resume_timeout_ms`

**Found by** two testers (models), with real processes.

**How it showed.** A region lost its line together with one controller, and its clients reset their streams after 17 s although the host was online. A stream that was open when the timeout was raised kept the old one at its client.

**Cause.** The cut-off controller called the host offline, and the ingress passed that on. The client read the timeout only from the statement of its last dial.

**Fix.** For a service with the setting, an ingress that has no current controller closes no circuit for an offline listener, and answers a resumption with `UNAVAILABLE`, as with no controller. So devices of earlier releases keep their streams too.
Each offer has the timeout, and an ingress tells the devices with a circuit of an edit. That is not signed, because it only decides how long the device waits.

**Tests.** `TestMinorityEndsNoResumableStream` and `TestOpenStreamTakesRaisedResumeTimeout`.

**Cost.** Without quorum, such a stream to a host that has died silently waits for its whole timeout.

**Left.** A client that is away during the edit learns of it only when it resumes.
