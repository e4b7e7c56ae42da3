# Lists of services travel in signed pages and deltas

[The page on lists](../docs/internals/service-lists.md) has the rules. This entry has the choices.

## Problem

A lookup returned the whole list, or nothing if its digest was unchanged.

- The list had to fit in a frame of 4 MiB, so an identity with over about 55,000 services got none, and its tunnel intercepted no newer address.
- One new service sent 190 MB to an ingress whose 50 devices each watched 50,000 services.
- Without a controller a device had no grant for any service beyond its first 4,096.

## Results

Real processes on three shared cores. The earlier figures are from v0.4.1.

| | Before | Now |
|---|---|---|
| The first list of 100,000 services | An error | 7.7 MB in 0.6 s |
| One new service, 50 watchers of 50,000: bytes to the ingress in 5 s, of which 2.7 KB are heartbeats | 190 MB | 17 KB |
| The same, from the ingress | | 7 KB |
| The controller's time for one watcher's delta, without its signature | | 1.8 µs |

| Each step alone, for that new service | To the ingress | From it |
|---|---|---|
| Deltas | 310 KB | 57 KB |
| The ingress no longer confirms each session, with its 4,096 IDs, after an edit | 17 KB | 57 KB |
| The hash of the token in place of the token | 17 KB | 7 KB |

The cost is that a first page is encoded for each request, where a whole list was cached. At 8,000 lookups a second of the reference lists, the controller took 149 and 144 µs for each, against 126 and 123.

## Options

Only the chosen one was built. The first fails on safety, so there was no trade-off to measure.

| Option | Verdict |
|---|---|
| The ingress derives lists from its replica of the feed | No controller could sign them, and a tunnel ignores an unsigned list, because a router that omits an address lets its traffic pass in clear. Every stolen router would also reveal all names and addresses. Those took 0.6 MB for 5,000 services and 13.6 MB for 100,000, so 4,000 replicas would need 2.4 or 54 GB more. |
| The ingress caches deltas for its devices | The signature is for one identity, so each device still needs a reply of about 300 bytes, which is most of a small delta. It would help only a first list or a bulk edit. |
| A Merkle tree over ranges of IDs | It repairs any difference, and needs no history. But one service costs several round trips or a page of its neighbors, which is far over 1 KB, and each distinct list needs its own tree. |
| A sum of hashes over the whole list, signed once | A router can find a set of entries with the same sum, unless the sum has kilobytes |
| Deltas since a log index, from a list of changed services | An edit of a policy then sends the whole list again, and many new services come with a policy. Diverged histories share indexes. |
| **Deltas between versions that are named by their content** | Persistent tables make an old version cheap to keep and to compare. A scan and a delta are one mechanism: a position has a version and a bound, and each page moves both. |

**Signatures.** Each page is signed with the position that it follows. Its hash has a field of its own in the statement, because otherwise a router could present a first page as a whole list.
A chain of deltas never repairs a forged part, as the next whole list did. So a device remembers which keys signed its pages, and starts again when one is revoked.

**The token.** It has 1 KB, and was 90% of a watcher's request. Dropping it would let a stolen router read the list of any identity whose public key it knows. Its hash proves as much to a controller that has verified it.

**Grants.** A login now also lists the services beyond 4,096, as ranges. Listing 100,000 one by one would take 312 signatures and over 100 KB for each login, and consecutive IDs take one.
The ingress still prefetches only 4,096 tickets for a device, because 100,000 would take 300 MB. So without a controller a device reaches those, and any that its ingress holds from a recent dial.

## What else 100,000 services showed

| Find | Fix |
|---|---|
| Each controller listed every terminator each second, to find those without a record: 55% of its idle time, and most of the garbage | It keeps the set of services that may have one. Comparing two snapshots finds the deleted records. In 8 idle seconds three controllers used 3.8 to 5.1 s, and now 0.4 to 1.2 s. |
| A restarted tunnel compared each old route with each subnet | A binary search |
| With 100,000 separate IP addresses, and its router in a covered subnet, a restarted tunnel had no router after 90 s. Each of its own connects waited for a reconcile that read 200,000 routes four times, and timed out. | It reads them again only after a notification. The restart takes 16 s. |
| A SOCKS5 request for an unknown host built the whole table again | It compares the lists first. Such a request takes 40 to 50 ms. |

Notifications alone were too weak. The kernel sends none for the IPv4 routes of a deleted nexthop, and that of a link precedes the deletion of its routes, so a missing route could stay missing.
A result now also expires after 100 times the duration of its read. A table of ordinary size is thus read at each periodic reconcile, as before, and a large one takes 1% of the time.

## Deltas of a policy

Deleting one identity from a policy that names 100,000 sent about 300 KB to each router. An edit of only the names now sends the changed IDs: two such edits among 20,000 take under 150 bytes.

A delta says whether an ID is named afterwards, so repeating a suffix of deltas on any later version gives the last one. The scan of a snapshot and overlapping notices therefore need no change.
Two ideas failed on paper:

- Sending the whole policy after every 32 deltas would bound a router's work. But a controller that has loaded a snapshot counts differently, and a transfer may change controllers. A page instead applies all deltas of a policy at once.
- Applying them only after the last page leaves the digest in a request outdated, and a controller skips the records if that digest equals its own.

## How it is checked

`TestPagesAgreeWithCommittedStates` compares each page's result with `CanDial`, under random edits and lagging states. The tests caught each of 14 mutations, among them an unchecked base, a delivered partial list and an ignored revocation of a signer.

## Not done

- A login, or a dial that misses the cache, still rebuilds the IDs of its list after an edit: about 3 ms for 50,000 services, once for each distinct set of dial policies.
- A change of an identity's attributes sends its whole list again.
- `/metrics` and `cluster status` still take seconds with 200,000 terminators, and `proxy --service` fetches the whole list only to warn of a misspelled name.
