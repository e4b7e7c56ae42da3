# Controllers that had moved were not found

**Found by.** A model testing the operator's tools.

**Symptom.** Four of five controllers restarted at new addresses, and elected nobody. After the restore of a backup from before a move, routers and the admin's identity file dropped the address that worked.

**Cause.** An announced address was never passed on. A restored controller published the backup's addresses until it had committed its own. A member with an empty disk knew only the addresses from the day that it was added.

**Fix.** Members relay the addresses of their connected peers, and save committed ones in their credentials. A directory always lists the controller that answers. Routers keep their connection to a former address, and dial it again after a recovery or restore.

**Tests.** `TestMovedMembersFindEachOtherThroughAPeer`, `TestDirectoryListsAControllerWhoseCommittedAddressIsOld`, `TestControllerSavesAddressesOfItsPeers`.

**Cost.** One protobuf field. A controller rewrites its credentials file when a peer is added or moves.

## A router that was off during the move

It knew only the old addresses. The first heartbeat on a link, and the first after a change, now carry the members' addresses. While no controller answers, a router dials the last 16 that it did not know, each every 5 s.
They need no signature, because a controller proves its membership at any address. `TestStoppedRouterFindsMovedControllerThroughNeighbor` fails without that.

**Cost.** A compromised neighbor can make a router that has no controller start TLS handshakes with 16 addresses of its choice every 5 s.

**What remains.** A router with no saved configuration, or no link to a router that knows an address, finds none (`TestKnownIssueRouterWithoutNeighborMissesMovedControllers`).
