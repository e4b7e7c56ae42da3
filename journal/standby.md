# A standby attachment

## Problem

A router needs a controller to confirm a session and to fetch tickets. So a site with two routers and a cut line lost every dial when the client's router
died, or when the client had been attached to a shared router outside. [The device's machine](device-machine.md) had rejected a second connection for its cost.

## Options

| Option | Cut-off site survives a router | Connections |
|---|---|---|
| None | no | one for each device |
| A standby within 10 ms | yes | two, at sites with two routers |
| A standby at the next router, wherever it is (c58410e) | only if the next router is the site's | two for every device that has a fallback |

Each row below is one run with seed 31 on a busy machine, of builds that differ only in this choice. "None" makes `isOnLAN` false.

`router-deaths.yaml`, where each site has two routers. The p99 of the data gap, in ms:

| | Reset ingress: device sends; host sends | Silent ingress: the same | Warm p99.9 during the resets | Cores of access routers |
|---|---|---|---|---|
| None | 470; 486 | 415; 419 | 291 | 0.68 to 0.74 |
| On the LAN | 229; 248 | 319; 372 | 143 | 0.65 to 0.71 |

`region-loss.yaml`, where each site has one router and a fallback in another region. Both runs are void, with a generator lag of 20 and 35 ms.

| | Warm p99; p99.9 after the fire, ms | Cold p99.9 | Before the fire: writes for each connect; cores of access routers; of devices |
|---|---|---|---|
| On the LAN, which here is none | 559; 724 | 765 | 50.1; 0.54; 0.62 |
| Anywhere | 389; 611 | 1,014 | 53.0; 0.59; 0.73 |

In [a herd](displaced-devices.md#with-a-standby) the handshakes move to before the fault, but nothing then paces the arrivals.

## Choice

On the LAN. It is the only choice that keeps the promise for a cut-off site, and its cost falls on the site's own routers, which have few devices each.
A far standby saves a warm connect two round trips once, after a region's loss. For that, shared routers would always hold a connection, a ping every 10 s,
a confirmation and the tickets of every device that might fall back to them.

## Details that were wrong at first

- A device learns which routers are near only by connecting, and used to measure none once it had a near one. It now tries one router a second until it has a standby,
  and each again after an hour. A device with no second router on its LAN pays at most 15 TCP connections an hour, with no TLS.
- With two open connections, the end of a pause of both routers moved the client to whichever answered first. A router that was silent too must now lead by 100 ms.
- A standby's last `Welcome` can be 10 s old. Before the device leaves a silent ingress, or one without controllers, the standby must answer a newer ping.
- At a cut-off site no router is healthy, so a lost or silent ingress is replaced by the standby whatever that reports.

Not solved: one TCP connection is the only sample of a router that is not in use. If it takes over 10 ms by chance, the device has no standby there for an hour.
