# A short name reaches the service of its search domain

The name filter, the guard process and the open issues below are superseded by [the resolver process](../tunnel-resolver.md).

**Found by.** A model reading [the fix for search domains](search-domain-uncovers-name.md).

**Symptom.** One service covers `wms` and another `*.office.example`. With `search office.example`, a connection to `wms` reaches the second one's server, with a plain `resolv.conf` and under systemd-resolved. v0.4.0 does the same.

**Cause.** A resolver first asks for `wms.office.example`, in the same packet as for a lookup of that full name. The tunnel answers for the full name.

**Failed attempt.** That query got NXDOMAIN, so that the resolver's next query told the lookups apart. With glibc on the tunnel's machine both names reached their servers.
A model reviewing it on real processes found that the full name no longer resolved with a final dot, or from a gateway's LAN without that search domain.
A LAN device whose own search domain had a wildcard record took that public address, and sent its data in clear. That is worse than reaching another permitted service, so the change was undone.
`TestFullNameResolvesBesideCoveredShortName` fails with it.

**Rejected.** Letting the short name win: the full name would reach the wrong server, and a DHCP server would choose which one.

**Test.** `TestKnownIssueShortNameReachesServiceOfSearchDomain`. `SERVICE.holdfast.internal` reaches the short name's service.
