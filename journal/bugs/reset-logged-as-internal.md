# A program's reset was logged as `INTERNAL`

**Found by** a model testing the access log.

**Cause.** An end that aborts a stream gives a cause with no error code, which the wire format turns into `INTERNAL`. No router ends an open circuit with that code for a reason of its own.

**Fix.** The access log calls it `RESET`. The wire format stays, because the two ends act on its codes.

**Test.** `TestRepeatedOpenOfAResetCircuitIsStored`.

**Cost.** `reason` has a new value.
