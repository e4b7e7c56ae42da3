# A query to the previous address of a bridge was not inspected

**Found by** a tester (a model), in the review of [the conntrack zones](../dns-conntrack-zones.md) and the fixes beside them.

**Symptom.** After a second container had started, the first one got the public address of a covered name.

**Cause.** A bridge without a fixed hardware address takes that of its lowest port. The container still sent to the previous one, which belongs to a guest's port, so its query counted as bridged.

**Fix.** On a bridge that has the address of a guest's port, the lowest 16 such ports count as this machine. The limit keeps the rule within the kernel's size.

**Second fix.** That list is outdated just after a change, and for good once both processes have ended. The refusal now does without it: every unmarked query from a bridge that no process has taken gets the mark for refusals.
Only a routed packet meets the rule for that mark, and the forward hook clears it on a bridged frame, which could otherwise fail in a VXLAN port. A frame that the firewall has marked is still judged by the list, because its mark could not be restored.
A table of the bridge family would see the true packet type. It was not built, because it needs another module and a bit of the mark.

**Tests.** `TestQueryToPreviousAddressOfBridgeIsInspected`, `TestQueryToUnknownAddressOfBridgeIsRefused`.
