# A stream to a cut-off site stalls although its client reaches that site

**Found by** a model checking a recorded load against the promises.

**How it showed.** Four controllers and a transit router were dead, and a site's two routers were then cut from all other nodes for 10.5 s.
A client that may use every router kept its streams to that site stalled for the whole cut. They then resumed, and lost no byte.
That happened in two of two runs, and in one of one on v0.4.0. In one run a dial also ended in `OUTCOME_UNKNOWN`.

**First cause.** The client did search, but a round asks two routers, and the next follows after 8 s. It had five to choose from, and nothing told it which of them could help.
If the ingress reached another host of the service, the first round also waited for 13 s.

**Fix.** The ingress names the egresses that do not answer it, by the hashes of their names. A device that may use one of them asks it after 1 to 2 s, whatever else the ingress reaches.
Such a router is either dead, and then the attempt loads nothing, or in another partition. A dial's first round prefers them too.

**Rejected.** Asking every router would multiply the handshakes just after a region's loss.

**Test.** `TestStreamFindsCutOffSiteAmongManyRouters`.

**Cost.** Two wire fields. With a v0.4.0 controller or ingress the device searches as before.

**Second cause.** That fix helps only if the site has a controller, or one of its routers already holds the client's session. The recorded load had neither, and stalled again with the fix.
The site's routers could not tell whether the client may use them. They now [verify its token and decide themselves](../routers-decide.md) (`TestSiteWithoutControllerServesNewClient`).

**An attempt that was not kept.** A client with an open stream connected once for each token to every router that it may use, and presented the token. Each router retained that session.
The stall fell to 1.7 s, and the simulation's other tests passed, apart from the expected failures, which were not run. But a healthy client with two more routers made 14 connections in 30 minutes, where it makes none.
Each such connection needs a controller's confirmation, so the load after a region's loss would be multiplied by the number of routers that a client may use. Asking only the egresses of its streams needs their names in each offer, and still sends every client of a service to the same two routers.
