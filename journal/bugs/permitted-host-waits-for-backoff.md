# A host that was permitted again stayed unbound for up to 32 s

**Found by** models testing the operator's tools and a recorded load.

**How it showed.** After `unblock`, or after its bind policy was applied again, dials to a running host got `NO_TERMINATOR` for 4 to 28 s.

**Cause.** A denied bind was repeated only on the background backoff, which no change of configuration reset.

**Fix.** A host that has been denied watches the view index, and repeats its denied binds with a new backoff whenever that rises.

**Test.** `TestDeniedHostBindsJustAfterItsGrant`.

**Cost.** A denied host repeats its binds after every write to a service, a policy or an existing identity. The service still returns only when its host has bound, up to about 2 s after the write.

## Staff hosts

A model testing access and credentials found that a staff host still needed 8 to 15 s after `unblock`. Its binds need a session, and its denied login kept its own backoff.
That now starts anew too, at the cost of one login for each such write while the host is denied. `TestStaffHostLogsInJustAfterUnblock` fails without it.

## The first dial after the grant

A model checking a record of clients' requests found that a dial just after the write still got a final `NO_TERMINATOR`, in about 1 of 10 tries. A dial repeats that error for 300 ms, and the host may hear of the write only with the next status, 500 ms later.

A controller now remembers each removed terminator that policy denies, by the service's name, for up to 16,384 of them. The write that permits one again counts as the loss of a listener, so `NO_TERMINATOR` has a retry delay for 10 s.
A retry delay after every grant was rejected, because a new service with no host must fail within 1 s.
`TestDialWaitsForHostThatIsPermittedAgain` fails without the fix, for a policy, a block and a recreated service. `TestDialWaitsOnlyAfterGrantToRevokedHost` shows its bounds.

If the host has exited meanwhile, dials in those 10 s wait before they fail.

## After a controller's restart

The set was only in memory, so a controller that had started since the revocation gave a final `NO_TERMINATOR` to 5 of 10 such dials in the simulation.
A revocation leaves the host's terminator records in the configuration. At the end of its warm-up, a controller now adds each record that policy denies, at the cost of one scan.
`TestRestartedControllerKnowsRevokedHost` fails without that, for a policy and for a block.

The deletion of a service deletes its records, so nothing tells a restarted controller that a recreated service had a host. `TestKnownIssueRestartedControllerForgetsHostOfDeletedService` shows that.
