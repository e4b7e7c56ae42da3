# Routers enroll as a fleet

**Problem.** Each of 20,000 sites needed a manifest entry, a token of its own and a fixed address.

**Keys.** An `EnrollmentKey` with `for_routers` creates edge routers. A new kind of object would have repeated the expiry, the count of uses and the creator's authority.
Controllers of v0.4.1 would ignore the field and create identities, so such a key needs store revision 3.
That check runs only in an upgraded controller. One of v0.4.1 refuses unknown fields in `Apply`, but not in `CreateEnrollment`: it stored the key, and the two releases would have applied its enrollments differently.
So the request carries such a key as a target of its own, `router_key`, which that release does not know and refuses.

"A key never makes a transit router" has an indirect case: the holder takes the name of a planned transit router, and the admin's next `apply` promotes it and keeps its public key.
So that put must state the key, as the promotion of a self-enrolled identity to admin must.
The same trick gained attributes, terminators and policies by name. One rule now covers all four: a router keeps only what its key gave it, until a put states its keys.
Refusing every put without keys would have broken exports, which omit keys. Checking only the `Router` missed a holder whose key already has the planned attributes.

Identities follow the same rule from store revision 3. Released states already hold policies that name such identities, so only a name that the stored policy lacks is refused.
`HostSettings` may name one: they permit nothing, and the Helm chart's replicas are drained that way. The price is that `import` cannot add an attribute to a fleet that chose its own names. A key with `--claim-existing` avoids that.

**The address.**

| Option | Why not |
|---|---|
| Find it once, in `router init` | The next DHCP lease outdates the file |
| The source address that the controller sees | Behind a site's NAT that is the public address, and the devices that need it are inside |
| The first address of any interface | Picks a container bridge or a VPN as readily as the LAN |
| **The local address of each control connection** | Chosen. It needs no polling, because a new lease ends those connections. It is wrong on a router whose devices use another interface. |

**Filters** of `get` run in the command. In the controllers they would cost less, but one that is not yet upgraded would ignore them and list everything, exactly while an upgrade is being followed.
