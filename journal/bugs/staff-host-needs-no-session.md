# A host that became staff served without a session

**Found by** a model testing access control. It still served 280 s after its identity got `staff`, with sessions of 10 s.

**Cause.** The egress learned that a host needs a session only from a successful bind.

**Fix.** The revalidation that follows the change says so too. The egress asks for a new bind, and withdraws the terminator unless one with a session arrives in 10 s. A lagging controller's reply does not drop the requirement.

**Test.** `TestHostThatBecomesStaffNeedsASession`.

**Cost.** A new field, `RevalidateReply.session_required`.
