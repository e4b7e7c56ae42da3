# A device with a new address reconnected after 15 s

**Found by** a tester (a model), with real processes.

**How it showed.** A device's network dropped every packet for about 21 s, and the device then got a new address. Its stream resumed 15.4 s later, and after 0.4 s with the old address.

**Cause.** A router has one connect attempt at a time, whose timeout cycles through 4, 8 and 16 s. Its socket keeps the source address that it began with.

**Fix.** A longer attempt also tries a new socket every 4 s, and takes the first that connects. The first socket stays for a slow path.

**Test.** `TestDialRenewingTakesFirstSocketThatConnects`.

**What remains.** Nothing watches the machine's addresses, so the device can still take 4 s.

**Cost.** A device without a network opens 7 sockets in place of 3 for each router in a cycle of those timeouts.
