# The HTTP proxy stopped reading one end while it waited for the other

**Found by** a tester (a model) of [the proxy's rewrite](../http-proxy.md), which had introduced the first case.

**Symptom.** A server answered 101 and echoed a body of 60 MB, and the transfer stopped. A client that pipelined a GET and a large POST, and only then read, hung too.

**Cause.** After a 101 the proxy waited for the upload and read nothing from the server. Before it closed a connection, it waited for the client to take the response and read nothing from the client.

**Fix.** An upgrade with a body stays in its exchange, which relays both directions until their EOF. A server's connection closes beside the next exchange, and a closing client's input is discarded.
Handing the connections to a pipe after the body was considered and not built: either direction may be blocked at that moment.

**Test.** `TestHTTPProxyRelaysUpgradeDuringBody` and `TestHTTPProxyReadsPipelinedUploadBeforeResponseIsDelivered`.
