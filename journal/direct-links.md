# A site without its line

## Problem

In `site-cut-off.yaml`, 269 of 3,915 connects to a site's own services failed while it reached nothing outside. The site had three routers, its host bound at two,
and a route between two edge routers needs a transit router. A service that a router hosts itself has the same fault with only two routers.

## Options

Only the last was built.

| Option | Why or why not |
|---|---|
| The device opens through one of the listener's egresses | That router has not confirmed the session, and no controller can. It would need a portable confirmation with its own revocation, tickets for its own listeners, and an ingress for each dial. Policy may also forbid the device that router. |
| A standby connection to each router of the site | It multiplies the connections of 300,000 idle clients. |
| The host binds at every router within 5 ms | Short, but it does nothing for a router-hosted service or where policy forbids it, and a host in a data center would bind at 16. |
| Planned links within a site | The configuration has no notion of a site, so the default would stay wrong. |
| **A direct link, on demand** | The ingress keeps its confirmed sessions, its tickets and its circuits. Only the route changes, and devices and hosts need no new code. |

## Design

A route between two edge routers of one region carries the egress's address. An ingress that reaches neither a neighbor nor a controller dials the egresses of the entries that have circuits.
A link that comes up displaces the entry's route to that egress, which returns when the link ends. Sending over the link without changing the entry was the first idea. It fails for idle
streams, whose host learns routes only from the entry, and would lose them to the audit after 50 s.

The egress has no committed key for the dialing router, and takes its certificate. It does so only while it is cut off too, so a deleted router gains nothing at a router that could ask a controller.
At one that cannot, it gains what any compromised edge router has: an open still needs a pass, and the host verifies the token.

An idle link is probed every 3 s, which would have delayed the first connect by that much. The loss of every controller, of one link, or a repair now probes the others.

## Results

`site-cut-off.yaml`, seed 1, one run each on 6 cores. The counts are of the 3,915 connects to a cut-off site's own services.

| | Failed | Warm p99.9 while cut off | TCP connections for each connect |
|---|---|---|---|
| Before | 269 | | |
| Direct links, and devices leave a router with no link (b67f01f) | 8 | 151 ms | 0.78 |
| With the two fixes below (bead1c0) | 0 | 105 ms | 0.03 |

The 8 were my own doing. One router found its links dead in 0.7 s, while another believed in its controllers for 1.25 s. A device [moved there](ingress-failures.md), was never confirmed, and closed the only connection
that could serve it. That cause is inferred from the simulation, which reproduces the failure. A device now leaves an ingress that it hears only after the next one has answered a resolve, or has kept a controller for 2 s.
Devices also closed and redialed the site's other routers every few seconds. They now keep those connections, on which the routers announce their return.
