# `block` exited 0 although a controller had refused it

**Found by** a model testing access and revocation.

**How it showed.** A cut-off controller did not know the helpdesk's key. The command reported success, and the device kept its access at that site.

**Cause.** The client dropped every failure once one controller had succeeded.

**Fix.** The block stays in force where it was accepted. The command names each controller that refused it and got it from no peer, and exits 1.
A controller that is not ready is no such case, because it asks its peers before it serves.

**Test.** `TestBlockNamesTheControllerThatRefusedIt`. **Cost.** A script can now see exit 1 for a block that is committed.
