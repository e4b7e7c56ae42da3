# Cluster time and the lease after a restart

**Problem.** Token expiry and a rebooted member's lease need a time that one wrong wall clock cannot move.

**Follower estimate.** A ReadIndex reply bounds the leader's time between the request's sending and the reply's arrival. Taking the
midpoint each time would make the estimate jitter with every slow reply, so a follower moves only when it is outside the bounds.

**Slew** is 0.1%, which is 1.2 s over both limits and so within their 3 s of slack each. With 5 s limits the proportional slack would be
25 ms, less than the 35 ms error between regions, so slack is at least 100 ms.

**Wrong guesses, all found by simulation:**

| Guess | What happened | Now |
|---|---|---|
| Wall clocks in the periodic status are fresh enough for a cold start | A status queued during a 10-minute suspend started cluster time 10 minutes late | A cold start uses only replies to a nonce, at most 500 ms old |
| Only a member with a stored lease needs to ask routers | A rejoined or recovered member took its own stepped wall clock while routers knew the time | Every start without cluster time asks |
| Cluster time always arrives together with an age | A leader's reply gave the time, the link was cut before the entry was applied, and the member refused logins within its lease | Any first time from a peer also dates the stored lease |

A load test then showed connects failing after all five lost power: `LEASE_EXPIRED` is final for a client, and the age was only
unknown for the moment. A rebooted member now answers `NOT_READY` for up to 8 s first.

**Not solved.** With no router's time and one or two wall clocks, a cold start cannot tell which is wrong. The simulation steps wall
clocks only when a router knows the time or five voters are intact.
