# New TLS keys for a link

A link can live for months, and at 1 Gbit/s it passes RFC 8446's limit for one AES-GCM key within an hour. `crypto/tls` answers a KeyUpdate, and never sends the first.

| Option | Verdict |
|---|---|
| Seal records ourselves, with the secrets from `KeyLogWriter`, and send KeyUpdate | It covers every connection, old peers included. But it is a record layer to maintain, in which one write by `crypto/tls` would reuse a nonce. |
| A second handshake on the same socket | A new message that old peers lack, and a stall of both directions |
| Close any connection at a limit | A device would need a controller to be confirmed again, and a host's close looks like its exit. That is an outage during a fire. |
| **The dialer opens a second connection, which takes over the link** | Chosen. The old one is read for 5 s more, and no controller hears of it. A v0.3.0 peer reports the link down for one round trip. |

A new connection may also be a restarted peer's. The link finds that at its first heartbeat, and then reports down and up as before.

The connections of devices and controllers still keep their keys. A busy host's can pass the limit, which then weakens the protection of headers and tokens, not of payloads. Only the first option would close that.
