# A staff host repeated its binds with a refused token

**Found by** a model testing access and credentials with real processes.

**How it showed.** `session_ttl` was lowered, and the router of a staff host restarted. The service stayed offline until the token's scheduled refresh, minutes later, and its streams were reset.

**Cause.** Controllers refuse a token that lasts longer than the present `session_ttl`. A refused dial or lookup causes a login, but a refused bind did not.

**Fix.** A staff host whose bind gets `UNAUTHENTICATED` discards the token and logs in, but not twice in a row.

**Test.** `TestStaffHostLogsInAfterRefusalOfItsToken`.
