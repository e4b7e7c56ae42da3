# A client that was paused gave up without asking a second controller

**Found by** CI. `TestRefusedReadDoesNotWaitForASilentController` failed once with `UNAVAILABLE`, "no response", after 879 ms.

**Symptom.** One controller fell silent with the request, and the client's process stood still for about 700 ms. A linearizable read then got `UNAVAILABLE` and a write `OUTCOME_UNKNOWN`,
although another controller could have served them. With `SIGSTOP` for 600 to 700 ms at random times, the test failed in 5 of 80 runs with the same message.

**Cause.** A pause of the client does not count as a controller's silence, but it did count toward the request's deadline, except for 200 ms after it.
Finding a controller silent takes those same 200 ms, so the deadline passed just before the second controller would have been asked.

**Fix.** While only one controller has been asked and others remain, a pause moves the deadline by its own length, but to no more than 500 ms after it: enough to find the silence, and to get another answer.

**Cost.** Such a client may report a refusal up to 300 ms later than before. A client that is never paused for over 100 ms is unaffected.

**Tests.** `TestPausedClientAsksAnotherController` failed for every pause from 750 ms. The package's tests of failover now run under `testing/synctest` on a network in memory, so the machine's load cannot change their result.
They used to excuse a starved process, or to repeat a request up to 100 times until one passed. Each now requires the right result of one request.
