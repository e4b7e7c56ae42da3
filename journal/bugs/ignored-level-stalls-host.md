# Callers that ignored a level stalled a host's streams

**Found by** a benchmark of a busy host.

**How it showed.** Streams stalled for 5 to 18 s. In the simulation, 23 such callers at ten times the host's capacity stalled them for 16 and 33 s, on two seeds.

**Cause.** Only devices applied the level. Reading and refusing their excess took all of the host's CPU, ahead of any queue that is fair.

**Fix.** The ingress refuses the opens of an identity beyond twice the level that it has told the device, after a small burst. Resumptions are exempt. The same runs now stall for 0.4 and 0.6 s.

**Test.** `TestCallersThatIgnoreTheLevelDoNotStallStreams`.

**Cost.** None for devices that obey. The bound is for each listener and ingress, and a compromised ingress can still flood a host.
