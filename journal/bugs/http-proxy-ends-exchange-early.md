# The HTTP proxy lost, repeated and invented requests

**Found by** testers (models) of streams, and of faults that are known from other proxies.

**Symptom.** With an absolute URL and no fault:

- After an early response, the rest of a chunked upload was parsed as requests. A `CONNECT` in the uploaded file reached another service.
- After an early 202 the server read a clean EOF at a third of the body, and the client saw no error.
- A POST with `Idempotency-Key` ran twice.
- A 413 became 502 in about a third of the tries.
- A refused `Expect: 100-continue` got the proxy's own 100.
- A refused POST caused a panic, which closed a kept-alive connection.
- The server of a vanished client stayed blocked.
- A client that half-closed got 502, and a request's trailers were dropped.

**Cause.** The standard library's server, reverse proxy and transport end an exchange with its response, and have their own rules for repetitions.

**Fix.** The proxy [finds the end of each message itself](../http-proxy.md), and relays the two directions independently.

**Test.** `TestHTTPProxyMatchesDirectConnection` runs 160 seeded connections directly and through the proxy, and compares what each side receives.
Also `TestHTTPProxyRepeatsNoRequest`, `TestHTTPProxyDiscardsBodyOfRefusedRequest`, `TestHTTPProxyClosesAfterAmbiguousRequest` and `TestHTTPProxyResetsServerOfVanishedClient`.
