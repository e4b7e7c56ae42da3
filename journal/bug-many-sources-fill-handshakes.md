# Many sources can fill the pending handshakes (open)

**Found by** a model reviewing the code.

**How it shows.** One source takes the 3,072 unreserved entries, and 256 more take four each. A new source is then refused until one of them times out.

**Cause.** Before its handshake, a client is known only by its address.

**Considered, and not built.** Evicting the oldest handshake could let none finish in a reconnection storm, and would refuse slow lines first. A smaller share for each source only raises the number of addresses that it takes.

**Test.** `TestKnownIssueManySourcesExcludeOthers`.
