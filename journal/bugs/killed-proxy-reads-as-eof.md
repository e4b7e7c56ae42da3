# A killed proxy gave new connections a clean EOF

**Found by** a tester (a model) of streams. In 14 and 16 of 20 kills, up to 85 of 300 clients read an empty, complete download.

**Cause.** The zero linger time was set on each connection's own goroutine, after the accept. SOCKS5 and HTTP set it later still, and HTTP cleared it between requests and before an upgrade.

**Fix.** The listener has the option, and each accepted socket inherits it. Only a complete output or a refusal clears it. The host's and the router's sockets [already had it from their creation](canceled-dial-eof.md).

**Test.** `TestAcceptedConnectionResetsBeforeItIsServed`.
