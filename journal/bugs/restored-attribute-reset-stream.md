Superseded in part by [dated attribute statements](../dated-attribute-statements.md).

# A stream that was dialed after an attribute had returned was reset

**Found by** a model checking a record of clients' requests, as a single reset. Over 700 removals and returns with no fault did not repeat it. It repeats if the ingress and the egress miss both writes, and reach a controller after the dial.

**Cause.** A controller signed an identity's statement once for each loss, and reused it for 20 minutes. So it still omitted an attribute that had returned, and a host that first saw it then reset the streams that had presented that attribute.

**Fix.** The controller signs again whenever the identity's attributes differ from those of its statement. The index stays that of the loss, as it does at a controller that first signs after the return.

**Test.** `TestStatementListsRestoredAttribute`.

**Wrong guess.** An ingress that misses the writes is not enough. An informed egress holds the open until it has given the host the statement.

**Cost.** One more signature after such an identity gains an attribute.

**Left.** A statement that was signed before the return, and reaches the host after the dial, still resets the stream. A host that already holds it omits the attribute until the client's next token. `TestKnownIssueLateStatementResetsStreamWithRestoredAttribute` shows the reset.

**Failed attempt.** The host ignored a statement whose index was not above that of the stream's circuit. That kept the stream in the test, but the index proves no restoration.
It is the greater of the ticket's and the session's, so any ticket from after a real loss would let a stream keep the attribute. The host gets the same token, open and statement in both cases.
Only a newer statement tells them apart, and waiting for one would delay the reset after every real loss.
