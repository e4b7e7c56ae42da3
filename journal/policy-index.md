# Policy decisions without identity-service pairs

**Problem.** A decision must not allocate or lock, and a policy edit must not touch every identity.

| Option | Why or why not |
|---|---|
| A bitset for each attribute set, rebuilt on each edit | Not built. One attribute that is unique to each device makes it O(identities). |
| The same, computed on first use | Not built. The dial path would allocate after every edit. |
| A sparse bitset for each attribute and each named ID | Chosen. An edit updates only what its selectors mention. |

An `all_of` selector is posted under its attribute with the fewest candidates and verified on a hit. Posting it under the first one
would put every `[scanner, site-N]` policy under `scanner`.

With 1,000 policies and random identities, `CanDial` takes 0.8 to 1.3 µs at 300,000 identities and 1.3 to 1.7 µs at 3 million, with no
allocation. I had estimated 100 ns. About half of the profile was the cache misses of fetching the identity and its attributes, which a
dial pays in any design. Narrowing a policy takes 0.3 ms at both sizes, nearly all of it to list the services that it selected.

Service views are built on first use and cached under the identity's dial policies and under the resulting set of services, so equal
access shares one encoding. Any service or policy change drops the whole cache. A steady stream of such changes has not been measured.

## Finding revoked circuits

A counter that moves when access may have shrunk is not enough: 20 attribute changes a second would rescan every circuit all the time.
`RevocationsSince` compares two snapshots, skips the pages that they share, and lists the identities and services to check again.

## Testing

Seeded random histories compare every decision and view with a model that works on names, check that each lost permission is listed,
and compare a replica that restarts from snapshot streams. Each of three injected faults failed that test: skipping `all_of`
verification, ignoring a changed action, and keeping views across a service change.
