# The chart sent a PROXY header to a server that had not asked

**Found by** a tester (a model). With a UDP target and then a TCP target of one service, `proxyProtocol: true` on the second put a header before each datagram of the first.

**Cause.** `--proxy-protocol` applies to every earlier target of its service, and the chart wrote the flags in the list's order.

**Fix.** The chart writes the entries with `proxyProtocol` first. The flag keeps its released meaning.

**Test.** `TestHelmChartPutsTargetsWithProxyHeaderFirst`.
