# A cache of tickets at the ingress

## Problem

In v0.2.0 every connect waited for a controller. In the reference scenario the east's median connect went from 42 ms to 73 ms when its
controllers died, and to 113 ms with one survivor. A site whose line was cut could not print on its own LAN.

## Design

An ingress asks for the tickets of a device's services when the device logs in, and keeps them. An open that finds its ticket and a confirmed
session goes straight to the host. The controller hears of the circuit in the next report, and can still close it.

A cache never denies: a miss holds the open and asks a controller, whose answer is the same ticket. There is therefore one code path, and
`--ticket-cache=off` only makes every open take the miss. [Issuing tickets](ticket-issuance.md) has the controller's side, and
[one owner](one-owner-per-ingress.md) the way a revocation reaches the cache.

## The cache by itself

`region-fire.yaml --scale 0.03`, seed 21, on an idle 8-core virtual machine, one run each. Times to the first byte are in ms. No connect failed.

| | Warm median after the fire | p99.9 after the fire, warm / cold | p99.9 with one survivor, warm / cold |
|---|---|---|---|
| v0.2.0 | | 264 / 346 | 172 / 248 |
| Two routes, cache off | 71 | 137 / 174 | 174 / 292 |
| Two routes, cache on | 40 | 84 / 124 | 84 / 208 |

Seed 52, on a later commit: 89 and 94 ms (warm p99 and p99.9 after the fire) with the cache, 123 and 141 ms without. Every connect was served in both.
Without the cache a connect costs 1.02 requests to a controller instead of none, and 9.1 ms of CPU instead of 8.8.

The two routes halve the tail after the fire, because that tail came from the routers' deaths. They do nothing for the distance to the last controller.
The cache removes that distance from a warm connect, and one of its two round trips from a cold one.

## What it costs

- A dial just after a deletion can still open, for as long as the next status takes (up to 125 ms). The circuit is closed within the 2 s bound.
- A hosting router's death changes no ticket while its hosts have a second egress. If many hosts do go offline, every ingress that holds one of
  their tickets asks again: about 600,000 requests in the reference scenario, which delay cold connects for about 13 s. See [full scale](full-scale.md).
