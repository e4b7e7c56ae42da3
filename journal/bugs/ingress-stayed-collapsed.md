# An overloaded ingress stayed collapsed

**Found by** a model that reviewed the release under load.

**Symptom.** A burst of 3 s stopped an ingress for 11 to over 60 s, and ended established streams.

**Cause.** Two refusals counted as a start, so whole batches started nothing, and the opens behind them expired too. A round of seconds counted as 100 ms of waiting, so a full node served opens whose devices had long repeated them.
Its [links were also starved](flood-starved-links.md).

**Fix.** A source's expired tasks are shed together, under a separate budget. A full node has real deadlines, and refuses at once what it cannot serve in time. Recovery took 3 s in one run.

**Tests.** `TestSlowServerStartsLiveTasksSoonAfterBurst`, `TestFullServerCountsLongRoundsAsWait`.
