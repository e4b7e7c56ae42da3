# Hosts: health, resets, callers and shares

`host` and a router's terminators had separate code for reaching a server, and only one of them checked health. Both now use `internal/relay`.

## A health check that a printer does not notice

A TCP connect every 2 s was an empty job on port 9100, and a printer that refused it while busy was withdrawn.

| Option | Result |
|---|---|
| Check only after a client's connection fails | Sends nothing, but a dead target shows as online until someone loses a dial. Kept for Windows and macOS. |
| ICMP echo | Says nothing about the port. |
| A SYN from a raw socket | Needs `CAP_NET_RAW`. |
| A socket filter that drops the SYN-ACK | Never completes, but sends no RST either, so the printer's one slot stays half open. Not built. |
| **Turn off `TCP_QUICKACK`, then close with a zero linger time** (kept) | Linux holds the last ACK for 200 ms, so RST goes first and the server accepts nothing. No privilege. |

If the process stalls for those 200 ms, the server sees one connection that is reset. While a connection is open there is no check: that connection, with its keepalive, is the evidence.

The check's 3 s first included the name lookup, so one silent name server (5 s) withdrew the service. The lookup now has its own timeout.

## A dead client with both directions full

Each direction of the pipe was blocked in a write, so neither read the reset. A write error could not simply abort, because the other direction may hold the server's last reply.
Two mechanisms cover it: the pipe watches the stream's reset directly, and after a write error each write of the other direction gets 2 s.
The server now sees the end after 2.2 s, against never before and 0.2 s over plain TCP.

A reset that arrives after the whole job has been written does not discard the socket's queue, where a slow printer may still be reading it.

Measured in network namespaces, the server was reset 10 s after its client's tunnel was killed, 25 s after that machine lost its network, and 24 s after a device behind a gateway did.

## The caller in a PROXY header

The header needs a source address, and a caller has none that means anything: sites share private ranges, and the host cannot verify one. Debian 12's nginx (1.22)
cannot read TLVs, so a constant would hide the caller from it. The source is therefore derived from the verified name, in a unique local IPv6 prefix. 80 bits make a collision impractical.
nginx 1.31 logged the name and attributes from the TLVs.

## One caller's share

A semaphore of 16,384 let one device take every slot, and other dials then succeeded and hung. A fixed limit for each caller would have penalized a gateway that is the only caller.
A caller may now hold twice what remains free, and is refused before its dial completes.

That missed closed connections. One identity that opened and closed 2,700 streams a second left all 28,232 ports in TIME_WAIT, and 356 of 2,200 requests by others failed.
Closing with RST would avoid that state, but a server could not tell it from a truncation. Binding each port explicitly reuses it, but only with TCP timestamps, and takes
the port from every other program's `connect`. Kept: a port that the host closed first counts against its caller for 60 s, except where the kernel reuses it.

## Buffers

The pipe held 32 KiB for each direction of an idle connection. It now takes a buffer only when data is ready. That left 250 MiB of 64 KiB buffers at 10,000 busy flows,
held by goroutines that waited for the SDK. Past 512 buffers in use, streams get 8 KiB. With 4,000 downloads the host's peak fell from 519 to 366 MiB (one run each).

## Options of a host with several services

An option that applied to every service wherever it stood would put a PROXY header on a print job. `--proxy-protocol` and `--health-url` therefore belong to the `--service` before them.

## An HTTP proxy, with a direct fallback

`HTTPS_PROXY` was ignored before. Obeying it alone would have cut off every machine that has the variable set and a router on its own LAN.
The proxy goes first, and a direct connection follows after its failure or 300 ms.

## EOF needs proof

Linux reports a socket's error to one call, and later reads return 0. The pipe checked whether a write had taken `ECONNRESET`, and missed `ETIMEDOUT` and the ICMP errors.
The list is now of what is safe: no write error, a deadline, or `EPIPE`, which Linux sets for a reset that follows FIN.

## A forwarding host that is cut off from its subnet

Half of the connects took 5 s, for ever, because a subnet has no health check.

| Option | Verdict |
|---|---|
| Withdraw the service after timeouts | One user who tries a printer that is off would take the site down. |
| The client remembers slow hosts | Every client pays 5 s again. |
| **After two timeouts, reject at 250 ms with a retry delay, and go on connecting** (kept) | The client moves to the other host, or comes back if there is none. A late success ends the state, at the price of one connection that the server sees reset. |

With two hosts, one behind a rule that drops its packets, 40 connects to different addresses took 90.2 s with v0.3.0, 18 of them 5 s each. Now they take 15.2 s, with two such.
None failed. That is one run of each.

## UDP

A flow has no end, so a host's flows now share one table that evicts, with half of the file descriptors. With a limit of 1,024, all of 3,000 `dig` lookups were answered.

A closed port aborts the flow. A flag inside the flow would have kept its circuit, but the SDK would have needed a read error that ends nothing.
The client then waits 100 ms before it dials again and queues meanwhile, so a sender to a dead server costs ten circuits a second, and a server that returns loses nothing to the pause.

Comparing `dig` directly and through `proxy` needs one more thing on a wildcard listener: the reply must leave from the address that was dialed.
