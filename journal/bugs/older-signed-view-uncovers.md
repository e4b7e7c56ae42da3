# In a mixed cluster, a lagging controller uncovered an address

Superseded by [declared exemptions](../tunnel-exemptions.md).

**Found by.** A model reviewing the fixes of `tunnel`.

**Symptom.** Two controllers of v0.4.0 gave a service a new address while the third was down for its upgrade. They failed, the third returned, and the tunnel restarted. Connections to the address left in clear.

**Cause.** A signed view was compared only with the last signed one, because a router can make up an unsigned view's index. So any first signed view replaced a newer unsigned one.

**Fix.** The signed view routes the connections, and the newer unsigned view's addresses stay covered until the signed index rises. A controller without a quorum does not advance.

**Rejected.** Waiting until the signed index has reached the unsigned one. A compromised router could then block any address for good.

**Test.** `TestOlderSignedViewUncoversNothing`.

**Cost.** Addresses that a router has made up stay blocked until the next write to the log. A controller that advances and still lags uncovers the address until it has caught up (`TestKnownIssueLaggingSignedViewUncoversNewAddress`).
The tunnel gets the same three views from that controller as from a current one after a router's invention, so only a timeout could tell them apart. None was built.
