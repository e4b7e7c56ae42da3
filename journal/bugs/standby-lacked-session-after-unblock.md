# After a block and an unblock, the standby had no session

**Found by** a model checking a record of clients' requests.

**How it showed.** A device dialed for 20 s after its `unblock`. Then every controller and its ingress died, and each dial through the standby failed.

**Cause.** The block ended the standby's confirmation. Only an open or a new token had it checked again, and a standby gets no open.

**Fix.** An ingress remembers the index at which a session was denied. Until the token expires, each later change of the view index has the token confirmed again, at the pace of the sessions that may have gained a service.

**Test.** `TestStandbyRegainsSessionAfterUnblock`.

**Cost.** While a blocked device stays connected and its token is valid, each write to a service, a policy or an existing identity can cause one more check, and so one denial event, at each of its routers.
