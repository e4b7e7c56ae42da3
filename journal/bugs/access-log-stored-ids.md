# A controller that was behind stored IDs in place of names

**Found by:** A model testing the access log and the operator's diagnostics.

**How it showed:** An owner that was cut off from its peers stored the circuits of a new identity and service as `#3` and `#2`. `audit --subject` never found them.

**Cause:** Names were resolved once, from the owner's state at the time of the report.

**Fix:** An unresolved object is stored with the name hash that the router reports. A search matches that hash, and each read resolves the name again. Refusing the report was rejected, because a lone survivor must take over circuits that it is behind. Holding the events in memory was rejected, because a crash would lose them.

That left `#ID` in `get circuits` and in a following `audit` while the owner was behind. The Go client now asks the other controllers with `ListNames`. An event passes the hash too, so that it gets no name of another history.

**Test:** `TestCircuitOfLaterStateIsFoundAndNamed`, `TestCircuitOfLaggingOwnerGetsNamesFromOtherController`, `TestEventGetsOnlyNamesThatMatchItsHashes`.

**Cost:** One more request for each batch with an unknown ID. An `audit_file` that receives the event before the controller catches up still shows `#ID`, with the name's hash. `TestKnownIssueAuditFileOfLaggingControllerShowsIDs` shows it.
A controller that is cut off from its peers has only the ID and a 32-bit hash, so it can either write the line so or withhold it until the partition ends. A fix needs the names in each router's report, which was not tried.
