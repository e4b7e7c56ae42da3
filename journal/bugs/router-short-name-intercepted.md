# The tunnel intercepted its own router

Superseded by [declared exemptions](../tunnel-exemptions.md).

**Found by.** A model testing `tunnel`, its name server and forwarding hosts.

**Symptom.** With `search site12.example`, a service `*.site12.example` and a router at `edge:24101`, a restarted tunnel dialed its own range and never connected.

**Cause.** It excluded `edge`, and the resolver asked for `edge.site12.example`.

**Fix.** An excluded name is excluded under each search domain too.

**Test.** `TestExclusionEndsWithItsReason`.

**Cost.** With several search domains, a server that has a router's short name in another of them is not intercepted by name.
