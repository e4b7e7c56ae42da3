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
- **Seed 81 still fails,** with 8 requests of up to 1.2 s. One member had a full disk, so the leader could confirm its majority but not commit. The answer was `STALE_REPLICA`,
  and it seems that two controllers each waited before giving it. Not trying the second would fail writes that a healthy cluster with one lagging member can serve, so this is not fixed.
