# `proxy` and `host` exited on errors that pass

**Found by** a model reading every exit of these commands, after a UDP `proxy` had vanished once in `TestPromises`, seed 3002. That run kept no log, so none of the causes below is known to be its cause.
It named no `--router` and logged to a file, which leaves the first cause and a collision on its ephemeral port.

| Cause | Fix | Test |
|---|---|---|
| Any error of a UDP read, and any error of an accept except a lack of descriptors, ended `proxy`. | It logs the error, and tries again until the socket is closed. | `TestForwardDatagramsOutlastsReadErrors`, `TestForwardOutlastsAcceptErrors` |
| A `--router` that the controller had not heard from since its own start gave `NOT_FOUND`, as a misspelled one does. That ended `proxy`, `host` and `tunnel` if the identity file lacked its address. | A permitted router with no address gives `UNAVAILABLE`, which is retried. A controller always lists a requested one. | `TestPermittedRouterWithoutAddressIsAwaited` |
| A staff identity's `host` exited at its start if the lease had expired or the provider was unreachable. | Only a verdict on the bind counts toward its exit. | `TestHostRetriesTransientBindFailure`, `TestLoginErrorWrapsFailureOfIDTokenSource` |
| SIGPIPE ended the process at its next log line once the log's reader had exited. Routers, controllers and `tunnel` did the same. | These commands receive the signal, and lose only the line. | `TestHostAndProxyOutlastReaderOfTheirLog` |

**Cost.** A `host` whose saved login has expired now logs that and waits for a new one. `Roam` to a router with no known address waits until its context ends.
