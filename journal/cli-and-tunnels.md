# The command line, tunnels and packaging

## A reset must not look like EOF

A proxy that closes normally after an error lets `curl` accept a truncated body that has no length. `relay.Pipe` therefore aborts both sides on a read error.
Two cases needed more than that:

- Linux reports `ECONNRESET` to one system call. If a write gets it, the concurrent read returns EOF. On EOF the pipe asks `getpeername` whether the
  socket is disconnected, and if so waits for the write's result. `TestResetConsumedByWriteIsNotEOF` covers it.
- A write error alone does not abort, because the other direction may hold a reply that the server sent before it closed.

## SOCKS5 without a library

`things-go/go-socks5` could not be fetched, and `armon/go-socks5` has had no release since 2016. The proxy needs only CONNECT by name with no authentication,
and needs its own copy loop for the reason above, so it implements that subset directly.

## Health checks are on by default

A passive check (withdraw after a client's dial fails) sends no traffic to the server, but sacrifices a client's connection for each failure. An active TCP connect
every 2 s usually finds the dead server first, at the cost of empty connections in its log. The host does both: a failed client dial triggers a check at once.
The empty connections turned out to be empty jobs on a printer. [hosts.md](hosts.md) has the check that replaced them.

## YAML output of 300,000 identities

| Encoder | Time | Peak RSS |
|---|---|---|
| `goccy/go-yaml` `JSONToYAML` | 60 s | not measured |
| `yaml.v3` node tree | 43 s | 8.7 GB |
| Streaming over JSON tokens (kept) | 11 s | 463 MB |

One run each, on a shared machine under varying load. The second row was committed as a fix on its time alone; measuring its memory showed that it was none.

## Import

Sequential transactions of 5,000 rows took 6.7, 6.6 and 6.4 s for 300,000 rows, with five controllers, six routers and the client on two pinned cores.
That is well inside the goal of 30 s, so batches are not pipelined. Puts are idempotent, so resuming needs no state file.

## Ports of `holdfast dev`

A port from `:0` is in the ephemeral range, where an outgoing connection can take it while its node is down, and the restart then fails.
`dev` takes a block of 64 ports below that range and listens on the first as a lock against other clusters.

## What the end-to-end tests got wrong

- They expected a forced recovery to delete the lost controllers. It keeps them as non-voters, which rejoin with an empty data directory. The runbook now covers both ways back.
- They expected live circuits to leave a draining transit router. Only an ingress can request a reroute, and it does not know which transit routers drain.
  The test was weakened to match. Circuits have since been made to move, and the assertion is back (see [promise-check.md](promise-check.md)).
- The CA rotation test took "the certificate changed" for "it is under the new root". A host that renewed before its controller had switched roots got another
  certificate under the old one, and `retire-ca` locked it out. The test now verifies the chain, and a controller issues nothing until it has switched. The test also found that hosts, which never logged in, did not renew at all.
- A paused owner that wakes sends no command in these tests: the ingress's count of rejected commands stayed 0. They assert that none is obeyed, not that one is rejected.
