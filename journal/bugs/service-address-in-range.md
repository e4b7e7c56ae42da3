# A service's address inside `--range` reached a name's service

**Found by.** A model reading the tunnel's code.

**Symptom.** Only in a unit test: the route for a service's address led to the service of the name that had been given that address.

**Cause.** Every address of the range was taken for a name's.

**Fix.** An address that a service lists inside the range is refused, with a warning that names `--range`.

**Test.** `TestServicesAddressInRangeReachesNoOtherService`.

**Cost.** A name that has such an address is refused too, until the range is changed.
