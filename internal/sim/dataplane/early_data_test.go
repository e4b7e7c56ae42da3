package dataplane

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

var idempotentPattern = pattern{earlySize: 256, replySize: 1000, isIdempotent: true}

// The client has one router, so only the ingress's notice can tell it that its offer is outdated.
func TestChangeOfListenerCausesNoUnknownOutcome(t *testing.T) {
	for name, change := range map[string]func(s *script){
		"restart":   func(s *script) { restartProcess(s.hosts[1].process) },
		"exit":      func(s *script) { s.hosts[1].crash(stateExited) },
		"unhealthy": func(s *script) { s.hosts[1].setHealthy(false) },
		"close":     func(s *script) { s.hosts[1].runStep(func(now clock.Instant) { s.hosts[1].listener.Close(now) }) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, func(s *script) {
				s.addDevice("alpha", 1, 2)
				s.client = s.addDevice("", 1)
			})
			s.expectRequest(time.Second)
			change(s)
			s.runFor(3 * time.Second)
			s.expectRequests(2, 100*time.Millisecond)
		})
	}
}

func TestIdempotentDialOutlivesItsHost(t *testing.T) {
	runWithAndWithoutControllers(t, addClients(0), func(t *testing.T, f *fireScript) {
		f.burnDataCenter()
		started := f.client.dial("alpha", idempotentPattern)
		f.waitUntil("the request is answered", 260*time.Millisecond, func() bool { return started.client.hasReadEOF })
		if started.reader == nil || started.reader.owner != f.host {
			t.Errorf("reader = %v, expected the surviving host", started.reader)
		}
	})
}

func TestIdempotentDialReachesSecondHostAfterSilentFirst(t *testing.T) {
	f := newFireScript(t)
	f.nearHost.filter = func(*connection, frame) {}
	started := f.client.dial("alpha", idempotentPattern)
	f.waitUntil("the request is answered", time.Second, func() bool { return started.client.hasReadEOF })
	if len(started.hosts) != 2 || started.hosts[0].readSize != 256 || started.hosts[1].readSize != 256 {
		t.Errorf("hosts = %v, expected that both have read the request", started.hosts)
	}
}

func TestFailedIdempotentDialSaysThatHostMayHaveData(t *testing.T) {
	s := newScript(t)
	s.expectRequest(time.Second)
	s.host.filter = func(*connection, frame) {}
	if failed := s.dialAndWait(s.client, idempotentPattern); !errors.Is(failed.dialError, apierror.OutcomeUnknown) {
		t.Errorf("dial error = %v, expected OUTCOME_UNKNOWN", failed.dialError)
	}
}

// Without a cache, the ingress learns of the close from the answer to the open, and refuses that. The listener then proves that it took nothing.
func TestDialJustAfterCloseOfListenerReachesOtherHost(t *testing.T) {
	for delay := time.Duration(0); delay <= time.Second; delay += 50 * time.Millisecond {
		s := newScript(t, func(s *script) {
			s.isCacheOff = true
			s.addDevice("alpha", 1, 2)
			s.client = s.addDevice("", 1)
		})
		s.expectRequest(time.Second)
		s.runFor(time.Second)
		s.hosts[1].runStep(func(now clock.Instant) { s.hosts[1].listener.Close(now) })
		s.runFor(delay)
		if dialed := s.dialAndWait(s.client, requestPattern); dialed.dialError != nil {
			t.Errorf("delay=%s: %v", delay, dialed.dialError)
		}
	}
}

// An offer after the fire marks the lost listener as retained, so the probe that then finds it silent is no news.
func TestFireOutdatesEachOfferOnce(t *testing.T) {
	f := newFireScript(t, addClients(10))
	noticeCount := 0
	f.findRouter(1).filter = func(conn *connection, sent frame) {
		message := new(wirev1.EdgeMessage)
		isEdgeMessage := isDevice(conn.peer.owner) && sent.kind == protocol.FrameMessage && message.UnmarshalVT(sent.payload) == nil
		if isEdgeMessage && message.GetOfferOutdated() != nil {
			noticeCount++
		}
		conn.queue(sent)
	}
	f.burnDataCenter()
	f.runFor(15 * time.Second)
	holderCount := noticeCount
	for range 3 {
		for _, client := range f.clients {
			client.dial("alpha", requestPattern)
		}
		f.runFor(time.Second)
	}
	if holderCount == 0 || holderCount > len(f.clients) || noticeCount != holderCount {
		t.Errorf("notice_count=%d before the dials and %d after, expected at most one for each of %d clients",
			holderCount, noticeCount, len(f.clients))
	}
}
