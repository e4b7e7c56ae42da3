# A TCP urgent byte was lost

**Found by** a model testing `tunnel`. `ABCDE` arrived as `ABDE` and a clean EOF.

**Cause.** Without `SO_OOBINLINE` the kernel removes the urgent byte from the stream.

**Fix.** The sockets of `host`, terminators and `proxy` set it. The byte arrives as ordinary data.

**Test.** `TestUrgentByteStaysInStream`.

**Cost.** One system call for each connection to a server.
