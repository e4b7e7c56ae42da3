# A refused dial never tried a host that had started later

**Found by** a model testing `proxy` and `host` with real processes.

**How it showed.** In a rolling restart of two hosts, up to seven connections in a row were reset by one host, while the other had been online for 20 s.

**Cause.** The dial ended once every listener of the device's cached offer had refused. That offer was refreshed only after eight uses.

**Fix.** Such a dial first asks for one more offer, past the ingress's cache, and tries any new listener.

**Test.** `TestRefusedDialTriesHostThatStartedAfterItsOffer`.

**Cost.** A final refusal takes one more round trip: to a controller at most once a second for each service, and otherwise to the ingress.
