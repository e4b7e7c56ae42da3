# A short name reached the service of its search domain

**Found by.** A model reading [the fix for search domains](bug-search-domain-uncovers-name.md).

**Symptom.** One service covered `wms` and another `*.office.example`. With `search office.example`, a connection to `wms` reached the second one's server, with a plain `resolv.conf` and under systemd-resolved.

**Cause.** A resolver first asks for `wms.office.example`, in the same packet as for a lookup of that full name. The tunnel answered for the full name.

**Fix.** If different services cover the two names on one port, that query gets NXDOMAIN. The resolver's next query tells the lookups apart: it is for `wms`, or for `wms.office.example` in a search domain, and each gets its own name's address.

**Rejected.** Letting the short name win: the full name would reach the wrong server, and a DHCP server would choose which one.

**Test.** `TestShortNameAndFullNameReachTheirOwnServices`. With real processes and glibc both names reach their servers: with one or two search domains, with `ndots:5`, and through the stub of systemd-resolved.

**Cost.** In such a conflict the full name does not resolve for a client that tries no search domain afterwards: with a final dot, over systemd-resolved's bus, or on a gateway's LAN without that domain. musl is known not to try one, and was not run.
`ADDRESS.SERVICE.holdfast.internal` still reaches it, and so does a kept address. A gateway knows only its own search domains, so it sees no conflict in one that only its LAN uses.
