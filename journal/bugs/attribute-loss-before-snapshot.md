# A controller that loaded a snapshot did not withdraw a lost attribute

**Found by** a model reading the documented limits.

**How it showed.** A test reproduced it: an egress that had missed the change checked an access, and got no statement of the attributes.

**Cause.** The indexes of lost attributes are in memory only. The controller could find such a loss only in a token, and an egress has none.

**Fix.** If a router has missed changes from before the loaded state, the controller signs the present attributes of each identity whose access or session is that old.

**Rejected.** Signing for every identity after each load would cost 300,000 signatures at each restart.

**Test.** `TestEgressLearnsOfAnAttributeLostBeforeALoadedSnapshot`.

**Cost.** One signature for each such check.
