# A canceled dial read as an empty request

**Found by** a model testing the SDK, `proxy` and `host`, and a model checking recorded requests under faults. The server read a clean EOF on 1 to 4% of canceled dials.

**Cause.** `net.Dialer` closed the connected socket before the relay had set a zero linger time.

**Fix.** The option is set before the connect, on every platform.

**Test.** `TestServerSocketResetsFromItsCreation`.

**Cost.** One system call for each connection.
