# Circuits that span a period, and the map's round trips

"Reached by" listed the identities with an event in the period. A circuit that opened before it and stayed open has none, so the longest users were the missing ones.

| Option | Verdict |
|---|---|
| Search the older log for opens with no end | After a takeover the two events are at different controllers, and a crashed router reports no end, so its circuits would stay open for ever. |
| Add the owner's open circuits, dated by the log | The new owner has no record of the start, so a past period could only be marked as incomplete. |
| Keep the start in the owner's record | Chosen. Ingresses already send it with every record, also after a takeover. |

`ListCallers` now reads the log from the period's start to now, since a later end carries its duration, and adds the open circuits.
The owner's record grew from 64 to 72 bytes, within the 100 of `TestLiveBytesPerCircuit`. A period in the past reads more of the log than before.
A circuit that spanned the period and whose router then crashed has no end, and stays unknown.

`audit` prints stored events, and an invented one would reach programs that ship or deduplicate them. With `--subject` and `--since` it warns of such circuits instead.

After Back, the Period box kept the user's last choice, because a field that was edited ignores a new default. Each navigation now resets the page's forms.

The map showed the least round trip between two regions, so one fast link hid a router behind 180 ms. It now shows the range, and names the slowest link of all,
which may lie within a region. No color marks a link as slow, because no threshold suits both a satellite line and a backbone.
The test machine's kernel had no netem, so the browser test delays connections in a relay.
