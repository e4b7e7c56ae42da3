# One refused command printed six denials

**Found by** a model testing the access log.

**Cause.** Only the requests of routers and blocks had an operation ID. A command asks several controllers, and each records its denial.

**Fix.** A client sends one random number with all of its requests. The caller chooses it, so it joins only events within 5 s, and every event is still stored.
An ID made from the caller's name was rejected: it would print two commands as one.

**Test.** `TestDenialsOfOneClientAreListedOnce`.

**Cost.** One request header.

## The fix hid separate calls

**Found by** a model reviewing the fix: `TestEventsOfAllControllersArePagedOnce` listed 3 of its 12 denials. No release had it.

**Cause.** The number was the client's, so all denied calls of a long-lived client within 5 s printed as one.

**Fix.** Each call draws a number, unless its context has one. The CLI gives a command's context one.
