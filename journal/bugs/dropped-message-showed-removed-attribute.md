# An open that outlived its attribute message showed a removed attribute

**Found by** the model that made [withdrawals state](../withdrawals-as-state.md). The simulation's oracle had an exception for lost messages.

**Cause.** A router precedes an open with the caller's record, in a frame of its own, and nothing in the open said so. An egress also made the ingress's message sheddable beside an urgent open that was not.

**Fix.** Each router that sends the message marks the open. A host creates no stream from a marked open until that router's message for this circuit, or a later one, has arrived. The client's usual repeat brings both again.
The ingress uses the bit of `FlagFinal`, which it never passes on. No other bit is free, so the egress replaces the pass, which a host does not need. Earlier releases forward and ignore both.

The statement of a service's ports had the same gap. For about 20 minutes after an edit of them, it shares that message until the host has acknowledged it. Of a statement that needs several frames, only the last is awaited.

**Rejected.** One mark for both routers would let the message of the less informed one stand for the other's. The record cannot travel in the open's frame, because routers and hosts of earlier releases refuse a longer header.

**Tests.** `TestOpenWaitsForAttributesThatPrecedeIt` and `TestOpenWaitsForPortsThatPrecedeIt`. `TestServersKeepNothingThatWasWithdrawn` has lost its exception.

**Cost.** Such a dial waits for its repeat. An open with no recent loss has two more comparisons at the host. Beside a backlogged egress of an earlier release, which still sheds the message, marked dials can time out.
