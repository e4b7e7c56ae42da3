package dataplane

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// liftBlockBeyondEgress leaves router 3, one of the host's two, with a pending block of the client that the
// other routers have seen end. Router 3 reaches only the minority's controller.
func (s *script) liftBlockBeyondEgress() {
	s.t.Helper()
	s.expectRequest(time.Second)
	minority := s.controllers[2]
	minority.isolate()
	s.cut(s.listRouters(3), s.listProcesses(isController)[:2], false)
	s.runFor(10 * time.Second)
	s.block(s.client, minority)
	s.runFor(2 * time.Second)
	s.grant(permission{holder: s.client})
	s.runFor(3 * time.Second)
	for _, routerID := range []int{1, 2, 4} {
		if pool := s.findRouter(routerID).node.Pool; pool.IsBlocked(s.client.id) || !pool.HasEndedBlock(s.client.id) {
			s.t.Fatalf("router_id=%d has not seen the block end", routerID)
		}
	}
}

// countFailedStreams returns how many of dialCount streams fail to open, or are reset at either end within a second.
func (s *script) countFailedStreams(dialCount int) (failureCount int) {
	s.t.Helper()
	for range dialCount {
		opened := s.dialAndWait(s.client, idlePattern)
		s.runFor(time.Second)
		if opened.dialError != nil || opened.client.err != nil || opened.hosts[len(opened.hosts)-1].err != nil {
			failureCount++
		}
	}
	return failureCount
}

func TestCutOffEgressLearnsOfLiftedBlockFromIngress(t *testing.T) {
	const dialCount = 10
	for name, arrange := range map[string]func(s *script){
		"the ingress has seen the block end": func(*script) {},
		"and then lost its controllers":      func(s *script) { s.cut(s.listRouters(1, 2), s.listProcesses(isController), false) },
		"and then restarted":                 func(s *script) { s.restartRouters(1, 2) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.liftBlockBeyondEgress()
			arrange(s)
			s.runFor(3 * time.Second)
			if failureCount := s.countFailedStreams(dialCount); failureCount > 0 || s.findRouter(3).node.Pool.IsBlocked(s.client.id) {
				t.Errorf("failure_count=%d of %d streams, expected 0 and the end of the block at the egress", failureCount, dialCount)
			}
		})
	}
}

// The ingress has a proof that the first block was lifted, and only the egress knows of the second.
func TestLiftedBlockDoesNotLiftLaterBlock(t *testing.T) {
	s := newScript(t)
	s.liftBlockBeyondEgress()
	opened := s.openStream(idlePattern)
	s.cut(s.listRouters(1, 2, 4, 5, 6, 7), s.listProcesses(isController), false)
	s.runFor(3 * time.Second)
	s.block(s.client, s.controllers[2])
	s.expectReset(revocationBound, opened.client, opened.hosts[0])
}

func TestEgressIgnoresForgedProofOfLiftedBlock(t *testing.T) {
	s := newScript(t)
	s.liftBlockBeyondEgress()
	pool := s.findRouter(3).node.Pool
	digest := sha256.Sum256(pool.ListBlocks(s.client.id)[0].SignedBlock)
	forger := token.SigningKey{ID: token.KeyID{Controller: 1, Key: 1}, Private: s.findRouter(1).credentials.Key}
	forged := token.SignLiftedBlocks(forger, pool.ClusterID, &wirev1.LiftedBlocks{Digests: [][]byte{digest[:]}})
	if pool.Feed.FindSigningKey(forger.ID) == nil {
		t.Fatalf("key_id=%s is not committed", forger.ID)
	}
	if pool.AcceptProofs(s.now, [][]byte{token.Encode(forged)}); !pool.IsBlocked(s.client.id) {
		t.Error("a statement under a router's key has ended the block")
	}
}

// The ingresses have forgotten the block in a restart, and then lost their controllers. Only the host's other router can prove its end.
func TestCutOffEgressLearnsOfLiftedBlockFromOtherEgress(t *testing.T) {
	const dialCount = 10
	s := newScript(t)
	s.liftBlockBeyondEgress()
	s.cut(s.listRouters(1, 2), []*process{s.controllers[2].process}, false)
	s.restartRouters(1, 2)
	s.cut(s.listRouters(1, 2), s.listProcesses(isController), false)
	s.runFor(3 * time.Second)
	if failureCount := s.countFailedStreams(dialCount); failureCount > 0 || s.findRouter(3).node.Pool.IsBlocked(s.client.id) {
		t.Errorf("failure_count=%d of %d streams, expected 0 and the end of the block at the egress", failureCount, dialCount)
	}
}

// The ingress has no proof yet, and both egresses name the block while it asks a controller.
func TestIngressAnswersEachCutOffEgress(t *testing.T) {
	s := newScript(t)
	s.expectRequest(time.Second)
	minority := s.controllers[2]
	minority.isolate()
	s.cut(s.listRouters(3, 4), s.listProcesses(isController)[:2], false)
	s.runFor(10 * time.Second)
	s.block(s.client, minority)
	s.runFor(2 * time.Second)
	s.grant(permission{holder: s.client})
	s.runFor(3 * time.Second)
	s.cut(s.listRouters(1, 2), []*process{minority.process}, false)
	s.restartRouters(1, 2)
	for _, c := range s.controllers[:2] {
		for _, ingress := range s.listRouters(1, 2) {
			s.findCondition(c.process, ingress).queueDelay = 100 * time.Millisecond
		}
	}
	opened := s.openStream(idlePattern)
	if s.runFor(3 * time.Second); opened.client.err != nil {
		t.Errorf("the stream ended: %v", opened.client.err)
	}
}

// The ingress asks the host's other router, which has a proof of the first block's end and has not heard of the second.
func TestOtherEgressDoesNotLiftLaterBlock(t *testing.T) {
	s := newScript(t)
	s.liftBlockBeyondEgress()
	s.cut(s.listRouters(1, 2, 4, 5, 6, 7), []*process{s.controllers[2].process}, false)
	s.restartRouters(1, 2)
	s.cut(s.listRouters(1, 2), s.listProcesses(isController), false)
	s.runFor(3 * time.Second)
	opened := s.openStream(idlePattern)
	s.runFor(3 * time.Second)
	s.block(s.client, s.controllers[2])
	s.expectReset(revocationBound, opened.client, opened.hosts[0])
	if s.runFor(time.Minute); !s.findRouter(3).node.Pool.IsBlocked(s.client.id) {
		t.Error("router_id=3 no longer enforces the second block")
	}
}
