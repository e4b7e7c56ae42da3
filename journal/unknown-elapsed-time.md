# Unknown elapsed time revokes the signing keys

**Problem.** A token expires by cluster time. Three cases made that time fall behind, so that earlier tokens outlived their ten minutes: a cold start of one or two controllers with a wrong wall clock,
a paused leader whose only peer had rebooted or stalled, and a survivor whose routers' correction nobody confirmed. The earlier entries ([cold start](bugs/wrong-clock-at-cold-start.md),
[pause](bugs/paused-machine-kept-old-cluster-time.md), [survivor](bugs/corrected-time-stepped-back.md)) prove that the true date is unknowable. The promise needs less: only that earlier tokens end.

**Rule.** A member that starts cluster time without a witness, or whose time steps back, is not ready until it has committed a revocation of every signing key. The need is stored with the renewal, in one batch, so a crash cannot skip it.

## Options

| Option | Result |
|---|---|
| Step cluster time forward by 20 minutes | It ends every token with no new mechanism, but ID tokens would then be judged 20 minutes late for days. Rejected |
| Each member rotates its own key when it sees a marker | A dead member's tokens would stay valid. Rejected |
| The revoker commits every member's next key | Impossible: a key derives from its controller's secret |
| The revoker gives each peer a key whose private half it discards | Chosen. It needs no new rule in the store, and the key IDs keep rising, which matters because an ID determines the key. A peer replaces its key when it applies the write |
| Skip the revocation if the new time is 20 minutes past the leader's last renewal | Another member may have renewed later. Rejected |
| Revoke at any step back of a second | A controller that restarts after a day has drifted by up to 9 s, and would log out every device. The threshold grows with the age of the lease |
| Revoke whenever a rebooted member's wall clock has counted more than cluster time | One wrong clock among five would log out every device. Half of the reachable clocks must be ahead |

The step back is detected in one place, on the time that the driver is about to publish, so it covers a leader's answer, a router's time and a dropped correction alike.

**A bug on the way.** The request was first emitted by `Flush`, and both drivers use only the tasks of the first `Flush` after a start. A member that crashed before its revocation then stayed unready for good.
Seed 526 and `TestCrashBeforeTheRevocationDoesNotSkipIt` showed it. A tick emits it now.

**A regression that a review found.** The first version required the revocation at once, with or without quorum. Of two survivors, one that rebooted with its wall clock 30 s ahead,
or beside a peer whose clocks had lost 5 s, then served nothing for the rest of the outage, where v0.4.1 served. That protected nothing, because the other survivor went on accepting the same tokens.
A member without a leader now postpones the revocation (`TestOneWrongClockStopsNoLoginsWithoutQuorum`). Keeping the routers' time instead of the peer's was rejected: one wrong router would then date new tokens.
The random seeds had not shown the bug, because their check of logins exempts an open revocation. Without that exemption 3 of 1,500 seeds fail, each within 0.2 s of a renewal.
With an exemption of one second, 2 of 8,000 fail, and both lose quorum within 110 ms of the request. So the exemption stays.

## Cost

One login for each device. A sole controller pays it at each reboot after which no router knows the time. If quorum is lost between the suspicion and the commit, that one member serves nothing until quorum returns:
the simulation's check of logins within the lease exempts exactly that state. A peer that loses quorum between the revocation and its own new key issues no session until quorum returns. Beside a v0.4.1 member only the controller's own key is revoked.

## What stays

A paused machine that no peer, router or wall clock corrects cannot know of its pause. After a reboot, the wall clocks are judged at 2 s of uptime, or once there is a leader, and the member may serve before that. A restart forgets a step back whose revocation was postponed.
Certificates, enrollment tokens and ID tokens are still judged by the wrong time.
