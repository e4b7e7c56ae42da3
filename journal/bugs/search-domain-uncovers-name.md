# A search domain sent a covered name out in clear

The name filter, the guard process and the open issues below are superseded by [the resolver process](../tunnel-resolver.md).

**Found by.** A model testing the connectors under systemd-resolved. v0.4.0 has it too.

**Symptom.** A service covered `wms`, and DHCP gave `search office.example`, where `wms.office.example` existed. `wms` got that address, and the connection left in clear.

**Cause.** A resolver asks for a short name in its search domains first, and the tunnel knew only the name itself.

**Fix.** A covered name with fewer dots than `ndots` is covered in each search domain: in the tunnel's answers, in the table of names and in the routing domains.

**Rejected.** The tunnel's own search domain in first position. systemd-resolved has no order across links, and a stopped tunnel has no search domain.

**Test.** `TestSearchDomainDoesNotUncoverName`.

**Cost.** A lookup of `wms.office.example` itself reaches the service too, because its query is the same packet. A stopped tunnel does not follow a new search domain (`TestKnownIssueStoppedTunnelMissesNewSearchDomain`), and with `ndots` above 2 it does not refuse a wildcard's name that has a search domain appended.
