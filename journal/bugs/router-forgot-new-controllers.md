# A router forgot the new controllers with its data directory

**Found by.** A model testing the operator's tools.

**Symptom.** Every controller was replaced while a router ran. After the router lost its data directory, it dialed only the first five addresses.

**Cause.** New addresses were saved only in `router-state`, which may be lost.

**Fix.** The router's credentials follow the members of each configuration.

**Test.** `TestRouterSavesAddressesOfNewControllers`.

**Cost.** One write of the credentials file for each membership change.
