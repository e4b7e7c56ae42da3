# One allocator for each address of a name

## The problem

`tunnel` answers a covered name with an address from a range, and programs keep that address for days. v0.4.1 had five ways to send them to another name's server, and three to refuse them without need.
All had one cause: every gateway allocated from the whole range, reused addresses when the table was full, and guessed what to do when a broadcast disagreed. Any identity of the cluster could sign a broadcast.
Eight entries in `bugs/` each changed the receiver's guess.

## The rule

An address has one allocator and is never reused. An entry is then an immutable fact, two tables merge by union, and a missed entry can only cause a refusal.
That removed eviction, the table of claims, "learned" and "former" entries, sequence numbers and the dependence on the gateways' clocks.

## Options

None of the rejected ones was built.

| Question | Option | Verdict |
|---|---|---|
| Who divides the range? | The log | A lone tunnel would need a write, and a new standby quorum. |
| | **`--gateways`, the same on each** | No controller is involved. A different list is detected at the connect. |
| Listed names in a group | By hash over the whole range, as before | A name that is listed later can hash to an address that a cut-off gateway has given out. [That was the wrong server](bugs/standby-gateway-exchanges-names.md). |
| | **From the gateway's own block, at once, and copied** | A name can have one address for each gateway, which harms nobody. |
| A lone tunnel's addresses | In sequence, with one number as the witness against a lost file | Two gateways that are upgraded without the flag would both start at the first address, and always collide. |
| | **By hash, as before** | Such a pair still agrees on listed names. |
| Transport | Signed broadcasts, limited to the signer's block | They repeat 30 names every 2 s, so 65,536 take over an hour, nobody knows when a copy is complete, and the LAN sees the names. |
| | **A TCP stream with mutual TLS** | It needs the gateways' addresses in the flag, and no format or signature of its own. |
| A lost `.names` | A bitmap of used addresses in `.services` | That file is large and written in the background, and the lost names would be refused. |
| | **A second copy** | One more synced append for each new name. Nothing is refused. |

## Entries from before the division

A gateway that ran alone, or under v0.4.1, has entries in every block. So does a survivor, for a gateway that has lost its disk. Blocks alone therefore prove nothing at the start.

- Waiting a few seconds for the others, and then allocating, is wrong exactly when a standby first starts during the active gateway's outage.
- Always waiting for all means that the first gateway of a new site resolves nothing until the second is installed.
- **Kept:** a gateway copies every other's table once for each list, and records that in its files. Only the first of the list, with no trace of an earlier run, begins without those that refuse the connection.
  Each later start waits for one attempt, at most 3 s, which repairs a restored backup.

Two tables can already disagree when they first meet. Clients may hold that address for either name, so both gateways refuse it.
v0.4.1 also marked addresses as refused, but only where a standby was unsure. Copying those would have ended addresses that the active gateway serves, so a real conflict has its own marker.

## Cost

- A full range refuses new names for good. One client gets 58% of it, about 76,000 names in the default range; v0.4.1 held 65,536 and then evicted.
- A pair of gateways needs the flag. Without it they share no wildcard name, and can collide.
- A standby that has never reached the other gateways knows no address and gives out none. v0.4.1 derived the listed ones.
- The names of a wildcard are not copied between a gateway of v0.4.1 and a newer one.

## What remains

Nothing can tell a first run from the loss of every file, or of the entries that a full disk never took. A lone tunnel then allocates afresh, and so does a first gateway whose standby is down too.
A gateway that loses its disk also forgets what it gave out while it was cut off from the others.

## Tests

`TestGatewaysNeverGiveOneAddressToTwoNames` and `TestLoneTunnelKeepsAddressesAfterLossOfNamesFile` connect through real gateways to three servers, in a range of 256 addresses.
Both fail with v0.4.1, run without the flag. Its broadcasts do not cross the first test's network, so that shows less than the second does.
