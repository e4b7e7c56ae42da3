# An overloaded router admitted new opens while thousands waited

**Found by** a benchmark of overload.

**How it showed.** A transit router needed 6 to 15 s to recover from ten times its load, and dials failed at their deadline instead of being refused.

**Cause.** An open that has waited 0.2 s moves to a background queue. The level saw only the first queue, found it empty, and fell, so the background queue kept filling and dropped opens after 5 s.

**Fix.** The level counts both queues. In eight simulations of transit routers or egresses at ten times a capacity of 200 a second for 12 s, the dials that ended in `OUTCOME_UNKNOWN` fell from 4,473 to 527 of about 190,000, and the longest stall from 1.3 to 0.5 s. Transit routers recovered in 1 to 5 s instead of 2 to 8, and egresses in 0 to 10 s instead of 5 to 13. [The rest is open](overload-still-open.md).

**Test.** `TestLevelLastsWhileShedTasksWaitInOverflow`.

**Cost.** More dials are refused while the backlog drains. It has not been measured on real routers.
