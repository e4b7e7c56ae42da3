# Controllers that had moved were not found

**Found by.** A model testing the operator's tools.

**Symptom.** Four of five controllers restarted at new addresses, and elected nobody. After the restore of a backup from before a move, routers and the admin's identity file dropped the address that worked.

**Cause.** An announced address was never passed on. A restored controller published the backup's addresses until it had committed its own. A member with an empty disk knew only the addresses from the day that it was added.

**Fix.** Members relay the addresses of their connected peers, and save committed ones in their credentials. A directory always lists the controller that answers. Routers keep their connection to a former address, and dial it again after a recovery or restore.

**Tests.** `TestMovedMembersFindEachOtherThroughAPeer`, `TestDirectoryListsAControllerWhoseCommittedAddressIsOld`, `TestControllerSavesAddressesOfItsPeers`.

**Cost.** One protobuf field. A controller rewrites its credentials file when a peer is added or moves.

**What remains.** A router that was off while every controller moved finds none (`TestKnownIssueStoppedRouterMissesMovedControllers`). If it accepts no connections and has no neighbor, no message can reach it.
Otherwise a neighbor or a controller could tell it. That was not attempted.
