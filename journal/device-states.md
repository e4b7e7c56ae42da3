# Explicit states in the device

## Problem

[The last pass over the endpoint](endpoint-simplification.md) had left the choice of routers, `Attachment`, dials and bindings as they were: 5,726 lines with the SDK, at 6cda8e4.
An attachment's health was one predicate of eight inputs, and the ingress changed only for a router that passed it. The aim was 800 fewer lines with the same behaviour.

**The redesign removes 507, so the aim is missed.** That is after about 30 new lines for the second fault below. Named durations fell from 40 to 37, and no pacer or detector went.

## What replaces what

| Removed | What does its job |
|---|---|
| `isHealthy`, `isForwarding`, `hasWorkingIngress`, a function for their next deadline, and a copy of the detector's verdict | One ordered `attachmentState`, set once in each reconcile. The selector takes the greatest state, and then the best rank. |
| Two snapshots of the listeners' inputs, compared at each reconcile | One flag, which the session, the keys and the selector set |
| A listener's callback, flag and membership as its state; a search for the listener of a binding | `listenerState`, and a map by binding |
| The sets of active targets and of moving remotes, each maintained at every change | One scan of the targets for each reconcile |
| A scan for expired requests, and a timer that polled every 250 ms while any was pending | A timer for each request, and one deadline for silence |
| A dial's timer | Its channel's |
| The device's copies of offers and views, interned for the whole process | The messages that carried them |
| The serials of a grant and of a refused token, and `tokenRetry` | A new token clears the grants. A list of the targets that wait for a login. A flag in `retry`. |
| A backoff for each forbidden router, and a second retry for when none is left | One expiry, whose limit depends on who waits |
| `connectStagger` and `firstStagger` | `replyMargin` and `probeMargin`, which had the same values and meanings |
| `directoryJitter` | The longest backoff |
| The relay of each view by a goroutine in `WatchServices` | A channel with room for one |

These differ in behaviour. A host tries a forbidden router again after 10 s and the connection's backoff, where it took 5 to 32 s.
A view is decoded under the client's lock. Each device holds its own copy of a listener's statement, about 250 bytes.

## Two ways to stay on a router with no path

A `proxy` had been seen to stay on a router with no working transit link. Eight sequences were tried in the seeded simulation, and three of them never ended, from two causes.

| Cause | Fix | Test |
|---|---|---|
| With no controller, both routers had failed a request. Neither was healthy, so the loss of the ingress's links changed nothing. | The order of states: a router that only lacks a controller ranks above an isolated one. | `TestClientLeavesIngressWithNoLinkForRouterWithNoController` |
| The router's only link led to a transit router that was cut off itself. It was not isolated, and called the listener gone, or offered none. | The client tries another router after 6 s in which the ingress carries nothing and has no path to a listener that controllers call online. | `TestClientLeavesIngressWhoseLinkLeadsNowhere` |

The first guess for the second was to react to `NO_PATH`. The ingress passes that on only once, and then answers from its ticket with an empty offer.
The 6 s exceed the 5 s in which controllers find a region's routers dead. `TestClientKeepsIngressWhileOnlyHostIsLost` checks that a dead host moves nobody.

A client used to return to a better router after 32 s even if that had offered nothing, and so came back to the same dead end. It now needs an offer (`TestClientReturnsToIngressOnlyWithItsPath`).

Not solved: a client stays if its ingress still carries one of its streams, such as one to a host at the same router, or if the ingress has no controller to call the listener online.
A host behind such a router keeps its binding there, and relies on its other router.

## Checks

The old device and SDK were built against the same routers as the new ones. Each pair ran alternately on 4 cores of a busy machine.

| | Old | New |
|---|---|---|
| `router-deaths.yaml --scale 0.3`, seeds 72 and 73: p99 gap after a silent ingress, in ms, where the device sends | 304; 316 | 311; 316 |
| The same, where the host sends | 402; 411 | 369; 433 |
| The same after a reset, whichever end is worse | 160; 185 | 117; 155 |
| `BenchmarkThroughput`, three runs: CPU seconds for each GB | 8.6; 10.3; 10.3 | 10.2; 9.6; 9.8 |
| `BenchmarkConnect`: allocations | 147; 150; 148 | 145; 149; 148 |
| `BenchmarkIdle`: bytes for each stream | 2,437; 2,465; 2,457 | 2,452; 2,452; 2,520 |

At scale 1 with seed 71, `host-loss.yaml` passed with both. `router-deaths.yaml`, `site-outages.yaml` and `edge-faults.yaml` were void with both, for a generator lag of 48 to 742 ms.
In the first of those the new code's gap after a silent ingress was twice the old one's, which the valid runs above did not repeat. Nothing ran at full scale.

Of 6,800 new seeds of `TestSimulation` one failed, 51838. An egress passed an open through an ingress that the device had lost 11.5 s before. 1,000 seeds of `TestPartialKnowledge` passed.

One regression passed all of these, and was found by reading. A dial's timeout restarted with each circuit, so a plain dial whose circuits kept being lost never left its listener
(`TestPlainDialLeavesListenerWhoseCircuitsAreLost`).

`TestIdleStreamsJoinNewOpensAfterTimeout` is the missing test of the 13 s after which idle resumptions join new opens. It fails if they are refused then, and if they wait on.

## A second pass

The session, the keys, the view, the directory and the renewal hold only data, and take the `Machine` as a parameter, as `retry` does. `Config` embeds `endpoint.Config`, whose clock, timers and generator it used to copy.
Deferred dials expire in one function, `Dial` and `Listen` share one check, and a `Channel` stores its `Route`. That names the ingress by a pointer, because a string made a `Channel` 200 bytes, past the size class of 192.

The aim was 130 lines, and **it removes about 70**. No mechanism was found that could go with no change in behaviour.

## Considered, and not built

The lines are estimates.

| Option | Lines | Why not |
|---|---|---|
| One list for the dials that wait for an offer and for a level | 30 | Each new dial of an overloaded client would scan thousands of held ones |
| A remote holds all its streams, and the moving ones are derived | 10 | A map entry for each stream, and a scan for each write during a move |
| One penalty for each router, in place of `returnAt` and `nextStallAt` | 15 | A paused host would drive its clients through every router in turn |
| `sendRequest` verifies each reply and records the outcome | 5 | Targets and remotes must not reset their backoff on a reply |
| `sdk.Conn` is the implementation, and not a wrapper | 60 | A router's hosted services use the same type |

A first count of this work was 120 lines better, because assignments had been merged into tuples. They were split again.
The three retry layers remain: a request's backoff, a dial's next listener and a device's next ingress. They answer different failures.
