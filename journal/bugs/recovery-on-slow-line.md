# A recovery timed out while a survivor's log was in transit

**Found by.** A model checking a record of clients' requests.

**Symptom.** Two survivors held an uncommitted write of 12 MB, on a line of 8 Mbit/s. Every `cluster recover` ended with "did not supply its log within timeout=10s".

**Cause.** Only a snapshot's transfer extended the timeout, and each attempt started the transfer again.

**Fix.** The recovery sends barriers to the survivor that it waits for. While one waits behind that survivor's entries, the timeout does not run, for up to 10 minutes.

**Test.** `TestRecoveryWaitsForALogOnASlowLine`.

**Cost.** The tail is still sent whole, even to a controller that holds it.
