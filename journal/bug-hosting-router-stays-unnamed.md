# An event keeps the ID of a hosting router that its controller did not know (open)

**Found by** a model fixing the names of identities and services in circuit events.

**How it shows.** A circuit's owner is behind the creation of the router that hosts the service. The event's `host` is `#ID` for good.

**Cause.** The record has no hash of that router's name. Without one, a later lookup of the ID could name an object of another history.

**Not attempted.** A fix needs that hash in tickets and circuit records.

**Test.** `TestKnownIssueHostingRouterOfLaterStateStaysUnnamed`, an expected failure.
