# A device's search went on at the other process

**Found by** a model, from reading the code.

**Symptom.** If one process denied a covered name to a device, or lost the query, and the other got the next query of that search, the device's search domain could give a wildcard's address.

**Cause.** A process knows only the lookups that it has denied itself, and not the search domains of other machines.

**Fix.** For as long as a search may last, a process that has just taken over fails every address query of another machine that starts with a covered name.
The tunnel notices a takeover by a gap in the renewals of its lease. The resolver process beside an attached tunnel notices one by a gap in its queries.

**Rejected.** Failing such names always would break `corp.example.au` beside a covered `corp.example`. Probing the suffix for a wildcard would break every provider that names its customers' hosts after their domains.

**Cost.** Such a real name fails for 5 s after a takeover, and after each 3 s without a query while the tunnel is paused.

**Still open.** An alias of a covered name is known only from its reply, so its search can still span a takeover.

**Tests.** `TestSearchOfOtherMachineEndsAfterTakeover`, `TestSearchOfDeviceEndsAfterEachTakeover`.
