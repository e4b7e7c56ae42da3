# A key that a helpdesk held could become an admin

**Found by** a review of the documented limits. A helpdesk could redeem its own token for an identity, and wait for its promotion.

**Cause.** A put kept the key whatever its origin.

**Fix.** A first role for an enrolled identity is refused unless an admin's token set the key or the put gives it. Expired tokens are deleted, and an identity has no field for the origin that v0.4.0 would store, so an unknown origin is refused while the cluster has a helpdesk.

**Test.** `TestKeyFromAHelpdeskGainsNoRole`.

**Cost.** Some promotions need a new enrollment or `public_key`. [Revision 2](rules-that-v0.4.0-cannot-apply.md) extends the refusal to keys that predate the last former helpdesk.
