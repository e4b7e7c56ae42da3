# `get devices` showed a state that never existed

**Found by** two models, testing the core and the operator's tools.

**How it showed.** While each transaction replaced one identity with the next, 29% of reads in a healthy cluster listed a wrong set, such as both. With over 20,000 identities, a list held half of a transaction, even with `--linearizable`.

**Cause.** The client united the rows of all controllers and of all pages, and reported the greatest index.

**Fix.** The names come from the answer with the greatest index. If pages differ in their index, or a filter by router mixes indexes, they come from one unpaged `List`.
Other answers add presence, and only for the same key. A `NOT_FOUND` from a greater index overrides an older row.

**Rejected.** Holding a snapshot at the controller between pages needs state for each caller, and fails during a rolling upgrade.

**Test.** `TestStaleControllerAddsOnlyPresenceToDevices`, `TestDevicePagesShowOneSnapshot`.

**Cost.** A list of several pages during writes reads the identities once more. `DeviceStatus` has a new field, `key_prefix`.
