# The presence table never forgot a deleted identity

**Found by** a model testing long uptime. Each round of 100 devices that enrolled, connected and were deleted added 4 KB to the `presence` file, and a restart loaded it all.

**Cause.** Attachments, feeds, certificate expiries and presented roots had no deletion.

**Fix.** Before a save, if the configuration has changed, the table removes the identities and routers that it has deleted. An ID above the last assigned one stays, because the controller may be behind.

**Test.** `TestTableAndFileOmitDeletedIdentitiesAndRouters`.

**Cost.** One scan of the table, in pages of 1,024 entries, which counts toward the interval between saves. If a restore undoes a deletion, the device has no last-seen time until it connects.
