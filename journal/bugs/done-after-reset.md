# `Done` stayed open after a reset

**Found by** a model testing the SDK, `proxy` and `host`. With one byte of a complete request unread, `Err` was set and `Done` stayed open.

**Cause.** The relay needed that delay in order to deliver the request, and shared the channel with programs.

**Fix.** `Done` closes at each reset. The relay learns from the error whether the input is complete.

**Test.** `TestCompleteInputSurvivesReset`, which had required the delay.

**Cost.** None.
