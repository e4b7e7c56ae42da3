# A TCP urgent byte was lost

**Found by** a model testing `tunnel`. `ABCDE` arrived as `ABDE` and a clean EOF.

**Cause.** Without `SO_OOBINLINE` the kernel removes the urgent byte from the stream.

**Fix.** The sockets of `host`, terminators and `proxy` set it. The byte arrives as ordinary data.

On a kernel with MPTCP, `proxy` still lost the byte, and the test failed in each of 3,000 runs. Go listens with MPTCP by default, and such a listener
does not pass the option on. `relay.ListenTCP` now listens with plain TCP.

**Test.** `TestUrgentByteStaysInStream`.

**Cost.** One system call for each connection to a server.

## Again, on a kernel with Multipath TCP

**Found by** that test, on another kernel: it failed 2,000 of 2,000 runs for the accepted socket. The first guess, a race with the accept, was wrong.

**Cause.** Go's listeners use Multipath TCP where the kernel has it, and such a socket refuses `SO_OOBINLINE`. The error was ignored, for the sake of UDP sockets.

**Fix.** `go.mod` sets `multipathtcp=0`, for every listener of the programs and the tests. Nothing here dials with Multipath TCP.
