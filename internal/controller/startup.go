package controller

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/consensus"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	"github.com/wirrin-logistics/holdfast/internal/controller/routerapi"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// startup holds the control connections that arrive while the controller replays its log,
// so that its wait for witnesses overlaps the replay. It is safe for concurrent use.
type startup struct {
	// ended is closed once the controller serves every protocol.
	ended chan struct{}
	// tickCount measures the time since the listener opened. A pause of the process adds nothing to it.
	tickCount atomic.Int64

	// mutex is a leaf.
	mutex   sync.Mutex
	reports map[ids.Router]*wirev1.WitnessReport
	// isTrusted says that committed state has not changed the credentials that the early handshakes used.
	isTrusted bool
}

func newStartup() *startup {
	return &startup{ended: make(chan struct{}), reports: map[ids.Router]*wirev1.WitnessReport{}}
}

func (s *startup) hasEnded() bool {
	select {
	case <-s.ended:
		return true
	default:
		return false
	}
}

func (s *startup) countTicks(ctx context.Context) {
	ticker := time.NewTicker(core.TickInterval)
	defer ticker.Stop()
	for ; ctx.Err() == nil && !s.hasEnded(); s.tickCount.Add(1) {
		<-ticker.C
	}
}

// holdGreeting waits for the end of the startup, and reports whether the connection may then be served.
func (s *startup) holdGreeting(ctx context.Context, greeting routerapi.Greeting) bool {
	s.mutex.Lock()
	if greeting.Hello != nil {
		s.reports[ids.Router(greeting.Peer.ID)] = greeting.Hello.Witness
	}
	s.mutex.Unlock()
	select {
	case <-s.ended:
		return s.isTrusted
	case <-ctx.Done():
		return false
	}
}

// finish gives node the reports before the time that counts toward its wait. Unless isTrusted, it gives neither.
func (s *startup) finish(node *consensus.Node, isTrusted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var listeningTime time.Duration
	if s.isTrusted = isTrusted; isTrusted {
		listeningTime = time.Duration(s.tickCount.Load()) * core.TickInterval
		for router, report := range s.reports {
			node.ObserveRouter(router, report)
		}
	}
	clear(s.reports)
	node.SetListeningTime(listeningTime)
	close(s.ended)
}
