# Under systemd-resolved, uncovered names lost their server

The name filter, the guard process and the open issues below are superseded by [the resolver process](../tunnel-resolver.md).

**Found by.** A model testing the connectors under systemd-resolved 252.

**Symptom.**

| Setting | Result with `tunnel` | In v0.4.0 |
|---|---|---|
| `DNSOverTLS=yes` | A name below a covered one left in clear, and got an unauthenticated answer. | Yes |
| A server on another port than 53 | Such a name got SERVFAIL. | Yes |
| Servers on two links | Such a name got the first link's NXDOMAIN. | Yes |
| A link that is down, with a domain | Such a name got SERVFAIL. | No |
| Only `FallbackDNS` | Every uncovered name got REFUSED. | Yes |
| One server address on two links | Every query reached the first link's server. | No |

**Cause.** The tunnel took a name server for an address, and read the list from systemd-resolved's `resolv.conf`, which has no ports, links or TLS. A server on the tunnel's device also turns `FallbackDNS` off.

**Fix.** A name server is an address, a link and its TLS settings, and belongs to a scope: a link's servers, or the global ones. The tunnel reads the scopes from the bus, asks the active ones with the longest domain at once, and takes the first success.
A redirection matches the link unless the routes lead there anyway. While only the fallback applies, the device is a default route and the tunnel asks the fallback servers.

A model reviewing the fix found that it missed a `resolv.conf` that links to systemd-resolved's list of servers, which then has only the tunnel. The tunnel now asks the fallback servers there too (`TestFallbackServersServeMachineWithoutStub`).

**Rejected.** No routing domains, so that systemd-resolved routes every query itself: covered names would then go out over TLS, or fail DNSSEC validation.
Asking systemd-resolved on one link: no link index selects its global servers.

**Test.** `TestUncoveredNameKeepsDNSOverTLS`, `TestUncoveredNameKeepsPortOfItsServer`, `TestUncoveredNameGetsPositiveAnswerOfAnyLink`, `TestUncoveredNameAvoidsLinkThatIsDown`, `TestTunnelStandsInForFallbackServers` and `TestLinksWithOneServerAddressKeepTheirServers`.

**Cost.** Two more bus calls for each link with DNS settings in each reconcile. Each query over TLS has its own connection, and in opportunistic mode waits 2 s for a silent port 853. With only `FallbackDNS`, a paused tunnel stops all lookups. `TestKnownIssueFallbackServersSendEveryNameThroughTunnel` shows the link's settings that cause this, and that turn DNSSEC off for every name.

**What stays.** systemd-resolved does not validate DNSSEC for the names that it sends to the tunnel (`TestKnownIssueNameBelowRoutingDomainSkipsDNSSEC`). Covered names need validation off, and both the link's setting and a negative trust anchor apply to every name below them too. The tunnel would need its own validator.
