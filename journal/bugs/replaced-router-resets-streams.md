# Replacing a device's only router reset its streams

**Found by** a model reviewing the fixes of streams. A policy gained `edge-2`, and `edge-1` was then deleted. Every stream was reset, although `edge-2` was permitted.
That was a regression of [the immediate reset at a removed router](revoked-router-slow-reset.md). An edit that swapped the two routers in the policy had the same effect before that fix, and also denied dials.

**Cause.** The client took its list of routers for complete. It learns of a newly permitted one only within a minute.

**Fix.** When its last known router refuses it, the client fetches the directory, and fails its calls and streams only if that names no other router. A client that knows every router of its `WithRouters` does not wait.

**Test.** `TestRefusalOfLastKnownRouterWaitsForDirectory`.

**Cost.** With no permitted router left, the reset or denial comes one request to a controller later, and at most 1.5 s. A client that gets no directory within that time still resets its streams.
