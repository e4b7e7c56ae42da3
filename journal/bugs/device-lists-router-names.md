# Any device could list the names of all routers

**Found by** a model reading the API. `GetDirectory` named each router ID that the caller sent, 64 at a time, although a device may not list the configuration.

**Cause.** The lookup, which `ping` uses for a circuit's path, had no check.

**Fix.** It names only a router that the caller may use, a transit router, or one that hosts a service which the caller may dial.

**Test.** `TestDeviceLearnsOnlyTheNamesOfRoutersOnItsPaths`.

**Cost.** `ping` prints `#ID` for a hosting router whose terminator the controller has not heard of.
