# A forced recovery that connects do not notice

## Problem

After the [forced recovery at full scale](full-scale.md), 2,334 connects failed and all were slow for 25 s. The guess was that egresses held opens behind the revalidation.

## The cause, confirmed

The data-plane simulation got a model of a recovery, and a delay for the requests of a controller's last class. One client dials from its ingress's cache, 2 s after the recovery.

| Delay of the last class | Time to connect | The same, with the egress's hold disabled |
|---|---|---|
| 3 s | 3.09 s | 49 ms |
| 60 s | `OUTCOME_UNKNOWN` after 10 s | 49 ms |

Three things combined, and only the first is special to a recovery.

1. A new cluster epoch was announced as "everything may be revoked". So every ticket, session, access and bind was asked for again, and every cached open had an outdated index.
2. An egress holds such an open until it is checked, and that check shared a window of two requests, and the controller's last class, with the checks of everything else.
   Any broad revocation, such as a shorter `session_ttl`, had the same effect.
3. Each router closed its connection to every controller but the first that told it the epoch. The other survivor so lost its whole view of the network, with no warm-up to cover that.
   The simulation shows the reconnects. What they cost at full scale is not known.

## Options

| Option | Why or why not |
|---|---|
| Let a held open pass after a timeout | A revoked device's early data would arrive whenever a controller is slow. |
| Hold nothing for a new epoch, and still check everything | The lone controller's 25 s of work remain, and a revocation just after the recovery waits behind them. |
| **Name the indexes that may be lost** | Chosen. A recovery undoes only writes after the last index that the survivor had published. An answer from before that index is subject to the ordinary list of revocations. |
| **A queue and a class for the checks that frames wait for** | Chosen too, for the broad revocations. |
| **Keep the connections to the survivors** | Chosen. The epoch's signed ID names them. |

The bound is the last *published* index, not the end of the adopted tail: the lost majority may have committed other entries at the tail's indexes. A controller that has restarted
since the recovery may not know that index, and then announces everything, as before.

In the simulation the routers and the hosts made 14 and 4 requests after a recovery, and now make none. A connect takes 49 ms at any delay. An open that rests on a lost grant is still refused,
by the ingress or, if that hears nothing, by the egress.

## What it gives up

After a recovery that ends [diverged histories](log-fork.md), the other side may have decided something else at an index that counts as common. Such a cached answer opens
one more circuit, which the owner and the egress close within a second, since both check every open again.

## On real processes

The reference population at scale 0.03, recovered 9 s after the fire, once each on 6 cores. No connect failed. The warm p99.9 after the recovery was 700 ms at 1faf3cd and 117 ms at 9cd7afc.
The old run was void, with a generator's lag of 103 ms, so this shows only that the new code works. The full scale has to be run again.
