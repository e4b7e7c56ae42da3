package routerapi

import "testing"

func TestElectionStartsAnEarlyRoundOfStatuses(t *testing.T) {
	f := newFixture(t)
	g := New(f.gateway.options)
	triggersRound := func(hasQuorum bool) bool {
		status := f.Status()
		status.Quorum = hasQuorum
		f.status.Store(&status)
		g.announceChanges()
		select {
		case <-g.findShard(ingressID).trigger:
			return true
		default:
			return false
		}
	}
	triggersRound(false)
	if !triggersRound(true) || triggersRound(true) {
		t.Error("expected exactly one early round after the controller became the leader")
	}
}
