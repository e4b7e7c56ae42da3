# A UDP flow connected to itself

**Found by** a model testing the clients and connectors. The target was `udp://127.0.0.1:51820`, in Linux's ephemeral range, and its server was stopped.
Within 38 s one of 60 clients received its own requests as replies, and the server could not bind its port again.

**Cause.** Each refused flow opens a new socket, until the kernel selects the target's own port. Go rejects such a connection only for TCP.

**Fix.** A flow takes no local port that equals its server's. `host`, `--forward` and a router's terminators share that code.
TCP connects and health checks use Go's dialer, which repeats a connect to itself.

**Test.** `TestFlowDoesNotTakePortOfItsServer`.

**Cost.** One port fewer for each server.
