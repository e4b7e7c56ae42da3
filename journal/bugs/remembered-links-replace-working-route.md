# A half-connected controller replaced a working route with dead ones

**Found by** a model testing failover.

**How it showed.** The nearest controller did not hear the other regions. After the host's router lost two of its three links, 2 of 17 dials failed although a path worked.

**Cause.** A controller keeps the last links of a transit router that it no longer hears, so that a split hides no host. Its answer did not say so, and the ingress asked another controller only after an empty answer.

**Fix.** A route says whether the controller hears neither end of one of its links. Such a route takes only an empty or failed slot. After it, or after an answer without redundancy, the ingress asks each controller that hears other routers.

**Test.** `TestUnheardLinksReplaceNoWorkingRoute`.

**Cost.** One wire field, and more route requests while controllers hear different routers.
