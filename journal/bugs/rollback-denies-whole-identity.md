# A router that was rolled back denied a whole identity

**Found by** a model testing upgrades with real processes.

**How it showed.** A device was refused one service. Its router was rolled back to v0.4.0 and reached only controllers behind that refusal, and the device was denied every service.

**Cause.** Refused accesses were saved among the denied subjects. The released reader ignores the fields that narrow them.

**Fix.** They are saved in a new field, `RouterState.refusals`.

**Test.** `TestSavedDenialsHoldNoRefusedAccess`.

**Cost.** None. A router that is rolled back forgets its refusals, as v0.4.0 does at any restart.
