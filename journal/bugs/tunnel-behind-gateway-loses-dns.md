# A tunnel on a gateway's LAN resolved no uncovered name

**Found by** a tester (a model).

**Symptom.** The LAN's name server was `198.18.0.2`, as the guide advises. A laptop there that ran its own `tunnel` had no DNS until `--remove`.

**Cause.** The tunnel took that server for itself, and had no other.

**Fix.** If no other server is left, the query goes to that address on the link of the default route, with the mark of the tunnel's own connections. A reply with an address of the range fails with a warning, because on this machine the address may stand for another name.

**Rejected.** Refusing to start would not help a laptop that joins the LAN later.

**Still open.** `rp_filter=1` on the laptop drops the reply, because the range is routed to its own device.

**Test.** `TestTunnelResolvesThroughGatewayWithSameRange`.
