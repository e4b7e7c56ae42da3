# A query to the previous address of a bridge was not inspected

**Found by** a tester (a model), in the review of [the conntrack zones](../dns-conntrack-zones.md) and the fixes beside them.

**Symptom.** After a second container had started, the first one got the public address of a covered name.

**Cause.** A bridge without a fixed hardware address takes that of its lowest port. The container still sent to the previous one, which belongs to a guest's port, so its query counted as bridged.

**Fix.** On a bridge that has the address of a guest's port, the lowest 16 such ports count as this machine. The limit keeps the rule within the kernel's size. A query can still pass between a change of the address and the next update of the tables, if it has the new address.

**Test.** `TestQueryToPreviousAddressOfBridgeIsInspected`.
