# `block` named controllers that had refused it

**Found by** a model checking a record of clients' requests. Only a controller that was behind accepted a helpdesk's block. The command named all five and exited 0.

**Cause.** A peer dropped a shared block that its state refused, and still answered with success. That hid its direct refusal.

**Fix.** The answer says so, and the peer is not counted. A v0.4.0 peer does not say it.

**Test.** `TestPeerThatRefusesABlockIsNotReported`.

**Cost.** One protocol field.
