# A slow name lookup let a starting controller miss a block

**Found by** a model testing long uptime and name servers.

**How it showed.** With a silent first name server, a restarted controller issued sessions to a blocked device for about 2 s.

**Cause.** The 0.9 s for a silent peer included the 5 s lookup of its name.

**Fix.** At a start, and in the background exchange, the timeout begins after the lookup. The exchange before a write keeps its total bound, because a write must not hang.

**Test.** `TestStartOutwaitsASlowLookup`. **Cost.** With silent name servers, a controller is ready later by the time of one lookup.
