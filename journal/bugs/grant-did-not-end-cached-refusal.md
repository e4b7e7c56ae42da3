# Four grants did not take effect at once

**Found by** a tester (a model), with real processes and no fault.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| For 2 s after a grant of `use_router`, dials were denied in another router's name. | After a final refusal the client kept older refusals for 2 s. | A greater index ends them at once, one time for each final refusal. | `TestDialSucceedsAtOnceAfterRouterIsPermittedAgain` |
| A dial to a named host failed just after its bind policy returned. | That error never had a retry delay. | It has one for a host that a write has just permitted again. | `TestNamedDialSucceedsAtOnceAfterBindIsPermittedAgain` |
| After an `unblock`, a tunnel's list was stale for up to 32 s. | Its lookups kept their backoff. | A greater view index restarts the backoff of a denial. | `TestWatcherSeesChangeAtOnceAfterUnblock` |
| A tunnel never saw a service become addressable. | The comparison of lists omitted the field. | It has the field. | `TestWatcherSeesServiceBecomeAddressable` |

**Cost.** While writes continue, each dial of a client that may use no router asks all of its routers again.

**Wrong guess.** The first test passed without the fix. The 2 s began only once refusals with different indexes had caused a second round.
