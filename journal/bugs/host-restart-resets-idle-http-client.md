# A host's restart reset an idle client of the HTTP proxy

**Found by** a tester (a model). It was a regression of [the fix that passes on a late reset](http-proxy-hides-reset.md).

**Symptom.** After a completed POST and a restart of `host`, the client's next request failed with `ECONNRESET`.

**Cause.** The proxy could not tell the reset of a stopping host from that of a server which had left the body unread.

**Fix.** A host that stops gives its reset the reason `STOPPED_AFTER_DELIVERY` if its server is connected and has acknowledged all data. The proxy keeps the client if that reset also acknowledges all that it wrote. The reset does not confirm the end of a stream.

**Not built.** Half-closing the server 2 s after each upload needs no new reason, but costs a dial for most later requests, and resets the clients of a server that answers EOF with a reset.

**Limit.** A host that crashes may hold a part of the body, so its reset still passes, as a server's crash does on a direct connection.

**Test.** `TestStopClaimsDeliveryOnlyIfServerHasAllData`, `TestResetClaimsDeliveryOnlyOfDataThatWasRead` and `TestHTTPProxyKeepsClientWhenHostStopsAfterDelivery`.
