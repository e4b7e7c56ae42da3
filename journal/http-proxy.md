# The HTTP proxy reads messages itself

## The problem

`proxy --http` was `http.Server`, `httputil.ReverseProxy` and `http.Transport`, with seven corrections. Testers (models) then found seven more faults, in [bugs/http-proxy-ends-exchange-early.md](bugs/http-proxy-ends-exchange-early.md).
They have one cause: those types end an exchange with its response, and decide by themselves when to repeat a request, to ask for a body and to give up.

## Options

| Option | Verdict |
|---|---|
| Correct each case | Not built. The handler can wait for the body, but `http.Transport` closes a connection 50 ms after an early response, and has no setting for that or for its repetitions. |
| Rewrite the first header with `Connection: close`, and join the sockets | Not built. A pipelined request for another service would reach the first one, and keep-alive would end. |
| A new connection to the service for each request | Not built. It has no race with a server's idle timeout, but costs a dial for each request and breaks authentication that is bound to a connection. |
| `http.ReadRequest` and `Request.Write` with no server | Not built. They normalize the target and the fields, and encode chunks anew. |
| **Parse the headers, and copy each body as it is encoded** | The proxy only has to find the end of each message. The two directions are independent, as in a pipe. |

`relay.MonitoredConn` gives the client's socket the checks of a pipe: an EOF that is really a consumed error, a vanished peer, and delivery before a close.

## Decisions

- A half-close passes to the server. It used to cancel the request, lest an abandoned long poll hold a connection. The server now sees that EOF, as it does without a proxy.
- A message that its sender cuts with EOF ends with EOF, and one that is cut in any other way with a reset.
- No response confirms the body, because the proxy cannot see what the server has read. So a reset that follows one passes to the client, and the client's EOF waits for the server's.
- A connection that the proxy no longer uses closes beside the next exchange, which waits neither for its server nor for the client.
- A server's idle timeout can cross a request. `http.Transport` hid that by a repetition. The proxy now closes the client's connection, on which clients repeat an idempotent request themselves. A POST gets 502, so that no client repeats it.
- After a final response to `Expect: 100-continue` the client's next bytes may be the body or a request, so that connection ends.
- A response is acknowledged once the client's TCP has it, and no longer once the proxy has read it.

## Cost

A client's connection keeps one connection to a service, where it kept four. A client that alternates between services on one connection causes a dial for each request.
A client that does not repeat a GET after a closed kept-alive connection sees that close, as it would without a proxy.
