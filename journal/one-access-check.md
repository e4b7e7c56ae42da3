# One function for "is this allowed?"

The function is now `policy.Check`, which routers [call too](policy-feed.md).

## Problem

v0.2.0 answered the question in six places: a dial, a bind, the choice of a host, a sweep, an egress's revalidation and `explain`. A dial also
tried a second, flat policy evaluator first. Directed tests found a hole in each difference between them:

| Difference | Effect |
|---|---|
| A dial checked the terminator by name, a sweep only that its router had some terminator of the service | A deleted terminator's circuits lived on. |
| `close_on_session_expiry` was copied into the ticket at the dial | Setting it later missed the open circuits. |
| An egress did not say where a circuit came from | It never enforced the client's `use_router`. |
| Only a login looked at a staff member's ID token | Streams, binds and certificate renewal outlived it. |

The random checks missed all four because each revoked by one of the routes that every copy handled.

## Options

1. Repair each copy. Rejected: the next condition would again be added to some of them.
2. One function over a record of the whole circuit, where a zero field is not part of the question. Chosen: `decision.State.Check`.
   It returns an enumeration, not an error, so that a sweep allocates nothing, and `Authorize` turns that into the message for a device.

One function is not enough, because a sweep checks only the `Scope` of a change. The property test draws changes over three names of each
kind, opens every circuit that is allowed, sweeps after a random third of the changes, and requires "closed" to equal "an open would be
refused". Setting `close_on_session_expiry`, and making an identity staff, were missing from the scope.

## Tuning that was deleted

The flat evaluator, its table of services, the `unsafe` decoder with its separate admission path, the sequence lock of the token cache, the
cached host policy and the huge-page package: about 600 lines. `bench dial --cpus 4 --scale 0.2 --rate 100000 --duration 5s`, alternately, on
a machine whose other load rose from 3 to 30 during the runs:

| | CPU per dial | p99 |
|---|---|---|
| Before | 33.8, 30.2 µs | 13, 16 ms |
| After | 36.1, 32.1 µs | 35, 47 ms |

The tail comes from garbage: the generated decoder allocates about 900 bytes a dial.

## The service catalog

A lookup needs the services that an identity may dial. The catalog was a list of all services with their matching rules, rebuilt by the first
lookup after any write of a service or a policy, on its connection's reader, and every view then scanned all of it.

Keeping one list for each rule was considered and dropped: 10,000 policies that each select all of 5,000 services would hold 200 MB, and one
new service would touch every list. The catalog is now an index from attribute to services, which the write updates by its difference and
which does not depend on policies. A view costs the size of its result, and an encoded view is reused until one of its own services changes.

With 50,000 services, one write and the next lookup took 24.2 ms and now take 0.052 ms.
