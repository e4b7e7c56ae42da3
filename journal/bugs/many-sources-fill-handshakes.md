# Many sources can fill the pending handshakes (partly fixed)

**Found by** a model reviewing the code.

**How it showed.** One source took the 3,072 unreserved entries, and 256 more took four each. A new source was then refused until one of them timed out.

**Cause.** An entry was never taken back, however many its source had.

**Fix.** At the limit, a source's first handshake displaces the oldest one of the source that has the most.

**Test.** `TestManySourcesWithSeveralHandshakesExcludeNoOther`. `TestOneSourceCannotExcludeOthers` now expects the displacement.

**Cost.** When a node is full, devices behind one address may have to start a handshake again.

**Still open.** 4,096 addresses with one handshake each exclude another (`TestKnownIssueManySourcesExcludeOthers`). Before its handshake a client is known only by its address,
so they look the same as a reconnection storm, in which displacing a source's only handshake could let none finish.
