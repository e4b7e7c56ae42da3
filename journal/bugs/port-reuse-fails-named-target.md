# Port reuse failed dials to a name with two addresses

**Found by** a tester (a model) of streams. With a server on the second address and no TCP timestamps, about 700 of the 904 connections after the first 4,096 failed.

**Cause.** The host took a free port only after `EADDRNOTAVAIL`, and a dial of a name returns the first address's error.

**Fix.** For a name, any failed connect from a reused port is repeated from a free one, within the same timeout. It has delivered nothing.
If the first address drops packets, the timeout ends such a dial before that repetition.

**Test.** `TestRefusedReuseAtSecondAddressTakesFreePort`.
