# An unrelated revocation kept a host from reconnecting with no controller

**Found by** a model reviewing the failover fixes with real processes.

**How it showed.** A host lost its bind policy for another service. 10 s later every controller died, and the host's LAN failed for 12 s. It could not bind its own service again.

**Cause.** A router drops the retained answer to a bind at any revocation that names the service, the host or the router. It asked the host for a new bind only in the first case, and otherwise had no answer until the next regular one.

**Fix.** In the other cases the host binds again once the router's own check has allowed its terminator.

**Test.** `TestHostReconnectsAfterLosingAnotherPermission`.

**Cost.** One bind for each terminator whose host or router a revocation names.
