# Opens that waited for credit were never shed

**Found by** a model that read the code. Of 500 opens behind a silent host, none was shed, and 200 still waited after 30 s. The documented limit is 5 s.

**Cause.** A credit measures waits on a clock that only answers advance, so that a stall is no standing queue. The deadline used that clock too.

**Fix.** The deadline is in real time. The level still follows the other clock.

**Test.** `TestTasksThatWaitForSilentServerAreShedInTime`.

**Failed attempts.**

- Refusing the whole queue once its listener is silent. A refusal ends a `DialEarly` with `OUTCOME_UNKNOWN` if another host exists, although a short stall would only have delayed it.
- An open that gets credit and then waits for a controller takes none, so a whole queue can leave together. Having it ask for credit again would repeat the controller's call at each pass while tickets are not cached. That was not run, and the burst remains.
