# A block at a controller that was behind named the wrong identity

**Found by** a model testing access and revocation.

**How it showed.** A device was replaced under its name while one controller was cut off, and then the others died. `block` exited 0, the device kept its streams,
and it was not blocked when quorum returned. A block of a person missed a device that they had enrolled since the cut.

**Cause.** The controller turned the name into IDs from its own state. The log later refused the deleted ID.

**Fix.** The command first tries a linearizable read. If that answers, the block binds that ID, at every controller. Otherwise the controller also signs a block of the name,
which is a pending block with a reserved ID. Every controller resolves it against its own state, and the log commits it by name. Routers apply it, and a person's name,
to the certificates of the identities whose IDs the controller cannot know. A controller that is behind the caller's index accepts an unknown name, and only state from after the block refuses one.

**Rejected.** A flag beside the signed fields would let a router turn an old block into the block of a name, and v0.4.0 could not verify a longer statement.
Binding the name in every case blocks a device's replacement when a controller returns late. So the read comes first, and controllers remember when a name was last deleted.
At first they [forgot that](lifted-block-hits-replacement.md) when they loaded a snapshot.

**Tests.** `TestBlockBindsTheIdentityThatHadTheName`, `TestOnlyCurrentStateRefusesAnUnknownName`, `TestBlockCoversNewerIdentitiesByName`.

**Cost.** Without quorum a block starts up to 1 s later, and takes two pending entries. A router keeps the name of each connected identity. Six protocol fields.
