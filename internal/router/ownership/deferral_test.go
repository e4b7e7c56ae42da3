package ownership

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/router/route"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func (f *ingressFixture) advanceTimeBy(duration time.Duration) {
	for end := f.now.Add(duration); f.now < end; {
		f.advanceTime(oldOwner)
	}
}

func (f *ingressFixture) listSwitched() (sequences []uint64) {
	for sequence, circuit := range iterateSorted(f.table.circuits) {
		if circuit.path.route == otherPath {
			sequences = append(sequences, sequence)
		}
	}
	return sequences
}

func TestIdleCircuitsSwitchOneWindowAtATime(t *testing.T) {
	const windowSize = 5
	const circuitCount = windowSize * windowCount
	f, device := newIngressFixture(), &Device{Endpoint: new(recordingEndpoint)}
	f.sendRevoke(oldOwner, 1)
	for index := range uint64(circuitCount) {
		sequence, _ := f.table.BeginDial(device, &wirev1.OpenChannel{Channel: 2*index + 1})
		content := buildTicket(f.table.NewAttempt(f.now, sequence, oldOwner).Epoch, primaryPath)
		content.Sequence, content.Paths = sequence, append(content.Paths, &wirev1.Path{Routers: otherPath.IDs()})
		f.table.AcceptRoute(f.now, startTime, sequence, oldOwner, f.key.Seal(content))
		f.table.HandleFrame(f.now, primaryPath.Reverse(), Frame{Kind: KindAck, Incarnation: ingressIncarnation, Sequence: sequence, Version: 1})
	}
	expectSwitched := func(event string, expected int) {
		t.Helper()
		if count := len(f.listSwitched()); count != expected {
			t.Fatalf("after %s: %d circuits have switched, expected %d", event, count, expected)
		}
	}
	// The backup's registration goes unanswered, and must not time out during the test.
	f.table.paths[otherPath].watched = true
	f.advanceTimeBy(idleTime)
	f.table.HandleLinkDown(f.now, route.Link{From: primaryPath.At(1), To: egressID})
	f.table.Wake(f.now)
	f.advanceTimeBy(maxDeferral)
	expectSwitched("the initial delay", windowSize)

	f.table.HandleFrame(f.now, otherPath.Reverse(), Frame{Kind: KindAck, Incarnation: ingressIncarnation, Sequence: f.listSwitched()[0], Version: 2})
	expectSwitched("one acknowledgment", windowSize+1)

	f.table.SendSegment(f.now, device, 2*circuitCount-1, []byte("data"))
	expectSwitched("a segment on the last circuit", windowSize+2)

	f.advanceTimeBy(windowTimeout)
	expectSwitched("the window's timeout", 2*windowSize+2)
}

func TestIdleCircuitRenewsTheRegistrationOfItsPath(t *testing.T) {
	f := newIngressFixture()
	f.advanceTimeBy(watchLifetime + checkInterval + 2*watchDelay)
	if _, registered := f.probes[primaryPath]; !registered {
		t.Errorf("path %v was not registered again", primaryPath)
	}
}
