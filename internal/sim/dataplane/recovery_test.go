package dataplane

import (
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// firstRecoveredIndex is the index at which the first forced recovery continues the log.
const firstRecoveredIndex = 1 << 40

// forceRecovery continues the log of survivors in a new cluster epoch. The other controllers crash.
func (w *world) forceRecovery(survivors ...*controller) {
	var survivorIDs []ids.Controller
	adoptedCount := 0
	for _, c := range w.controllers {
		if !slices.Contains(survivors, c) {
			c.crash(stateSilent)
			c.isRemoved = true
			continue
		}
		c.isLagging = false
		survivorIDs = append(survivorIDs, ids.Controller(c.credentials.ID))
		adoptedCount = max(adoptedCount, c.appliedCount)
	}
	w.clusterEpoch = core.NewEpoch(1, survivorIDs[0], survivorIDs, w.random)
	w.log = append(w.log[:adoptedCount], logEntry{index: firstRecoveredIndex})
	for _, c := range survivors {
		c.runStep(c.followLeader)
	}
}

func (s *script) setBackgroundDelay(delay time.Duration) {
	for _, c := range s.controllers {
		c.backgroundDelay = delay
	}
}

// warmCache gives the ingress the client's session and the ticket of alpha, which no egress has seen it dial.
func (s *script) warmCache() {
	s.client.dial("beta", requestPattern)
	s.runFor(2 * time.Second)
}

func addBetaHost(s *script) { s.addDevice("beta", 3, 4) }

func TestRecoveryIsInvisibleToConnects(t *testing.T) {
	s := newScript(t, addBetaHost)
	s.warmCache()
	s.controllers[0].crash(stateSilent)
	s.runFor(10 * time.Second)
	s.setBackgroundDelay(time.Minute)
	listConnections := func() []*connection {
		return slices.Concat(s.controllers[1].connections, s.controllers[2].connections)
	}
	controlConnections := listConnections()
	before := s.countWork()
	s.forceRecovery(s.controllers[1], s.controllers[2])
	s.runFor(2 * time.Second)
	s.expectWork(before, workCounts{})
	if !slices.Equal(controlConnections, listConnections()) {
		t.Error("routers have replaced their connections to a survivor")
	}
	s.expectRequest(3 * s.regionLatency)
}

// A shorter session_ttl makes every router check everything that it holds.
func TestHeldOpenOvertakesBackgroundChecks(t *testing.T) {
	s := newScript(t, addBetaHost)
	s.warmCache()
	s.setBackgroundDelay(time.Minute)
	for divisor := range uint32(3) {
		limitMs := uint32(s.limit.Milliseconds())
		s.commit(store.Put(&apiv1.ClusterSettings{Name: "cluster", SessionTtlMs: limitMs / (2 + divisor), MaxIsolationMs: limitMs}))
		s.runFor(time.Second)
	}
	s.expectRequest(6 * s.regionLatency)
}

// Only the lost leader has applied the grant, and the ingress hears nothing of the recovery.
func TestRecoveryEndsAccessThatItUndoes(t *testing.T) {
	for name, isIngressInformed := range map[string]bool{"at the ingress": true, "at the egress": false} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, addBetaHost)
			s.revoke(s.getDialPermission())
			s.runFor(time.Second)
			lost := s.revocations[s.getDialPermission()]
			s.controllers[1].isLagging = true
			s.controllers[2].isLagging = true
			s.grant(s.getDialPermission())
			s.runFor(6 * time.Second)
			s.warmCache()
			uninformed := s.listRouters(1, 2)
			if isIngressInformed {
				uninformed = s.listRouters(3, 4)
			}
			s.cut(uninformed, s.listProcesses(isController), false)
			s.forceRecovery(s.controllers[1], s.controllers[2])
			s.recordRevocation(s.getDialPermission(), lost.index)
			s.runFor(healthyRevocationBound)
			s.expectRefusal(nil)
		})
	}
}

// A recovery announces no denials, so only the check of the first open refuses what it has undone.
func TestRestartedEgressChecksAccessThatRecoveryHasUndone(t *testing.T) {
	s := newScript(t, addBetaHost)
	s.revoke(s.getDialPermission())
	s.runFor(time.Second)
	lost := s.revocations[s.getDialPermission()]
	s.controllers[1].isLagging = true
	s.controllers[2].isLagging = true
	s.grant(s.getDialPermission())
	s.runFor(6 * time.Second)
	s.warmCache()
	s.cut(s.listRouters(1, 2), s.listProcesses(isController), false)
	s.forceRecovery(s.controllers[1], s.controllers[2])
	s.recordRevocation(s.getDialPermission(), lost.index)
	s.runFor(5 * time.Second)
	heal := s.cut(s.listRouters(3, 4), s.listProcesses(isController), false)
	s.runFor(5 * time.Second)
	s.restartRouters(3, 4)
	s.runFor(rebindBound)
	heal()
	s.runFor(revocationBound)
	s.expectRefusal(apierror.OutcomeUnknown)
}

// The egresses first hear of the revocation together with the recovery.
func TestRecoveryHidesNoRevocation(t *testing.T) {
	s := newScript(t, addBetaHost)
	s.warmCache()
	s.cut(s.listRouters(1, 2), s.listProcesses(isController), false)
	heal := s.cut(s.listRouters(3, 4), s.listProcesses(isController), false)
	s.runFor(10 * time.Second)
	s.revoke(s.getDialPermission())
	s.runFor(time.Second)
	s.forceRecovery(s.controllers[1], s.controllers[2])
	heal()
	s.runFor(revocationBound)
	s.expectRefusal(nil)
}

// The host hears of no withdrawal, so it binds the same listener under the service's new ID.
func TestServiceIsDialedAfterRecoveryChangesItsID(t *testing.T) {
	for name, hasStream := range map[string]bool{"without a stream": false, "with a stream": true} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.deleteWithPolicies(apiv1.Kind_KIND_SERVICE, "alpha")
			s.runFor(time.Second)
			heal := s.cut(s.listProcesses(isRouter), s.listProcesses(isController)[1:], false)
			s.controllers[1].isLagging, s.controllers[2].isLagging = true, true
			s.createService("alpha")
			s.runFor(rebindBound)
			s.expectRequest(time.Second)
			var lost []*streamEnd
			if hasStream {
				opened := s.openStream(idlePattern)
				lost = []*streamEnd{opened.client, opened.hosts[0]}
			}
			s.runFor(time.Second)

			s.forceRecovery(s.controllers[1], s.controllers[2])
			s.createService("other")
			s.createService("alpha")
			s.findRouter(3).crash(stateExited)
			s.findRouter(4).crash(stateExited)
			s.runFor(time.Second)
			heal()
			s.runFor(recoveryBound)
			s.findRouter(3).restart()
			s.findRouter(4).restart()
			s.runFor(rebindBound)
			s.expectRequest(time.Second)
			s.expectReset(revocationBound, lost...)
		})
	}
}
