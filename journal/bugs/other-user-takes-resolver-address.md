# A local user could keep the resolver process from starting

**Found by** a model, from reading the code.

**Symptom.** If another user had the abstract socket first, no resolver process ran, so no name resolved while the tunnel was stopped.

**Cause.** The address was both the rendezvous and the lock, and any user can bind it.

**Fix.** Only a listener of root or of the same user counts. If another has the address, the process adds a random suffix, and the tunnel finds that in `/proc/self/net/unix`. A process looks for a rival after it has begun to listen, so two never both stay.

**Rejected.** A socket in the file system would not belong to the network namespace, and a running process of an earlier release would not have it.

**Test.** `TestResolverStartsAlthoughOtherUserHasItsAddress`.
