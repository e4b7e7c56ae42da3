# A restarted host had no UDP port for a quiet identity

**Found by** a model reviewing [the file of UDP ports](udp-reply-reaches-other-identity.md). Eight identities held 26,357 ports to one server. The host was killed and restarted, and they opened 24,000 more flows.
All 50 flows of a ninth identity were then rejected. Without the restart they all arrived.

**Cause.** The shares counted only this process's leases. The busy identities therefore took the ports that their shares had left free, while the file still excluded all others.
An identity also found its own earlier ports only by chance, in 256 attempts.

**Fix.** At its first flow to a group of servers, a process loads that group's live records. They count toward the shares until they expire, and an identity that has its share takes one of its earlier ports.

**Test.** `TestSharesCountPortsOfEarlierProcess`, `TestCallerFindsItsPortAmongThoseOfEarlierProcess`.

**Cost.** One read of 1 MiB for each of the 16 groups. Records that an overlapping process writes after that read are respected, but not counted.
