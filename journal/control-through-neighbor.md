# A router reaches a controller through a neighbor

[Routing](../docs/internals/routing.md#neighbors) has the rules.

## Problem

A router whose links worked could still reach no controller, or only a minority. It then [missed a restored permission](bugs/minority-misses-restored-access.md), or [kept a host that had lost the use of it](bugs/client-stays-on-stale-ingress.md).

## Options

Only the chosen one was built, unless the text says otherwise.

| Option | Verdict |
|---|---|
| The neighbor forwards requests on its own connection | The controller would have to trust it to speak for another router, or each message would need a signature |
| TLS inside frames of the link | Needs flow control and reassembly on a link that may drop frames |
| **A second TCP connection to the neighbor's port, whose bytes it copies** | The control protocol, its TLS and its failure detector are unchanged. Only the end that dials a link knows the address, so only that end can use it. |

**When to try.** In a fire no router has a current controller, and none can help. So a router first asks, and connects only to a neighbor that has one.
The first version polled every 5 s. That would be 4,800 queries a second from 4,000 routers with six links, for the whole outage, and it broke the bound of `TestProbesOfLateIngressAreBounded`.
A neighbor now holds the query until it has something to offer, and a link that flaps is not asked.

## Results

In the simulation a router has a controller again 7 s after a cut. The three cases of the minority and the forbidden router pass, and 500 seeds of all faults with these connections break no invariant.

The simulation's other tests cut a router from the controllers in order to keep it uninformed. There a cut also covers the paths through neighbors, unless a test enables them.
With the paths enabled in every file that cuts routers from controllers, four tests fail. None reports a broken invariant: each expects a router to stay uninformed.

## Cost

A transit router copies the control traffic of each neighbor that needs it, with TLS twice. The controller sees those connections from one source address.
