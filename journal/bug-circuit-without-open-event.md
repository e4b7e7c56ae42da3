# Long circuits had an `end` and no `open`

**Found by:** A model checking a recorded history.

**How it showed:** In one recorded run, 116 circuits of over 600 ms had no `open` event. The run was not repeated.

**Cause:** By reading: a circuit that opens and ends while no owner answers is reported only as ended.

**Fix:** The owner stores the `open` too, if the router says that it was unreported and the circuit outlasted the report interval.

**Test:** `TestLongCircuitThatEndedUnreportedHasOpenEvent`.

**Cost:** One more event for each such circuit.
