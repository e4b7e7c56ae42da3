# Circuits that span a period, and the map's round trips

"Reached by" listed the identities with an event in the period. A circuit that opened before it and stayed open has none, so the longest users were the missing ones.

| Option | Verdict |
|---|---|
| Search the older log for opens with no end | After a takeover the two events are at different controllers, and a crashed router reports no end, so its circuits would stay open for ever. |
| Add the owner's open circuits, dated by the log | The new owner has no record of the start, so a past period could only be marked as incomplete. |
| Keep the start in the owner's record | Chosen. Ingresses already send it with every record, also after a takeover. |

`ListCallers` now reads the log from the period's start to now, since a later end carries its duration, and adds the open circuits.
The owner's record grew from 64 to 72 bytes, within the 100 of `TestLiveBytesPerCircuit`. A period in the past reads more of the log than before.

A circuit whose router then crashed has no end, and was omitted at first. The missing rule: an owner drops no record without an event. It now writes one with the phase `lost`, dated when it last heard the router,
and until then the search uses its records up to that time. An invented `end` was rejected: the router may only be cut off from this owner, and readers would drop the real one as a duplicate.
The events are encoded by one background task, because a lost region has millions, and what exceeds the queue is counted. If the owner dies with the router, nobody has the record.
So a `dropped` event after the period now marks the answer as incomplete too, which it will sometimes do needlessly. `TestCallersIncludeCircuitWhoseRouterCrashed` listed no caller before.

`audit` prints stored events, and an invented one would reach programs that ship or deduplicate them. With `--subject` and `--since` it warns of such circuits instead.

After Back, the Period box kept the user's last choice, because a field that was edited ignores a new default. Each navigation now resets the page's forms.

The map showed the least round trip between two regions, so one fast link hid a router behind 180 ms. It now shows the range, and names the slowest link of all,
which may lie within a region. No color marks a link as slow, because no threshold suits both a satellite line and a backbone.
The test machine's kernel had no netem, so the browser test delays connections in a relay.
