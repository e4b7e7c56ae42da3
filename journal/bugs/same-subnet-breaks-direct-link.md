# Another site with the same subnet broke a direct link

**Found by** a model testing failover.

**How it showed.** At a cut-off site, one idle circuit to another site stalled local streams for most of the time.

**Cause.** The far router's address led to the local sibling. That moved its working link to the new connection, which the dialer then closed for its wrong ID.

**Fix.** The dialer checks the ID within the TLS handshake, before it sends its certificate.

**Test.** `TestDialerCompletesNoHandshakeWithAnotherRouter`.

**Cost.** None.
