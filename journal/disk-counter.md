# Detecting an old disk

**Problem.** A member that returns on a restored disk has forgotten votes and acknowledgements. It must not vote or serve.

- **A plain counter** fails against a late witness. The member restarts at 100, having lost 101 to 110, and renewals alone take it
  past 110 within seconds. Each start therefore skips a random range of at least 2^36 values, and a witness inside that range proves a
  loss at any later time. Without the range, 7 of 200 simulated runs break P2.
- **Counter on every message,** not only on the periodic status: whoever relied on an acknowledgement has heard the counter that
  covers it.
- **Order.** A member announces no counter to a peer before that peer's status has arrived, or the new value would overwrite the evidence.
- **Wrong guess:** that hearing a majority of peers is enough to serve. In seeds 7920 and 18373 of an early sweep no peer
  objected, and the member served a lower index before the router had reconnected. Serving now waits for a renewal or for the routers' 2 s. With quorum
  the renewal comes first.
- The waits count ticks and not clock time, so that a pause right after the start does not use them up.

**Rejoin.** Two lives of one empty disk must never share a Raft ID. The member announces a random token, the leader commits it with the
new ID, and only the process that holds the token adopts the ID.

An integration test showed an emptied member copying the state of an old-epoch neighbor that was about to be fenced, and then being
fenced itself. An empty member now copies only from a peer with quorum.
