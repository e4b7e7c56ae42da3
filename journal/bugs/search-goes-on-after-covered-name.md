# A search domain took a covered name to another server

**Found by** a tester (a model), with a search domain that has a wildcard record.

| Trigger | Symptom | Cause |
|---|---|---|
| The tunnel is stopped | `app.holdfast.internal` got the wildcard's address | The resolver process did not know the zone's names with a search domain |
| A lookup of AAAA alone, or a gateway that answers `SERVFAIL` | The same for a listed name | A running tunnel applied `ndots`, but a resolver goes on after any answer without an address |
| `*.corp.example`, `search corp.example` and `ndots:5` | `wms.corp.example` reached the site's wildcard server | Of two meanings with one service, the tunnel took the longer name |

**Fix.** A covered name with a search domain is covered in every state and for every address type, whatever `ndots` is. A name in the zone is recognized before any suffix, so also with the search domain of a gateway's device.
If only a wildcard matches the longer name, and the shorter has a dot, the shorter is meant.

**Rejected.** Forwarding an A query while the tunnel can answer for the short name. The failure before it may have come from the resolver process, or been a timeout.
`TestSearchDomainDoesNotUncoverName` required that forwarding, and now requires the tunnel's address.

**Cost.** A real host whose name is a covered name plus a search domain now stands for the covered name.

**The same elsewhere.** A device's search domain is unknown to its gateway, and an alias of a covered name is not covered itself. Both searches went on to the wildcard.
A responder now remembers for 5 s each lookup to which it has denied an address, and repeats that answer to the same client for the name with a suffix.
Covering every name that starts with a covered one was rejected: `example.com` would take `example.com.au`. The other process lacks that memory, so a search that spans a takeover can still go on.
`TestSearchOfOtherMachineEndsAfterAnswerWithoutAddress`, `TestStoppedTunnelEndsSearchOfDeviceAndForAlias`.

**Tests.** `TestCoveredNameWithSearchDomainReachesNoNameServer`, `TestWildcardOfSearchDomainKeepsFullNamesDestination`, and the C library's client in `TestCoveredNamesStayPrivateAndOthersResolveThroughRandomFaults`.
