# A withdrawal is state

**Problem.** A tester (a model) found five ways in which a removed attribute still reached a server. The loss was one signed message, sent once, which only a controller that knew of it could sign, and which the host forgot after 20 minutes.

**Rule.** Each audit names the token's index and a digest of the attributes that the stream still has. The ingress and the egress compare that with their replica, and answer a difference with an unsigned record. A record only removes attributes.

**Options.** Only those in bold were built.

| Option | Verdict |
|---|---|
| Check again at a rebind only | It leaves a statement that the host drops for an unknown key, and one that a route loses. |
| The audit names the index through which the host has verified the attributes | A router could raise that index, and so silence the honest ones. A restore leaves no change to compare an index with. |
| **The audit names a digest of the attributes** | It needs no history, and no router can make a wrong set look right. An identity that has gained an attribute costs one record in each audit. |
| Refuse opens while no controller can sign | No router knows whether a host passes attributes on, so it would refuse permitted dials to every host. |
| **A router's record withholds the attribute** | It is limited to the streams that the router could already reset. |
| A record resets a stream at once | A late record would reset a stream whose attribute has returned. |
| **A record holds the stream for 1.5 s, as a late statement does** | A controller's statement usually decides within that time. |
| The host audits whenever the ingress announces new routes | Every host would audit at once after the death of a transit router. |
| **The ingress repeats a loss until the host acknowledges it** | It uses the probe that hosts of every release acknowledge, and only after a loss. |

**Cost.** An audited circuit with attributes has up to 20 more bytes. A host sends one audit of all circuits to a router after each bind on a new connection. For about 20 minutes after an identity's loss, and after a restore, each of its opens is preceded by a record from both routers.
A connect without a loss has no new message or timer.

An open [waits for the message](bugs/dropped-message-showed-removed-attribute.md) that precedes it.

**Left.** A host of v0.5.0 or earlier ignores records.

**Tests.** `TestServersKeepNothingThatWasWithdrawn` checks what each server was told, under edits, suspended streams, lost messages and survivors that are behind. Five of its 40 seeds failed before, and 400 seeds pass.
