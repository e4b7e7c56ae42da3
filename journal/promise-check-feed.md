# Checking the promises after the feed

**Problem.** In one day routers began to decide from a replicated feed, listeners became versioned records, hosts and routers learned to restart
with no controller, slow nodes were scored and dials hedged, lists came in pages, and `per_region` arrived. Each change had its author's tests,
mostly in the simulation. This check was written from the manual by someone who wrote none of that code, and runs real processes.

## Method

Five controllers, three transit and six edge routers run in a network namespace, with round trips of 4 to 64 ms between regions. 26 processes of load use only the executable,
the SDK and the API, and record every request and result. The record is checked afterwards against the faults' own record. A seed fixes the choices, not the timing.
The harness is an extension of an earlier one, and is not in this repository.

| Faults | |
|---|---|
| As before | Kills, pauses, empty disks, cuts of four kinds, drains, rotations of keys |
| Slow nodes | Stopped for 75 to 86% of each period of 0.1 to 0.7 s |
| Lossy lines | 2 to 20% of a node's packets |
| Restarts of routers and hosts | With no controller, or beside only controllers that missed the last edits |
| Old disks | Up to two controllers, and one with `per_region` |
| `per_region` (every third seed) | A region fails while the placement changes, or while a voter is being replaced |

Every fourth seed has limits of 10 s. Five clients and two hosts lose and regain their rights all the time, by a policy, an attribute, `blocked` or `block`.
Every write also changes what two watchers may list, and in odd seeds that list has two pages.

| New check | Requires | Planted errors found, in one run |
|---|---|---|
| List state, index, age | A list equals the committed state at its index. The index never falls. A healthy cluster's list is under 6 s old | 209, 1, 27 |
| Idempotent | A second host gets only the early data, and never an EOF. All other data reaches one host once | 1,933 |
| No false denial, lasting grant | A right that every router has had is never denied, under any fault | 1,401, 12 |
| Known denial | An ingress that has had a revocation for 3 s opens nothing, also after its restart | 964 |
| Limits | No dial reaches a host after its session's expiry, or after both limits since its revocation | 3,602, 427 |
| Other host, host regained | A host's revocation fails no dial beside a permitted host. A host serves 4 s after its right returns | 11, 5 |
| Restart | With no controller, dials succeed 9 s after a restart of routers or hosts | 388 |
| Slow only | While nodes are only slow or lossy, no stream is reset, and a dial at worst times out | 1,770 |
| F4 | With `per_region`, writes and linearizable reads work 4 s after the loss of one region | 255 |

The errors were planted in the record, not in the product. The 14 earlier plants were still found.

## Runs

60 runs of 150 to 260 s injected about 865 faults. **No run lost an acknowledged write, gave a wrong read or list, altered or repeated data, or let a revoked identity past a bound.**
The first run of seed 1008 ended without quorum, so its record was not checked.

| Commit | Seeds |
|---|---|
| 6e4d4c1c | 1002, 1004, 1005, 1007, 1008, 1010, 1012, 1019, 1022 |
| 66c09bc9 | 1013, 1014, 1016, 1017, 1020, 1024, 1028, 1030, 1034 |
| 44757e51, 56f25df5 | 1036, 1040, 1044, 1050, 1052 |
| cfef2437 | 1044, 1050, 1053 to 1059, 1061 to 1065 |
| 47bd3f8e | 1066, 1068, 1071, 1074 |
| d7032aa2 | 1044, 1075, 1077, 1080, 1082 |
| e1a17183 | 1056, 1058, 1062, 1083, 1084, 1085 |
| 0e6f6f58 | 1008, 1059, 1087 to 1090, 1092, 1093 |

They checked about 159,000 acknowledged writes, 111,000 reads, 50,000 lists, 758,000 accepted streams, 912 further copies of idempotent requests, 42,000 dials after a known denial,
11,000 after both limits, 8,500 after a restart with no controller, and 9,700 operations after the loss of a region. Not covered: reboots, old disks of routers, staff, `tunnel`, overload and nodes of v0.4.1.

## Finds

- **Two voters and a lost disk end quorum although four controllers are intact** (seeds 1008 and 1056). One region's voter is away for 5 s and is demoted. Another voter
  then starts on an old disk. The first one's return does not help. That is the stated cost of [demoting first](voter-placement.md). In 1056 a forced recovery lost no write.
  In 1008 the logs advised that recovery, but `cluster status` advised to start controllers that were running, or `trust-disk`. That is fixed: in the repeat of 1056 it named the recovery.
- **A dial in flight when its only host is revoked can end with `PERMISSION_DENIED`** (1013, 1050 twice, 1087), although the client has its right. A close does not say
  whose right has ended, and a dial's second denial is final. Beside a second host it never happened, because the first denial excludes the listener.
- **Streams were reset for 3 s after an `unblock`** (1034), at an ingress that reached only the minority which held the pending block. That is the known limit of a restored permission
  in a minority. It ended when the router reached a current controller, 9 s after the cut and before its repair.

## False reports

| Seed | Report | Why it was wrong |
|---|---|---|
| 1004 | A stream stalled with its path intact | It counted from the local connect to `proxy`, whose dial had not succeeded |
| 1019 | Access 19 s after a block | The open had waited in a paused transit router, and arrived after the next grant |
| 1028 | Streams reset with their path intact | Their ingress had been killed after the session's expiry, so they could not resume |
| 1002 | Two routes shared a transit router | 3 s after the start |
| 1036 | A circuit had no end event | Its starved owner was killed 9 s later, and recorded `dropped` |
| 1050 | A stall although the site had a direct link | Every transit router was slow, and none was gone |
| 1054 | Early data had an unknown outcome | Its host's site had been cut off 0.6 s before |
| 1064 | A host kept a stream for 55 s | Its router was paused before it had accepted the stream |
| 1017, 1024, 1034 | No other host | A newer checker read a record that had no second host |

## Time limits

The machine's load average was 100 to 390 on 32 cores, and one run needs 2. Many of the first 41 runs missed a time limit: a healthy cluster refused writes, a stream stalled for over a second,
or a controller took over 4 s to start. A timer's lag in one process explained only some, so later runs also sampled each process's wait for a processor, summed over its threads.
It was 2.5 to 10 s a sample during those misses, and three separate clusters missed in the same ten seconds. Five of the worst seeds (1044, 1056, 1058, 1059, 1062) passed with the same settings on a quieter machine and a later commit.
So did 18 of the last 19 runs. The other misses were not repeated one by one.

The exception is seed 1092, in which the only running controller's API answered the writer nothing for 3.5 s. The writer's own timeouts of 3 s fired late, one of them by 24 s,
and that controller answered the routers' logins within a second throughout. That points to the starved writer, and does not prove it. A 61st run repeated that seed and commit on a quiet machine, and passed.

In 1007, 1019 and others, the streams of a device that was free to choose among sites stalled for up to 3.5 s when a site was cut off. The check fails at 4 s.

## After renewed sessions, suspended streams and addressable services

The check was repeated after the changes to session renewal, the relay, shared writes, lost egresses, idle devices and addressable services, by someone who wrote none of them.
Seeds from 2102 add to the load and the faults:

- Two hosts bind one addressable service, which the SDK's clients dial by name. A third addressable host loses and regains its right to bind.
- All services but one have a `resume_timeout_ms` of 60 s, and three clients at a time are paused for 8 s or more.
- A named dial must reach only that host, and a host must see its caller's name. One planted error of each kind was found.

| Commit | Seeds |
|---|---|
| 65569369 | 2001 to 2004, 2102, 2103, 2202, 2203 |
| fc0bdc14 | 2104 to 2106, 2204 |
| 4a59bdff | 2001, 2107, 2108, 2208, 2209 |

17 runs of 150 to 200 s injected about 200 faults. **No run lost an acknowledged write, gave a wrong read or list, altered or repeated data, reached a wrong host, or let a revoked identity past a bound.**
They checked about 40,000 acknowledged writes, 26,000 reads, 13,000 lists, 205,000 accepted streams, of which 35,000 were named, and 11,000 dials after a known denial.
Not covered: renewals by a check of their own, the revocation of a paused client, the bulk connection by a check of its own, and the list above.

| Seed | Report | Cause |
|---|---|---|
| 2102 | 730 circuits had no end event | The checker compared `SERVICE@HOST` with the log's service |
| 2103 | A losing copy of an idempotent request read an EOF | The TCP server's writer had consumed the reset |
| 2202 | A message stalled with every router running | Both routers of its site had lost their disks with no controller. The stream resumed after the controllers' return, 69 s later, with every byte |
| 2103 | A stream to a cut-off site stalled for 8 s | Its client also dialed the other partition, and changed its ingress about once a second. Seed 1087 shows the same changes on 0e6f6f58 |
| 2102 | A connection through `proxy` was reset after 16 s | It began 0.2 s before one of its two hosts was cut off. A later run repeated that with the SDK, whose error gave the cause: the host had confirmed the dial, and was then offline for over 15 s. The record named no host, because the first bytes never arrived |

Only four runs passed every check: 2106, 2107, 2108 and the repeat of 2001. The others shared their cores with other clusters, and missed time limits, mostly with a wait for a processor of 2 to 6 s a sample:
a healthy cluster refused writes, a stream stalled for seconds, or a controller took 4.3 s to start. Those misses were not repeated one by one. The first run of 2001 also missed F4 for 26 s beside a slowed voter.
Its repeat made no check of F4, so that miss was [explained only later](slow-leader.md). The 761 checks of F4 in three other runs passed.

### The narrowed checks

Each was undone in turn on seven records: 2004, 2102, 2202 and four of the first series.

| Narrowing | Findings that it hid | Verdict |
|---|---|---|
| The 10 s bound of a revocation needs an informed router on both the first and the last route | 0 | Justified for a stream that moved, because the record has no time of the move. Requiring it of either route also found nothing |
| An open that arrives after the next grant has begun is skipped | 0 | Justified: it may be permitted |
| Stalls and resets are excused after a grant in an unhealthy cluster | 2, the known issue of seed 1034 | Too broad: the excuse outlasted the repair. It now ends once the cluster has been healthy for 6 s |
| With short limits, they are excused after a fault of the data plane | 22 in seed 2004, whose ingresses were killed after the sessions' expiry | Too broad: any fault since the dial counted. Now only those since the cluster was last healthy count |
| Disjoint routes are not required in the first 20 s | 2, at 2 s | Justified: every fault gets the same 20 s |
| A missing end event waits out starvation | 0 | Justified: it still needs a crash and a `dropped` event |
| A host's 50 s count from its accept, and end with its router's exit | 0 | Justified: it cannot time a stream that it does not have |

The two tightened checks found nothing new in the seeds from 2102.
