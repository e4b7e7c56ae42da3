# A half-connected controller hid a router's new address

**Found by** a model testing failover.

**How it showed.** A host had not bound at its moved router after 119 s, although four controllers knew the address.

**Cause.** A controller listed the last address of a router that it did not hear as current. The ingress asked only its nearest controller, and announced the digest of only one.

**Fix.** A directory names its unheard routers, and the ingress takes their addresses from controllers that hear them. It announces whichever digest changed last. A device that is connected to an unheard router keeps that address.

**Test.** `TestMovedRouterIsFoundBehindHalfConnectedController`.

**Cost.** One wire field, and more lookups while controllers hear different routers.

## The digest that changed last

The real-process case failed once more, on a busy machine, and left no trace of why. One cause fits, and the simulation reproduces it: if the half-connected controller reconnects or ends its warm-up
after the move, its old digest is the last to change, and a device that has not yet asked sees no change. A router now announces the sum of its controllers' different digests.
`TestReconnectedControllerHidesNoMovedRouter` fails without that. While controllers disagree, the loss or return of one can cause a lookup by each device, spread over 32 s.
