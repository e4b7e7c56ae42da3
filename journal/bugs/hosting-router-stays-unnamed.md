# An event kept the ID of a hosting router that its controller did not know

**Found by:** A model fixing the names of identities and services in circuit events.

**How it showed:** A circuit's owner was behind the creation of the router that hosts the service. The event's `host` was `#ID` for good.

**Cause:** The record had no hash of that router's name. Without one, a later lookup of the ID could name an object of another history.

**Fix:** The ticket of a `Terminator` has its router's hash in `host_name_hash`, which the ingress already copies to the record. A read resolves the host as an identity or as a router, whichever has that hash.

**Test:** `TestHostingRouterOfLaterStateIsFoundAndNamed`.

**Cost:** None.
