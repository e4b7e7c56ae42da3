# Takeover of everything at once, or only when a path breaks

## Problem

A dead owner leaves over a million circuits, and nearly all of them need nothing from a controller. Delegating them all
loads the survivors just as a login storm arrives.

## Options

- **At once** (main). The ingress changes every orphan's owner on detection, and sends the delegations within 2 s.
- **On path break** (`cac3787`, reverted by `1392c7f`). A silent owner keeps a circuit until its path or its backup breaks.
  The ingress then delegates that one circuit. A responsive owner that is stale or lagging still loses everything at once.

## Results

The [method](repair-pacing.md#method) is shared. Times are in ms, and latencies are p99 / p99.9.

| Build | Seed | T1 warm | T1 cold | Warm, 5 s after the fire | Warm, transit deaths | T3 | T4 p50 / p99 | CPU s | RSS MiB | Verdict |
|---|---|---|---|---|---|---|---|---|---|---|
| main | 11 | 161 / 280 | 238 / 313 | 156 / 237 | 277 / 316 | 3582 | 668 / 795 | 22.3 | 88 | pass |
| main | 12 | 173 / 185 | 207 / 231 | 136 / 162 | 180 / 197 | 3534 | 700 / 783 | 22.9 | 89 | pass |
| main | 13 | 136 / 253 | 160 / 226 | 137 / 190 | 180 / 278 | 3539 | 673 / 816 | 24.1 | 90 | pass |
| main, repeat | 11 | 174 / 287 | 246 / 320 | 144 / 182 | 280 / 312 | 3556 | 733 / 820 | 21.9 | 88 | pass |
| main, repeat | 12 | 156 / 182 | 212 / 230 | 146 / 220 | 178 / 185 | 3615 | 682 / 753 | 23.4 | 88 | pass |
| main, repeat | 13 | 156 / 283 | 212 / 326 | 140 / 153 | 263 / 293 | 3545 | 702 / 873 | 25.3 | 90 | pass |
| on path break | 11 | 163 / 284 | 254 / 321 | 156 / 209 | 279 / 289 | never | 700 / 800 | 22.1 | 89 | F2 not run |
| on path break | 12 | 145 / 278 | 208 / 313 | 141 / 213 | 251 / 288 | never | 662 / 798 | 22.3 | 88 | F2 not run |
| on path break | 13 | 175 / 289 | 233 / 317 | 138 / 166 | 277 / 470 | never | 692 / 1088 | 24.5 | 86 | F2 not run |

F2 allows 60 s, so these short runs cannot judge the variant. It saves little work here: it delegated 53,423, 52,643, 51,205
circuits, against 60,551, 59,623, 60,441. With 12 transit routers, two deaths touch most paths or backups. With
60 it would save more.

## Revocation

Only an owner revokes a circuit promptly. This run uses the population of `stale-minority.yaml` with the default limits, for 135 s.
The central and west controllers die at 3 s, so quorum holds. Identities are deleted at 8 s and a policy at 9 s.

| Build | Seed | Seconds from revocation to close, for each stream | Verdict |
|---|---|---|---|
| main | 11 | 0.0, 0.0, 0.0, 0.0, 0.0, 0.0 | pass |
| main | 12 | 0.0, 0.0, 0.0, 0.0, 0.0, 0.0 | pass |
| main | 13 | 0.0, 0.0, 0.0, 0.0, 0.0, 0.0 | pass |
| on path break | 11 | 0.0, 0.0, 55.9, 55.9, 117.2, 117.2 | P4 and F2 failed |
| on path break | 12 | 0.0, 0.0, 3.4, 4.4, 90.3, 91.3 | P4 and F2 failed |
| on path break | 13 | 0.0, 0.0, 23.0, 24.0, 24.1, 67.9 | P4 and F2 failed |

Without a live owner, a revoked stream lasts until its egress's next revalidation, up to 2 minutes later. The promise is 10 s.
The variant also fails `TestRevokeNeedsCurrentOwnerAndEpoch`, because the silent owner is never replaced. The deterministic
ownership simulation passes with it, so that simulation does not guard this bound.

## Decision

Takeover at once stays. The variant gains nothing measurable in latency, CPU or memory, and breaks the revocation bound in every run.
To restore the bound, the ingress would have to send every orphan's access to a live controller, which is most of a delegation.
The cost of the 2 s spread is in [repair pacing](repair-pacing.md).

## A wider window of reports

At full scale a takeover takes 2.8 (3.1) s of the 3 s allowed. The guess was that the largest ingresses wait for round trips, with 4 reports of 1,024 circuits in flight.
With 50,000 circuits at three ingresses and only the west's controller left, a window of 4 took 1,460 ms and one of 16 took 1,443, in one run each. It stays at 4.
About 1.25 s of that is detection. A shorter one would move circuits at each pause of a controller, and was not tried.

## A takeover after an outage

In two seeds of the simulation a takeover took over 3 s, because the owner had just been unreachable for a few seconds. The late answers to that outage's probes had counted as round trips,
and lengthened the detector's timeout. A request that was sent before a silence now gives no sample. A controller that is only slow still sends statuses, so its latency is still measured.
