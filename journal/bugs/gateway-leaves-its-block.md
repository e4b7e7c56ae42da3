# A gateway with another list allocated from the others' blocks

**Found by** a model that read the documented limits, and by a tester (a model), who saw one address go to two names.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| One gateway of a pair restarts without `--gateways` | It used the whole range, with a warning | It keeps the block that its files name. That is also right if the other was retired. | `TestGatewayThatLosesItsFlagKeepsItsBlock` |
| A retired gateway starts with its old list and files | It had joined that layout, so one failed attempt let it allocate | It waits for each gateway that rejects it at its start. | `TestRetiredGatewayWithItsOldListAllocatesNothing` |

**Cost.** The survivor of a pair has half of the range until it gets another `--range`.

**Still open.** Two gateways that never had the flag know nothing of each other (`TestKnownIssueGatewaysThatNeverHadFlagGiveOneAddressToTwoNames`).
A gateway whose identity is deleted stays trusted until it leaves the list or its certificate expires, because a device learns of no other's deletion.
