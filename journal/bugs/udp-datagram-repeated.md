# A host delivered a datagram twice

**Found by** a model that compared the journal with the documented guarantees.

**Symptom.** With a target whose name has several addresses, two servers, or one server with two addresses, received the same datagram.

**Cause.** The host [repeated datagrams on purpose](../udp-evidence.md), in two cases.
After one ICMP error it sent all of an unanswered flow's first 4 KiB to the next address, although a server that only receives may have taken some before it stopped.
And an address that answered a trial also got what the silent one had been sent meanwhile.

**Fix.** The first repetition waits until the socket has had as many ICMP errors as datagrams. The socket stays open for them for up to 5 s. During a trial, later datagrams wait for a reply from either address, and go only to that one. After 0.9 s or 4 KiB they go to the first.

**Rejected.** Repeating only a flow's sole datagram: a resolver sends two queries at once, and both leave before a distant server's error arrives.
Diverting every repeated datagram to the trial's address: a server that only receives would miss more than one.
Removing the trial's repetition alone was tried: a request that follows the repeated one then got no answer, and `TestRepeatedRequestLeavesSilentAddress` failed.

**Test.** `TestDeliveredDatagramIsNotRepeatedAfterICMPError`, `TestTrialRepeatsNoDatagram` and `TestDatagramsAreRepeatedOnceEachWasRefused`.

**Cost.** If a dead address limits its rate of ICMP errors, a flow's first burst is lost. Later flows avoid that address for 10 minutes.
A server that only receives gets up to 4 KiB up to 0.9 s late, once a minute, if its name has several addresses and its client repeats a datagram.
