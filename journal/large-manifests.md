# Exporting and applying 3 million identities

## Problem

`export` took 74 s, `get identities` held 3.6 GiB, and `apply` refused the cluster's own export: it had more than a million objects and 128 MiB.

## Reading

| Option | Verdict |
|---|---|
| Pages of `List` with `after` | Each page is from another snapshot, so an export could name an identity that it lacks. |
| Pages from a snapshot that the controller pins | Needs an expiry, which a pager would exceed. |
| A stream from one snapshot | Chosen. `List` is still called first, with a limit of 10,000, so small clusters keep its failover, and v0.4.1 still answers. |

A failed export used to print nothing. Now it may have printed half, which `apply --prune` would turn into deletions. Identities precede services and policies, so it would delete all of those.

| Option | Verdict |
|---|---|
| Append an invalid document after an error | Tried. A killed process appends nothing. |
| End every write but the last inside a document | Tried. A full disk or a pipe cuts a write anywhere. |
| A count or a checksum | Every edit by hand would break it. |
| Documents of a new kind at both ends | v0.4.1 would refuse the file. |
| **A first comment line that requires a last one** | Chosen. A tool that drops comments drops both. JSON has its brackets. |

The shortest prefixes needed their own rules, because a directory may hold files with no object: a part of the first marker is refused, and with `--prune` so is an empty file.
Only the final newline may be missing, since editors remove it and the content is then whole.

| 3 million identities, four shared cores | Before | Streamed |
|---|---|---|
| `get identities` | 30 s, 3.6 GiB | 9.9 s, 119 MiB |
| `export`, with the library's encoder on every core | 74 s | 34 s, 72 s of CPU, 119 MiB |
| `export`, writing plain documents directly | | 37 s, 53 s of CPU, in a run whose other steps took 1.4 times as long |
| `export`, without a regular expression for each string | | 21 s, 29 s of CPU. All three files had the same hash. |
| `apply --prune` of that export with 751 changes | refused | 50 s, 2.8 GiB |

## Applying

The command compares the manifest with a stream of the identities, drops those that would not change, turns `--prune` into deletes, and sends one transaction with `expected_index`.
A seeded test applies 2,000 whole and reduced transactions, and compares the states. Only identities are dropped: 100,000 services and policies fit in one request.
A review found two differences that the test, which had no staff, could not. The store refuses a prune that drops a blocked person's provider, but not the same explicit deletes, so the command now makes that check itself.
And an `--expected-index` beyond the cluster's was lowered, where the whole transaction is refused.

Without the condition, a concurrent write to one dropped and one sent identity would be half overwritten. With it, any other write during the comparison, which takes some seconds, fails the attempt.
So a cluster that enrolls devices every second needs a pause. A condition on a digest of the dropped identities would avoid that, but the log would have to hash millions of them while it applies.
A repeat under the same request ID finds other differences, so the controller took it for another write. The request now carries a hash of the whole manifest.
Asking `ResolveRequest` first would have aborted a first attempt, and could not tell a repeat from a reused ID.
Nearly all of the 50 s and the memory is the YAML parser, on one core.

## Why a controller grows in a soak

With two services and identities created and deleted each second, a controller's resident size went from 54 MiB in minute 1 to 108 in minute 9, and stayed between 97 and 118 until minute 24.
Its live heap was 14, 30 and 32 MiB at those times. Sampled heap profiles of each minute show no leak, but bounded stores that fill:

| Store | Bound | In the soak |
|---|---|---|
| Earlier versions of the service catalog and of its table | 64 MiB by their own estimate | Over half of the growth until minute 9, and none after that |
| Devices' presence and recent hosts | One entry for each identity; an hour | 2 MiB |
| Results of writes, by request ID | An hour at least | About 1 MiB, and growing |
| Names of deleted objects, for the access log | 30 days, or 524,288 names | About 0.5 MiB, and growing. Each save encodes all of them, which showed as 3 MiB more. |

The collector doubles each of these in the resident size. At that churn the names reach their bound after 36 hours, and are then saved whole every second. That is not fixed.
