# A standby gateway refused a wildcard name's address

Superseded by [one allocator for each address](../gateway-names.md).

**Found by.** A model testing v0.3.0 behind two gateways.

**Symptom.** A scanner resolved a name under a wildcard at one gateway, and kept the address. After its route moved to the other gateway, every connection was refused.

**Cause.** An address is 17 bits of the name's hash, so it cannot be turned back into the name, and only the first gateway had seen the query.

**Fix.** A gateway broadcasts those assignments on its clients' links, at once and then in turn. Another gateway keeps them apart from its own table, where they displace nothing and cause no write, and adopts one when a client uses it.

**Wrong guess.** Announcements had been rejected because any device of the LAN could forge one. Such a device can already occupy an address, by asking for a name with that hash.

**Test.** `TestStandbyGatewayKnowsWildcardNames` and `TestAnnouncementsDisplaceNoAssignment`.

**Cost.** A tunnel on a machine that forwards packets listens for broadcasts to UDP port 18502. Once it has answered another machine, it sends one datagram for each new name and one every 2 s, which show the names to that link.
A standby on another link, or behind a firewall that drops them, still learns a name only from a query.
