# Lists mixed two indexes, or showed what one controller hears

**Found by** two testers (models), with real processes and in the browser.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `get devices --attribute` was empty at an index that had a holder | It intersected two lists, and printed the first one's index | The names, the attributes and the index are from one list | `TestDeviceAttributesAreThoseOfTheListedIndex` |
| In a partition, `get routers` and `get links` called a working region offline | They took the answer of one controller | Each router and link has the presence of the controller that knows it best | `TestRouterHasPresenceOfControllerThatHearsIt` |
| So did the console's list *Offline* | `Search` asked one controller | If no controller hears every router that some controller hears, the client gathers what is online, and sends that with the search | `TestSearchTakesPresenceFromOtherControllers` |
| `get circuits` named controllers of v0.4.1 as silent | Their answer has no name | The client takes it from the certificate | None in the project: it needs the older program |
| `validate` refused `voter_placement: per_region` | It counted the controllers of an empty store | The offline check omits that setting | `TestCheckAcceptsPlacementWithoutControllers` |
| `--token-file` refused a byte order mark | It read bytes | It decodes text as a manifest is decoded | `TestTokenMayHaveByteOrderMark` |

**Cost.** A search now runs at every reachable controller, and three times in a partition.
