# Choosing routers and uplinks by proximity

## Problem

A directory listed 16 permitted routers by hash, so with 4,000 routers 1 device of 100 was told of its own site's. It also cost a pass over every permitted router. With ten regions,
an edge router's backup uplinks went to two regions at random.

## The directory

A device already measures the round trip to each router that it knows. So the controller only has to put the right ones among the 16.

| Option | Verdict |
|---|---|
| A `site` field on routers and identities | Exact, but every existing network would have to be edited, and a device that travels has no one site. |
| An attribute that the identity shares with at most 12 routers | Chosen. The deployment guide already gives sites such attributes. |
| The routers' advertised addresses | Rejected. Sites reuse 192.168.0.0/24. |
| The source address of a router's control connection, against the device's | Chosen. It needs no configuration behind one NAT or one proxy, and follows a device that travels. |
| The device probes thousands of routers | Rejected. Most addresses are private to other sites. |

With no evidence, the 16 come from as many regions as possible. The device takes the nearest, and its next lookup through that ingress lists that region.
In a test with 4,000 routers, each kind of evidence alone puts both routers of the site first for 100 of 100 devices, with at most 128 checks of policy.

The lists are sorted by class and by a hash of the router, so a window from the identity's hash is a sample that every controller takes alike. Unsorted lists would be cheaper to edit,
but each lookup would then give other routers, and each device would rewrite its identity file.

Any edge router's new address changes the digest that makes devices ask again. During a rollout that would be every device, all the time. Each tick now tells 64 ingresses.
The cost: with 40,000 routers a device may learn of a new address 5 minutes late, unless it has no working router and asks by itself.

## Uplinks

Controllers measure different round trips, and must send the same plan: a router takes the configuration with the greatest index from any of them.

| Option | Verdict |
|---|---|
| Each controller ranks by its own measurements | Rejected. Two plans at one index would move links back and forth. |
| Each edge router probes and chooses | Rejected. Transit routers would need the keys of all 40,000 edge routers, and routes list an egress's planned uplinks. |
| The leader commits the nearest regions of each region | Chosen. The mesh already measures every pair. Without quorum nothing moves. |

A proposal needs a saving of a fifth and 2 ms, and two measurements in a row must yield one. At first they had to be equal, which regions at about the same distance might never allow. A region whose neighbor is unreachable keeps it, so a fire moves no link and its end moves none back.
With three regions or fewer nothing is ever written. In the test, ten regions lie on a line, and no uplink goes beyond the two nearest.

The routers of one site still hash their uplinks separately. Equal uplinks would save a hop between them, and would make both lose the same links at once.
