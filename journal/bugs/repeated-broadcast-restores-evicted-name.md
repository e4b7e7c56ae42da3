# A gateway's repetition restored evicted names at its standby

Superseded by [one allocator for each address](../gateway-names.md).

**Found by.** A model reviewing [the signed broadcasts](broadcast-redirects-kept-address.md).

**Symptom.** A gateway with a full table gave 200 new names an address. After a failover, about 30 of them reached another service's server, and about 20 were refused.

**Cause.** The repetition sent a copy of the table that it took when it began. An evicted name of that copy followed the address's new name, and replaced it at the standby.

**Fix.** Each entry is compared with the table when its datagram is built.

**Test.** `TestRepetitionSkipsEvictedNames`.

**Cost.** One lookup for each entry that is sent.
