# The device as four parts

## Problem

[One machine](device-machine.md) had grown to 5,300 lines in one package. Every type pointed back at `Machine`, and read or wrote any field through it.
A connection to a router held the circuits, the queued binds and the retries for keys. The choice after a failed open was one switch with side effects in its conditions.
Scoring, hedging and addressable hosts would each have had to touch all of it.

## Decision

`routerselect`, `session`, `dialer` and `binder` are packages. A part calls only those before it, which the compiler enforces.

| Direction | How |
|---|---|
| Down | Method calls |
| Up, a question | A read-only `Needs` interface. Router selection asks nine questions, and the session three. |
| Up, a change | A typed event. Router selection has six, and the session four. |

Each part keeps its own state for each connection. `classifyFailure` is a pure function from a failed open to the next step.

| Option | Verdict |
|---|---|
| Queue the events, and handle them after each step | Not built. The dialer must see a new ingress within the step that chose it, and the order of random draws would change, so no run could be compared. |
| Pass a snapshot in place of `Needs` | Not built. A login or a failed call changes the answers within one step. |
| Classify the failures of resolves and binds in the same function | Not done. They share the predicates of package `failure`, but no action of a dial applies to them. |

## Check

I hashed the trace of every frame of 272 deterministic tests, about 5 million lines, before the split, after it, and after `classifyFailure`. All hashes were equal.
The tests of overload, whose traces are too long, and those of known issues were only run.

## Cost

A segment now needs one more lookup in a small map, to find the circuits of its connection. I did not measure that.
Tests of the whole device can no longer read a part's fields, and observe its messages in their place.

The commands' hooks into the SDK were five globals of type `any`. The SDK's types now embed types of `sdkhook` under unexported names, so the hooks are
ordinary functions and still not public. That costs a connection 8 bytes. Making them public was simpler, but would have frozen them.
