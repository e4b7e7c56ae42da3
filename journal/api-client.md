# Which controller gets a write

**Problem.** A write must be refused with `NO_QUORUM` within 1 s when three of five controllers are silent, and `NO_QUORUM` must
mean that the write never applies. Any write that reaches a paused controller's socket breaks the second half: it may run when the
controller wakes.

| Option | Result with a silent controller |
|---|---|
| Try controllers in turn | One timeout for each, and `OUTCOME_UNKNOWN` |
| Send to all with one request ID | Fast, but always `OUTCOME_UNKNOWN` without quorum |
| Send on the first completed handshake | Right for a new process, wrong for a client whose connections are already open |
| Send where bytes arrived in the last 100 ms, else probe all first | `OUTCOME_UNKNOWN` if a survivor dies just after serving a read |
| Send where a write committed in the last 100 ms, else probe all first | `NO_QUORUM`, unless the write is in flight when the controller dies |

The first three were rejected on paper, not built. The fourth failed the outage test in 1 of 9 runs under `-race` on 2 cores. The last
costs an idle client one round trip and a busy one nothing. With three of five controllers paused on loopback, five `holdfast apply`
commands in a row exited with `NO_QUORUM` after 765, 213, 212, 212 and 201 ms (fourth option; a new process always probes).

**Slow or silent.** A 50,000-object transaction can take longer than any timeout that would detect silence within 1 s. So the client
probes on the same HTTP/2 connection while it waits, and measures silence from the probe. It asks a second controller after 200 ms
and reports `OUTCOME_UNKNOWN` after 750 ms. A controller that answers probes may take as long as it needs.
A 65 MiB request under `-race` on 2 cores once ended as `OUTCOME_UNKNOWN` after that much silence, in a test whose client and
controller share a process. Since then the client discounts its own pauses, and the controller refuses an oversized length unread.

**Which errors settle a write.** A denial from a second controller says nothing about an unanswered first attempt. Only errors from the
log carry an index, so the client treats those alone as final. Handlers remove the index from errors that they decide before proposing.

**Across processes.** Each CLI command is a new client. With memory alone, repeating `apply --request-id` would turn exit code 4
into 3, so unsettled IDs are stored with the highest index.

## Two ways to pass the promised second

`random-faults.yaml` found both.

- **A controller that died 250 ms into a write** held its client for 1,025 ms, because the 750 ms of silence counted from its last answered probe.
  A write now also ends at 875 ms if its controller fell silent before a refusal was due. The same seed then passed, with 951 ms.
- **Seed 81 failed,** with 8 to 12 requests of up to 1.25 s. The first guess was that two controllers each waited before they answered `STALE_REPLICA`. The history showed two other causes.

## Seed 81

From 39.7 s the majority was c1, c3 and c4, whose disk was full. c3 died at 43.5 s, and c4 was paused at 43.9 s.

**A full disk answers heartbeats.** ReadIndex rounds therefore succeeded while nothing could commit. Writes waited for up to 4 s and would have waited 15 s,
and reads at c4 waited 3 s for an index that it could not apply. The checker counts a full disk as a possible voter, so it saw only the tail of that wait.

| Option | Verdict |
|---|---|
| A member with a failed disk ignores ReadIndex | One line, but leases then end. Three disks that fill together would stop logins after 10 minutes. |
| End every write once a majority's disks are stalled for 2 s | Fails a large write on a slow disk that would have completed. |
| Refuse new writes then, but end one in flight only after a disk has returned an error | Chosen. It needs one more flag in the peers' status. |

**The client counted from the wrong moment.** c4 fell silent 390 ms after quorum was lost, before its own refusal was due, and the client then waited 750 ms more.
`computeSilenceLimit` and `isFailoverOverdue` covered this only for a request that had begun when quorum was lost. No timeout of silence can cover an older one:
it would have to be under 350 ms. So the answer to a probe now carries the age of the controller's last proof of quorum, and both rules became one deadline, 875 ms after that proof.
A second controller that has quorum extends it, where the old limit ended the write regardless.

On paper the deadline alone fails healthy writes when both the client and the controllers are 250 ms apart: a proof is then up to 650 ms old, and its report 225 ms more.
So it does not apply while the only controller that was asked is heard. Probes overlap, every 75 to 100 ms, so that "heard" means 200 ms at any round trip.

Afterwards seed 81 passed twice, with a slowest refusal of 737 and 901 ms, and seed 82 passed. A seed does not fix which controller a fault picks, so the scripted test of the full disk is the stronger evidence.
