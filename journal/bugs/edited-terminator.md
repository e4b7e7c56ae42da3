# Streams of an edited terminator could not resume

**Found by** a model testing the SDK, `proxy` and `host`. After a change of `proxy_protocol`, the crash of the client's ingress reset them.

**Cause.** The router took the old listener offline, so no ticket listed it.

**Fix.** It drains, as a closed SDK listener does.

**Test.** `TestRemovedTerminatorKeepsItsStreams`.

**Cost.** None.
