# Resuming a stream, and accepting it once

This describes v0.2.0. [end-to-end-encryption](end-to-end-encryption.md) and [route-failover](route-failover.md) replace its decisions.

## Problem

A client repeats an unanswered open on a second circuit, and either copy can arrive after the stream has finished. The host
must not accept it again, because it carries early data.

## Options for the host's memory

| Option | Verdict |
|---|---|
| Tombstones for a fixed time, and the open states its age | Unsound. An open can wait in the socket of a paused ingress, and gets a fresh ticket when that router wakes. Only the session token's 10 minutes bound the delay. |
| Tombstones for 15 minutes | 13 million entries across the hosts at 15,000 connects a second. |
| A sliding bitmap for each client, as in IPsec | A busy proxy moves the window past an open that is repeated 200 ms later. |
| **Tombstones for 15 s, folded into one watermark for each client session, kept 15 minutes** | Chosen. An unknown stream at or below the watermark is reset. |

Each binding has its own acceptor and a random ID, so a restarted host never receives a resumption.

## Make before break

A stream keeps its circuit until the host answers on a newer one. Closing a stalled circuit first would be simpler, but with no
controller alive it cannot be replaced, and its path may recover. For the same reason a silent router is replaced after 0.5 s but
disconnected only after 5 s.

Whichever end receives a segment on a newer circuit closes the older ones. If the host closed the old circuit on the new open, that
close would race with its answer and start yet another resumption. A host whose newest circuit is lost falls back to the previous one.

## Idle streams wait

The first version resumed every stream as soon as its circuit was lost, and acknowledged on every path change. In the reference scenario one
killed egress ends 160,000 mostly idle circuits, and a transit death switches 300,000, so that work competed with new dials. An idle stream
now resumes at a uniform time within its idle time, 10 s at most, and sends nothing on a path change. The cost falls on a host that speaks first after a long silence.

## Evidence

The simulation runs `Conn` and `Acceptor` on one goroutine with up to 40% loss, duplication and reordering, opens replayed up to 2 minutes
late, router deaths, one-way path failures, roaming, stalled readers and aborts. Its dialer is a stand-in: the SDK's retry policy is tested against real routers.
100,000 seeds (997,000 circuits, 18.9 million segments, 46 s on 4 cores) found no violation. Each safeguard was then removed in turn:

| Removed | First failing seed | Report |
|---|---|---|
| Tombstones | 1 | accepted twice |
| Watermarks | 4 | accepted twice |
| Gap check before end of file | 2 | EOF after 5,218 of 7,596 bytes |
| Reset distinct from end of file | 4 | EOF after 0 of 347 bytes |
| Probes | 2 | stream incomplete |
| The host's fallback | 4 | stream incomplete |
