package simulation

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
)

func TestLossOfQuorumDuringARevocationStopsNoLogins(t *testing.T) {
	w := witnessMembers(startMembers(5))
	survivor := w.machines[4]
	for _, m := range w.machines[2:] {
		m.wallOffset = 30 * time.Second
	}
	survivor.crash()
	survivor.boot()
	survivor.start()
	w.network.dropsForwards = true
	if w.advance(4 * time.Second); !survivor.process.core.Status().AwaitsKeyRevocation {
		t.Fatal("no revocation is open")
	}
	for _, m := range w.machines[:3] {
		m.crash()
	}
	w.advance(3 * time.Second)
	if err := lease.Check(lease.Login, survivor.process.readLease(), limits); err != nil {
		t.Errorf("login without quorum: %v", err)
	}

	w.network.dropsForwards = false
	for _, m := range w.machines[:3] {
		m.start()
	}
	if w.advance(10 * time.Second); survivor.disk.log.Metadata.KeyRevocation != 0 || !survivor.process.readLease().Ready {
		t.Errorf("lease=%+v after the return of quorum, expected a committed revocation", survivor.process.readLease())
	}
}
