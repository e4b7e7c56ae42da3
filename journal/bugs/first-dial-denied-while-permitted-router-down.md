# A forbidden router denied a first dial while the permitted one was down

**Found by** a model, as the case that [an earlier fix](forbidden-substitute-resets-streams.md) left.

**Cause.** Only the router of the last answered circuit counted as an alternative while it failed.

**Fix.** Before its first circuit, a device counts each router that has not refused it and that no lookup has omitted.

**Test.** `TestFirstDialWaitsForPermittedRouterThatIsDown`.

**Cost.** A new process that may use no router waits for its deadline while one of its routers is down.
