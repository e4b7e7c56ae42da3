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
[Who ends a stream in the bindings](end-of-a-stream-in-bindings.md) has since replaced those hooks.

## The HTTP proxy

Joining the two sockets after the first request line would be the smallest, and sends a kept-alive client's second request to the first request's service. So the standard library parses each request.
Its reverse proxy needed these corrections to be transparent: it rewrites a query that has a semicolon, drops forwarding headers, guesses a missing content type, and ends a truncated HTTP/1.0 response with a clean EOF.

## What an independent test found

| Fault | Cause | Fix |
|---|---|---|
| A close during a long write gave the peer a clean EOF, in 6 of 60 tries in Python and 8 of 100 in Java | The library knew of a write only during a call, and a binding makes one call for each chunk. | `holdfast_write_part` says how much belongs together. 0 of 100 in Java. |
| Data in a file from `makefile` was lost at the exit, with a clean EOF | Finalizers run before the interpreter flushes its files. | A file's own finalizer flushes it first. |
| A daemon thread that was blocked at the exit printed a traceback | The exit closes its connection. | It raises `SystemExit` there. |
| Ctrl-C did not end `Client.close` | `holdfast_shutdown` had no cancellation. | It has one. |
| After an upgrade the proxy dropped pipelined data, reset a half-closed connection, and passed a reset on as EOF | The reverse proxy's own relay | That of `CONNECT` |
| Java's `HttpClient` hung with `Expect: 100-continue` | The proxy sent its own `100 Continue` at once, and the server's too. | One, after the server's or 1 s |
| `/a%2Fb\|c` reached the server as `/a/b%7Cc` | One character that `net/url` would escape makes it encode the whole path anew. | The path is sent as it came, unless it starts with `//`. |

A client that closes its output before the response still gets 502. Only that EOF shows that a client has given up, and without it each abandoned long poll would hold a connection.

## Cost

Three alternating runs through a dev cluster on 6 cores, of a machine with a load average of 150. Only the first row is the binding's own: the others are within the noise of the routers.

| | C | Python | Java |
|---|---|---|---|
| A read of one buffered byte | 0.9, 0.7, 0.5 µs | 9.2, 8.3, 5.1 µs | 4.3, 4.1, 4.9 µs |
| Median round trip of one byte | 683, 341, 722 µs | 813, 449, 768 µs | 540, 851, 853 µs |
| 100 MiB in reads of 64 KiB | 221, 212, 197 MB/s | 193, 210, 222 MB/s | 184, 206, 213 MB/s |

Over 20,000 dials and accepts a Python process went from 34 to 52 MB, and had 50 MB after 8,000. Java went from 136 to 166 MB, and to 182 MB after 80,000, with a heap of at most 64 MB. Neither kept gaining threads.
