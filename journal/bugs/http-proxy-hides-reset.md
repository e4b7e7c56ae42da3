# The HTTP proxy turned a server's reset into EOF

**Found by** a tester (a model): the first case by a run, and the others by reading.

**Symptom.** A server answered 202 and reset with a body of 2 kB unread. The client read 202 and EOF. The proxy also forgot that reset once the client named another service,
and took a stream's reset for EOF if that wrapped the EOF of a router's connection. The last was seen only in a unit test.

**Cause.** A response counted as early only if the proxy had not yet read the body, which says nothing about the server. `errors.Is(err, io.EOF)` matches a wrapped cause.

**Fix.** Every body is unconfirmed until its server ends with EOF or gets another request. A released connection is watched until then, and its reset ends the client's connection between two exchanges.
`relay.IsEOF` excludes `stream.ErrReset`, in the proxy, the pipe and the datagram reader.

**Cost.** The client's EOF after a request with a body waits for the server's. If the server closes after such a request, the client's connection ends too.

**Test.** `TestHTTPProxyPassesResetAfterBufferedBody`, `TestHTTPProxyPassesResetOfPreviousService` and `TestHTTPProxyPassesResetThatWrapsEOF`.
