# The console's *Load* counted connects twice, and omitted lost circuits

**Found by** a tester (a model), in the browser.

**How it showed.** After the restart of one controller it showed 339 connects for 186. After the death of an ingress with 20 streams it showed no aborted circuit.

**Cause.** An ingress repeats its recent events to a new owner, and the client added up the controllers' counts. The counter ignored the phase `lost`, and forgot a circuit at its end.

**Fix.** Each controller names the ingresses that it has counted. If two name the same, the client asks again for the hashes of those circuits, and subtracts the duplicates.
A lost circuit is aborted unless its end is logged or its ingress runs again.

**Cost.** For a period with a change of owner, the access log is read twice. Beyond 524,288 such circuits at one controller, the page says that some may count twice.

**Test.** `TestServiceCounterCountsEachConnectOnce`, `TestCircuitThatTwoOwnersLoggedCountsOnce`.
