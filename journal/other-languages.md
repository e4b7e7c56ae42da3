# One C library for other languages

## Problem

A scanner's program is seldom in Go. Its only way in was `proxy`, and Java's `HttpClient` and Python's `urllib` cannot speak SOCKS5.

## What a connection is

| Option | Verdict |
|---|---|
| One end of a Unix socket pair, relayed in Go | Not built. It would give Python a real socket, with `select` and `ssl`. But a Unix socket has no reset: a stream that is cut short reads as EOF, which breaks the promise that EOF follows only the last byte. Java 17 cannot adopt a descriptor either. |
| A loopback TCP connection for each stream | Not built. It has resets, and any local user can race for the port. `proxy` is that design, with the risk stated. |
| **A handle, and calls with timeouts** | Errors keep their codes. It has no descriptor, so event loops need threads. |

`runtime/cgo.Handle` panics on a stale value, which a close in one thread beside a read in another produces. So the library has its own table, whose values are never reused.

An error is a structure that the caller owns, with flags, the code as text and the message. Numeric codes would have been repeated in three languages, and a last error for each thread does not suit Java's pools.

## Interrupts

Neither Python's signal handlers nor Java's interrupts reach a blocked native call.

- A read, a write or an accept loses nothing at a timeout. Python's main thread therefore repeats it every 0.2 s, and other threads block without waking.
- A dial cannot be cut into pieces, because its early data must not be repeated. It runs on a second thread, and the first cancels it. A connection that still results is reset.

The first design for `accept` had a goroutine that accepted ahead, because the SDK's listener had no deadline. That would have confirmed an upload which no program ever read, so `Listener.SetDeadline` was added.

## The exit

`sendall`, `close` and then the end of the script is how people send a label. With the Go SDK's rule that loses the queued data unless the program calls `Shutdown`. Both bindings therefore call it at the exit.

## The HTTP proxy

Joining the two sockets after the first request line would be the smallest, and sends a kept-alive client's second request to the first request's service. So the standard library parses each request.
Its reverse proxy needed four corrections to be transparent: it rewrites a query that has a semicolon, drops forwarding headers, guesses a missing content type, and ends a truncated HTTP/1.0 response with a clean EOF.

## Not measured

The cost of a call through either binding, and their throughput.
