# The HTTP proxy sent requests to a service that had lost their address

**Found by** a tester (a model), with real processes.

**Symptom.** After a name had moved to another service, the old server went on executing the POSTs of a client that kept its connection.

**Cause.** An equal host and port were enough to reuse the connection to the service.

**Fix.** Each request is looked up in the held list, and reuses the connection only if the route is the same. An open `CONNECT` or upgrade is one stream to the service that it dialed, and stays.

**Test.** `TestHTTPProxyFollowsAddressToAnotherService`.
