# Certificate chains

**Problem.** Routers verify 300,000 device chains, on machines and devices whose clocks may be wrong.

`x509.Verify` needs a current time and verifies the intermediate on every call. The package walks the chain with `CheckSignatureFrom`
and caches each verified intermediate. `go test -bench VerifyChain ./internal/pki`, one run on a shared 32-core AMD EPYC VM:

| | Time for one chain |
|---|---|
| Both signatures | 192 µs |
| Intermediate cached | 87 µs |

The cache key covers the intermediate's signed part and not its signature. ECDSA signatures are malleable, so a key over the whole
certificate would let a peer add entries.

## Rotating the root

The first version re-signed a controller's credentials file. That needs the root key and the controller's private keys on one
machine, and a restart. The present one signs the intermediates' committed public keys and commits the chains, which controllers adopt
while running. The old root cross-signs the new one, so the order in which nodes learn of it does not matter.

## A wrong guess: revoking a removed controller's intermediate everywhere

At first a client refused every server whose certificate came from a removed controller. But that controller also certified its share
of the routers, and an operator removes three controllers at once after a fire: devices would then have refused most routers.
The list now applies to controllers only. Impersonating a router to a device ends with a rotation of the CA.

## Refusing an HTTP client's certificate

The handshake used to refuse a foreign certificate. In TLS 1.3 the client has finished by then, so its first write raced with the
alert: under `-race` on 2 cores, 7 of 48 calls reported `UNAVAILABLE` (connection reset) in place of `UNAUTHENTICATED`. The API now
completes the handshake, treats the connection as anonymous and answers with an HTTP error that names the cause.

## A connection ends with its root

Only HTTP connections were verified again after `retire-ca`. Links, control connections, devices' connections and those between gateways lasted, also a device's to a router that a stolen intermediate had certified.
`PeerMonitor` now holds the issuers of each such connection, and closes it when they no longer lead to a trusted root.

| Option | Result |
|---|---|
| Close at once | Nobody reconnects after a renewal, so an ordinary retirement would cut every link and both routers of every host in one instant. |
| Compare the intermediate's authority key ID with the roots | A stolen root can write any ID there. |
| Spare a device that says that it has renewed | It proves nothing, and helps only one of five kinds of connection. |
| **Close 2 to 10 s later, at random, and replace each link at a change of the roots** | Chosen. |

**Cost.** Each link is replaced twice in a rotation, and each device that was connected before it reconnects once. A dial that is in flight then is treated as after any lost connection.
With 12 devices and 3 controllers on real processes, a rotation and retirement failed none of 17,520 dials and no stream, whose slowest round trip took 67 ms. The 12 UDP flows lost 14 datagrams.
The first version kept the parsed certificates and crashed: the transport clears that slice to save memory. It now keeps one interned copy of each list of issuers.
