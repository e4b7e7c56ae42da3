# A router saved a configuration without its neighbors' addresses

**Found by** a model reading the code. It was not reproduced on real processes.

**Cause.** If only a controller that was behind knew a transit router's address, the router dialed that address and did not save it. After a restart with no controller it would have had no link.

**Fix.** An older configuration supplies the addresses that the saved one lacks, and replaces none.

**Test.** `TestOlderConfigSuppliesOnlyMissingAddresses`.
