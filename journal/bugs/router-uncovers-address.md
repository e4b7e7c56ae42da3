# One compromised router could make a tunnel send covered traffic in clear

Superseded by [declared exemptions](../tunnel-exemptions.md).

**Found by.** A model reading the documented limits against the promises. The forged view was found by the model that fixed the first half.

**Symptom.** A router that announced a covered server's name or address as its own took it out of every tunnel that might use that router. By reading, an ingress could also answer a lookup with an empty view, which uncovered everything.

**Cause.** The tunnel excluded whatever the identity file listed, and whatever it dialed. Routers supply both. Nothing authenticated a view.

**Fix.** The tunnel's own connections carry a mark that exempts them, and resolve names past its DNS server, so a dial excludes nothing. A listed address, and its name, is excluded for other programs once a TLS handshake there has shown a node of the cluster.
Until then their segments to it get no reset, so an older connection survives. Controllers sign each view's identity, index and digest. An unsigned view is followed, but what the last signed one covered stays covered.

**Rejected.** A signed directory: a router tells the controllers its own address. Refusing unsigned views: a cluster in a rolling upgrade could then deliver no new service.

**Failed attempt.** Without saving the verified addresses, a tunnel that started while its routers were down kept them covered, which `TestTunnelFailsClosedUntilRemoved` showed.

The first version passed every reply for a verified name. Its owner could then have made it an alias, and so put a covered name's public address into a resolver's cache.

**Test.** `TestOnlyAnsweringRouterIsExcluded`, `TestNodeNameThatBecomesAliasExposesNoCoveredName`, `TestAlteredViewLosesItsStatement` and `TestUnsignedViewUncoversNothing`.

Of 11 deliberate breaks of the signed views, the tests missed two: a watcher that is not told of a view's first statement, and a command that drops the flag.
`TestWatcherLearnsThatViewGainedStatement` and `TestTunnelSavesItsViewAsSigned` now fail for them.

**Cost.** One signature for each lookup. One handshake with each covered node, once, and an attempt every 5 s while it does not answer. Each node's name is looked up once a minute.
In a rolling upgrade, a withdrawn address may stay blocked until 30 s after the device's lookups reach an upgraded controller.

**What remains.** Whoever has a router's key and also controls the ordinary path to an address passes the handshake: that is a router, and the tunnel promises never to intercept one (`TestKnownIssueRouterKeyAndPathExemptCoveredAddress`).
An ingress can withhold a new view, and can strip every signature from a tunnel that has never had one, which `TestKnownIssueIngressWithdrawsServiceOfTunnelWithoutSignedView` shows.
If `resolv.conf` names a forwarder on loopback, the table of names lets it ask for a listed node's name, or the tunnel could not find that node. A program that asks an unlisted server gets the same exception: `TestKnownIssueRouterNameBehindLocalForwarderGetsPublicAddress`.
