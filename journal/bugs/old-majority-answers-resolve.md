# An old majority answered `resolve`, and acknowledged tokens and key rotations

**Found by** a model reviewing the API client, from another tester's reading of the code.

**How it showed.** After a recovery beside a partitioned majority, an admin who had written in the new epoch reached only the old one. `resolve` said that an acknowledged write had never applied,
and `enrollment create` and `transfer-leader` succeeded. `rotate-signing-key` of an old controller succeeded even when the admin reached both sides. Those writes were lost.

**Cause.** Of the write procedures, only `Apply` carried the client's index.

**Fix.** The client sends it in the header `Holdfast-Min-Index`, and a node of an earlier cluster epoch submits no request that carries it.
A field was rejected: a controller of v0.4.0 hashes an enrollment request with its unknown fields, so a retry at a controller of the other release would get `CONFLICT`.

**Test.** `TestOldEpochRefusesEveryOtherWriteProcedure`.

**Cost.** One request header, which v0.4.0 ignores.
