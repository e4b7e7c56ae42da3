# A second tunnel sent the first's covered name out over TLS

**Found by.** A model reviewing the fix that keeps uncovered names on DNS over TLS, which caused it. No release had it.

**Symptom.** With `DNSOverTLS=yes`, one tunnel covered `*.corp.example` and another `wms.corp.example`. `db.wms.corp.example` got its real address, and the connection left in clear.

**Cause.** systemd-resolved asks only the tunnel with the longer routing domain. That one forwarded the query over TLS, which the other's redirection and name filter cannot read.

**Fix.** Before a tunnel forwards an address query over TLS, it asks each other tunnel that has a matching routing domain. An EDNS option makes that one refuse a name that it does not cover, so no query loops or leaves in clear.

**Rejected.** Forwarding to the other tunnel without the option: two tunnels whose domains alternate would pass a query back and forth.

**Test.** `TestSecondTunnelSendsNoCoveredNameOverTLS`. Its mock also showed that a link without the property `Domains` made the tunnel panic, so that property is now optional.

**Cost.** One local query for each such tunnel. While that is paused, the names in both tunnels' domains fail.
