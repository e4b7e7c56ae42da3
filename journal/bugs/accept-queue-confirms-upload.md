# `Listener.Close` discarded a confirmed upload

**Found by** a model testing the SDK and the connectors. It was a lead from reading the code. In a test, `Shutdown` returned nil for an upload that was still in the accept queue when the listener closed.

**Cause.** The host acknowledged the end of a stream that no program had accepted.

**Fix.** The host acknowledges the data, and withholds the acknowledgment of the end until `Accept`. The client's `Shutdown` waits, and reports the reset.

**Rejected.** Letting `Accept` return such streams after `Close` would not help a program that stops accepting.

**Test.** `TestUploadInAcceptQueueIsNotConfirmed`.

**Cost.** `Shutdown` waits for the host's `Accept`. Such a stream keeps its circuit until then, and its client probes it.
