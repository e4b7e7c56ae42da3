package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
)

// sessionToken is valid until expiresAt in cluster time, unless the signing keys are revoked after index.
type sessionToken struct {
	index     uint64
	expiresAt time.Time
	// trueExpiry is when its lifetime really ends.
	trueExpiry time.Duration
}

func (p *process) issueToken() sessionToken {
	return sessionToken{p.state.servedIndex, p.readLease().ClusterTime.Add(limits.TokenLifetime()), p.world.now + limits.SessionTTL}
}

func (p *process) acceptsToken(token sessionToken) bool {
	isRevocation := func(command appliedCommand) bool {
		return command.Index > token.index && p.world.history.attempts[command.Attempt].command == commandRevokeKeys
	}
	status := p.readLease()
	return lease.Check(lease.Dial, status, limits) == nil && status.ClusterTime.Before(token.expiresAt) && !slices.ContainsFunc(p.state.commands, isRevocation)
}

// presentToken presents token to each of machines throughout duration, and then requires that they serve logins.
func (w *world) presentToken(t *testing.T, token sessionToken, duration time.Duration, machines ...*machine) {
	t.Helper()
	for end := w.now + duration; w.now < end; w.advance(time.Millisecond) {
		for _, m := range machines {
			// The driver publishes its lease only with a Flush.
			if p := m.process; !p.flushPending && w.now >= token.trueExpiry && p.acceptsToken(token) {
				t.Fatalf("controller %d accepts a token %s after its lifetime", m.id, w.now-token.trueExpiry)
			}
		}
	}
	for _, m := range machines {
		if err := lease.Check(lease.Login, m.process.readLease(), limits); err != nil {
			t.Errorf("controller %d: %v", m.id, err)
		}
	}
}

func (w *world) rebootAll(downtime, firstWallOffset time.Duration) {
	w.repeat(time.Second, func() {})
	for _, m := range w.machines {
		m.crash()
		m.boot()
	}
	w.advance(downtime)
	w.machines[0].wallOffset = firstWallOffset
	for _, m := range w.machines {
		m.start()
	}
}

func TestWrongWallClockAtAColdStartExtendsNoToken(t *testing.T) {
	for _, memberCount := range []int{1, 2, 3} {
		for _, wallOffset := range []time.Duration{24 * time.Hour, -55 * time.Minute, -24 * time.Hour} {
			t.Run(fmt.Sprint(memberCount, " members, ", wallOffset), func(t *testing.T) {
				w := startMembers(memberCount)
				token := w.machines[memberCount-1].process.issueToken()
				w.rebootAll(time.Hour, wallOffset)
				w.presentToken(t, token, 10*time.Second, w.machines...)
			})
		}
	}
}

func TestWitnessedTimeRevokesNothing(t *testing.T) {
	for name, start := range map[string]func() *world{
		"two wall clocks agree": func() *world {
			w := startMembers(2)
			w.rebootAll(time.Minute, 0)
			return w
		},
		"routers know the time": func() *world {
			w := startMembers(1)
			w.router.knowsTime = true
			w.rebootAll(time.Minute, -time.Hour)
			return w
		},
		"one of three reboots with a wrong wall clock": func() *world {
			w := startThreeMembers()
			m := w.machines[2]
			m.crash()
			m.boot()
			m.wallOffset = time.Hour
			m.start()
			return w
		},
	} {
		w := start()
		if w.advance(10 * time.Second); w.counts["key revocation"] != 0 || !w.machines[0].process.readLease().Quorum {
			t.Errorf("%s: revocation_count=%d lease=%+v, expected none and quorum", name, w.counts["key revocation"], w.machines[0].process.readLease())
		}
	}
}

func TestCrashBeforeTheRevocationDoesNotSkipIt(t *testing.T) {
	w := startMembers(1)
	m := w.machines[0]
	token := m.process.issueToken()
	for w.rebootAll(time.Hour, -time.Hour); m.disk.log.Metadata.Renewal.BootId != m.BootID(); {
		w.advance(time.Microsecond)
	}
	m.crash()
	m.start()
	w.presentToken(t, token, 10*time.Second, m)
}

// Both clocks of the leader stand still, and its only peer has not counted the pause in ticks.
func TestPausedLeaderExtendsNoTokenOfItsOnlyPeer(t *testing.T) {
	const pauseDuration = 15 * time.Second
	for _, peerFault := range []string{"reboot", "stall"} {
		t.Run(peerFault, func(t *testing.T) {
			w := startThreeMembers()
			leader, peer := w.machines[0], w.machines[1]
			token := peer.process.issueToken()
			w.machines[2].crash()
			if peerFault == "stall" {
				peer.process.pausedUntil = w.now + pauseDuration - time.Second
			}
			w.pauseMachine(leader, pauseDuration)
			leader.wallOffset = -pauseDuration
			if peerFault == "reboot" {
				peer.crash()
				peer.boot()
				peer.start()
				w.trustDisks(peer)
			}
			w.advance(token.trueExpiry - w.now)
			w.presentToken(t, token, time.Second, leader, peer)
		})
	}
}

// The wall clocks of the survivor and of one returning member stood still, so nothing confirms the routers' time.
func TestCorrectedTimeThatStepsBackExtendsNoToken(t *testing.T) {
	const pauseDuration = 3 * time.Minute
	w := startWitnessedMembers()
	survivor := w.machines[2]
	token := survivor.process.issueToken()
	for _, m := range w.machines[:2] {
		m.crash()
	}
	w.pauseMachine(survivor, pauseDuration)
	survivor.wallOffset = -pauseDuration
	w.advance(6 * time.Second)
	for _, m := range w.machines[:2] {
		m.boot()
		m.wallOffset = -pauseDuration
		m.start()
	}
	w.advance(token.trueExpiry - w.now)
	w.presentToken(t, token, time.Second, w.machines...)
}

// A revocation needs quorum, so a survivor that required one would serve nothing for the rest of the outage.
func TestOneWrongClockStopsNoLoginsWithoutQuorum(t *testing.T) {
	for name, breakClock := range map[string]func(w *world, survivor *machine){
		"the survivor's wall clock is ahead": func(_ *world, survivor *machine) { survivor.wallOffset = 30 * time.Second },
		"the other survivor's clocks are behind": func(w *world, survivor *machine) {
			other := w.machines[3]
			w.pauseMachine(other, 5*time.Second)
			other.wallOffset = -5 * time.Second
			w.setIsolated(other, true)
			w.schedule(time.Second, func() { w.setIsolated(other, false) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := witnessMembers(startMembers(5))
			for _, m := range w.machines[:3] {
				m.crash()
			}
			survivor := w.machines[4]
			survivor.crash()
			survivor.boot()
			breakClock(w, survivor)
			survivor.start()
			w.advance(10 * time.Second)
			if err := lease.Check(lease.Login, survivor.process.readLease(), limits); err != nil {
				t.Error(err)
			}
			for _, m := range w.machines[:3] {
				m.start()
			}
			if w.advance(10 * time.Second); !survivor.process.readLease().Ready {
				t.Errorf("lease=%+v after the return of quorum, expected a ready member", survivor.process.readLease())
			}
		})
	}
}

func TestRestartKeepsAPostponedRevocation(t *testing.T) {
	for name, breakClock := range map[string]func(w *world, survivor *machine){
		"step back": func(w *world, survivor *machine) {
			other := w.machines[3]
			w.pauseMachine(other, 5*time.Second)
			other.wallOffset, survivor.wallOffset = -5*time.Second, -5*time.Second
			w.setIsolated(other, true)
			w.schedule(time.Second, func() { w.setIsolated(other, false) })
		},
		"wall clocks ahead": func(w *world, _ *machine) {
			for _, m := range w.machines[2:] {
				m.wallOffset = 30 * time.Second
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			var revocationCounts []int
			for _, restartsSurvivor := range []bool{false, true} {
				w := witnessMembers(startMembers(5))
				for _, m := range w.machines[:3] {
					m.crash()
				}
				survivor := w.machines[4]
				survivor.crash()
				survivor.boot()
				breakClock(w, survivor)
				survivor.start()
				if w.advance(10 * time.Second); restartsSurvivor {
					survivor.crash()
					survivor.wallOffset = w.machines[3].wallOffset
					survivor.start()
				}
				for _, m := range w.machines[:3] {
					m.start()
				}
				w.advance(10 * time.Second)
				revocationCounts = append(revocationCounts, w.counts["key revocation"])
			}
			if slices.Contains(revocationCounts, 0) {
				t.Errorf("revocation counts = %v without and with a restart, expected none of 0", revocationCounts)
			}
		})
	}
}

func TestSlowWallClocksAtAColdStartExtendNoToken(t *testing.T) {
	const downtime = 25 * time.Second
	for name, wallOffsets := range map[string][]time.Duration{
		"the first of two is below the last renewal":  {-40 * time.Second, 0},
		"the second of two is below the last renewal": {0, -40 * time.Second},
		"the second of two is slightly slow":          {0, -15 * time.Second},
		"a majority is below the last renewal":        {-time.Hour, -time.Hour, -time.Hour, 0, 0},
		"a majority is slightly slow":                 {-15 * time.Second, -15 * time.Second, -15 * time.Second, 0, 0},
		"all are below the last renewal":              {-time.Hour, -time.Hour, -time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			w := startMembers(len(wallOffsets))
			token := w.machines[0].process.issueToken()
			w.rebootAll(downtime, 0)
			for i, m := range w.machines {
				m.wallOffset = wallOffsets[i]
			}
			w.advance(max(token.trueExpiry-w.now, 10*time.Second))
			w.presentToken(t, token, time.Second, w.machines...)
		})
	}
}

func TestClusterTimeAheadOfTheWallClocksExtendsNoTokenAtAColdStart(t *testing.T) {
	const wallOffset = -15 * time.Second
	w := startThreeMembers()
	for _, m := range w.machines {
		m.wallOffset = wallOffset
	}
	w.advance(2 * time.Second)
	token := w.machines[0].process.issueToken()
	w.rebootAll(25*time.Second, wallOffset)
	w.advance(max(token.trueExpiry-w.now, 10*time.Second))
	w.presentToken(t, token, time.Second, w.machines...)
}
