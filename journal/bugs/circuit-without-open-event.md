# Long circuits had an `end` and no `open`

**Found by:** A model checking a recorded history.

**How it showed:** In one recorded run, 116 circuits of over 600 ms had no `open` event. The run was not repeated.

**Cause:** By reading: a circuit that opens and ends while no owner answers is reported only as ended.

**Fix:** The owner stores the `open` too, if the router says that it was unreported and the circuit outlasted the report interval.

**Test:** `TestLongCircuitThatEndedUnreportedHasOpenEvent`.

**Cost:** One more event for each such circuit.

## The rest of it

**Found by** a model testing the access log: 11 of 300 circuits of 0.7 s had no `open` when the line to their owner was cut.

**Cause.** The router decided at the close that an unanswered report would be applied. It never was. Nor was the open of an ended circuit repeated if its owner had acknowledged it and then failed.

**Fix.** The router decides again for each new owner, by the rule that it uses for open circuits. The script then missed 0 of 300.

**Tests.** `TestSuccessorGetsEveryOpenThatMayNotBeStored`, `TestRepeatedOpenOfAResetCircuitIsStored`.
