# Devices and routers kept state from a history that a new epoch had discarded

**Found by** a model testing the operator's tools with real processes.

**How it showed.**

- After a restore, a running client sent its bytes to the server of a service that no longer had the address.
- After a restore from before a key rotation, hosts refused every new session for 20 minutes.
- After a recovery from diverged histories, a stream to a discarded service flowed on, its host could not bind again, and the access log named other objects.

**Cause.** A new epoch raises the index, but two versions were the index of the last write of their kind, which a restore lowers.
Diverged sides had given one ID to two services, and every check went by ID. The survivors also told routers that all indexes up to their own were common.

**Fix.** Every version that another process compares is at least `Snapshot.EpochStartIndex`:

| Version | Compared by | Rises at a new epoch |
|---|---|---|
| `ViewVersion` | Routers, and devices that watch | Since this fix |
| `KeySetVersion` | Endpoints, and the controller's cache of verified tokens | Since this fix |
| `RevocationIndex`, `ComputePlanIndex` | Routers | Already |
| The index of a token, confirmation, ticket, listener or service statement, bind, view, denial or block list | Routers and devices | Already: it is the log index |
| The index of an attribute statement | Hosts | It is the log index when a token with a lost attribute is verified, and a new epoch now empties that cache |
| The digests of the directory, of presence and of heard routers; `AccessVersion`; other table versions | Only for equality | Not needed |

A recovery that ends a divergence marks its epoch, and controllers then have routers check everything. What is cached under an ID is checked by something else:

| Cache | Checked by |
|---|---|
| An ingress's ticket and its circuits | The service's name. Under another name, the circuits end and the listeners go. |
| An egress's terminator and its accesses | The host's next bind, which names the service. A refusal withdraws it, and another ID replaces it. |
| A confirmation, a circuit's identities, a router's connection | The key, as before |
| A router-hosted terminator | The router's configuration, as before |
| A device's offer | The name in the signed statement, as before |
| Remembered denials | Any allow of the new epoch overrides them, as before |
| Names in the access log | A hash of each name in the circuit's record. An object of the other history is logged as `#ID`. |

**Rejected.** IDs that are unique across histories would change what a released log replays to, and the tables need dense IDs.

The time before the recovery has [its own fix](diverged-permission-opens-other-service.md).

**Not fixed.** A token of the discarded side lists its IDs until it expires. Routers no longer honor that, but a host would, through a compromised router.

**Tests.** `TestRecoveryUndoesChangeOfWatchedView`, `TestRecoveryUndoesKeyRotationAtHost`, `TestRecoveryFromDivergenceEndsDiscardedService` and `TestCircuitOfDiscardedHistoryNamesNoOtherObject`.

**Cost.** Each watching device makes one lookup after a recovery. A circuit's record is 15 bytes longer on the wire.
