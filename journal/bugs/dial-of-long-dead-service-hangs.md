# A dial waited for a host that had died minutes before

**Found by** a model reading simulator runs, as dials that took 10 s long after a service's last host had died.

**How it showed.** A host died together with its routers. Up to 7 minutes later, the first dial through each ingress ran into its deadline, and with early data ended in `OUTCOME_UNKNOWN`.
`NO_TERMINATOR` is promised within 1 s. It took a client that had dialed the service before.

**Cause.** An ingress keeps a lost listener until it expires, because the controller may be the one that is cut off. It had not probed one without circuits,
and so passed on the open of a client that still had the old offer. An open that has left can only wait.

**Fix.** An open to a listener that has been lost for over 5 s waits for a probe. If that fails, the open is refused as unsent, and the client asks again.

**Test.** `TestDialOfLongDeadServiceFailsPromptly`. 18 of its 30 cases failed without the fix.

**Cost.** If such a listener is alive, the first dial to it takes one more round trip.
