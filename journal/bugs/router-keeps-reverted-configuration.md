# A router kept a configuration that had been reverted

**Found by** a model checking recorded requests under faults.

**How it showed.** A router stayed drained after `undrain`, while it reached only a controller that had applied both writes at once.

**Cause.** A controller sent a configuration only if it differed from the last on that connection. The router held one from another controller.

**Fix.** The heartbeat has the index of the router's configuration. A controller that has not seen that index sends its later one.

**Test.** `TestRouterLearnsOfRevertedDrainFromAnotherController`.

**Cost.** One wire field.
