# A removed address kept its connections through `tunnel`

**Found by** a model testing the SDK and the connectors. After `apply` had removed an address, a name and a port, no TCP connection was reset, and the address's payload left in clear.

**Cause.** The tunnel replaced its table and routes without checking open connections.

**Fix.** It resets the connections that lose their route, before it removes the kernel's. [The fix for UDP flows](udp-flow-keeps-old-service.md) had already made that change.

**Test.** `TestRemovedAddressOrPortResetsConnection`.

**Cost.** None beyond that fix.
