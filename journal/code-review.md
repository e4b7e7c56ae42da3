# A review by reading, random input and fuzzing

A model that had not written the code read consensus, the API, the gateway, the client, the router, streams and the SDK. Each
fault below had a failing test before its fix. The library checks are in [library-assumptions.md](library-assumptions.md).

| Fault | Fix | Test |
|---|---|---|
| A router could answer a renewal with its own CA, which the device saved as its only root | Only held or cross-signed roots are kept | `TestRouterCannotReplaceRoots` |
| A block reported `committed` and had no effect if the last unblock carried a later cluster time | It is dated after that unblock | `TestBlockFollowsAppliedUnblock` |
| `Shutdown` returned nil for a closed stream that was reset with data queued | It returns the reset | `TestShutdownReportsUndeliveredData` |
| A device with any old certificate could overflow a router's control queue, which closed the control connection | Request sizes are limited, and calls wait for queue space | `TestLargeRequestsDoNotCloseControlConnection` |
| A replaced key could use up its identity's 256 connections at a router | The limit is for each key | `TestReplacedKeyDoesNotExhaustConnectionLimit` |
| Invalid UTF-8 from one peer failed replies to everyone | Replaced or refused on entry | The three tests with `UTF8` in their names |
| A `Listen` that ended during the bind left a terminator that rejected every dial | The unbind follows the reply | `TestAbandonedListenLeavesNoTerminator` |
| An ID token for several audiences needed no `azp` | It does | `TestVerify` |

**A killed host.** Its streams waited 15 s, as for a host whose network is down. The egress can tell the two apart: a process that exits
closes its socket, and a silent one times out. The close now carries the reason `HOST_CLOSED`, and the wait is 3 s. The reset took 3.4 s in
`TestStreamOfKilledHostIsResetEarly`. Shortening the one timeout was rejected, because a stream must outlive a 10 s cut of its host.

**A wrong guess.** The first test of a router-hosted terminator lost the end of a transfer. The test's connection wrapper had hidden `CloseWrite`.

## Fuzzing

Each target ran for 20 s on 4 cores of a busy machine. In the first pass some spent most of that time minimizing an input:
`FuzzParseCredentials` made 9 executions and passed. Those marked * ran again with `-fuzzminimizetime 10x`, and only then did the scenario parser panic.

| Target | Executions | Target | Executions |
|---|---|---|---|
| nodeconfig `FuzzLoadRouter` * | 57,637 | route `FuzzParsePath` | 2,494,508 |
| oidc `FuzzVerify` | 471,382 | ownership `FuzzParseFrame` | 743,760 |
| manifest `FuzzParse` * | 463,205 | wire `FuzzReadFrame` | 621,440 |
| manifest `FuzzParseCSV` | 196,904 | storage `FuzzDecodeLog` | 442,993 |
| pki `FuzzParseCredentials` * | 473,536 | replica `FuzzRestore` | 558,687 |
| scenario `FuzzParse` *, after its fix | 195,355 | store `FuzzApply` | 350,818 |
| token `FuzzVerifySession` * | 728,554 | stream `FuzzSegments` | 404,300 |
| token `FuzzParseTicket` | 342,596 | | |

`TestRandomMessagesStopNoNode` sends 10,000 well-formed messages with arbitrary content to a router, and as many to a controller. It found nothing.

## Left as they are

These come from reading and have no test. [docs/security.md](../docs/security.md) lists them for operators.

- A listener refuses new connections while 4,096 handshakes are pending. Evicting the oldest instead could let none finish in a reconnection storm.
  Later the last 1,024 were reserved for sources with fewer than 4 pending, so one address can no longer exclude the rest.
- A transit router checks only the previous hop, so a compromised router can forge a link failure notice for a path that it is not on.
- Backup, status and explain work at any lease age, so they answer an admin whose removal that controller has not heard of.
