# A dial stayed with a host that fell silent before `Confirm`

**Found by** a model testing the SDK and the connectors. The dial took 18 s although a second host was healthy.

**Cause.** One answer to the open disabled the dial's timeout for good.

**Fix.** Each repeated open starts that timeout again, and each answer stops it. A dial with early data still stays.

**Test.** `TestDialLeavesHostThatFallsSilentBeforeConfirm`.

**Cost.** None. Opens are repeated up to 2 s apart, which adds to the timeout if the host has been deciding for long.
