# A listed name's address came to mean another service

Superseded by [one allocator for each address](../gateway-names.md).

**Found by.** A model testing `tunnel`, its name server and forwarding hosts.

**Symptom.** With `--range` of 256 addresses, 138 names under a wildcard and one restart, the address that a device had kept for a listed name reached the wildcard's service.

**Cause.** Saved and listed names were charged to one source, which was then the largest, so a full table dropped them first. Loading the file could drop them too. Appends to the file were never synced.

**Fix.** Listed names are kept apart and never dropped, loading drops nothing, and a new assignment is synced before its answer.

**Test.** `TestListedNameKeepsItsAddress`.

**Cost.** One `fsync` for the first query of each new name. If the file is deleted, two names with one hash can still exchange addresses: no assignment without state can prevent that.

**Why a deleted file stays a limit.** A wildcard has more names than the range has addresses, so without state two of them have the same first choice, and the tunnel cannot know which of them an earlier run gave it to.
A random choice does no better: it hits some kept address just as often, and changes all the others. `TestKnownIssueLostNamesFileExchangesAddresses` shows it.
