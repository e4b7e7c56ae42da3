# A reset on TCP port 53 read as EOF

**Found by** a tester (a model) of the tunnel. A server of another protocol reset its connection, and the client read a part of the data and a clean EOF.

**Cause.** That relay had its own copy loop, which closed both sockets normally after an error. A gateway's clients are served by the tunnel's stack, whose listener gave connections that could not send a reset.

**Fix.** It uses `relay.StartPipe`. Both kinds of listener give connections that reset unless they have had an orderly end, which also applies to DNS over TCP.

**Test.** `TestOtherProtocolOnTCPPort53PassesResets`, in both directions, for the tunnel's machine and for a gateway's client.
