package faultnet

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/eventloop"
)

func TestAdoptedConnectionHasItsPathsConditions(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	p := newPair(t, roundTrip, 0)
	adopted := eventloop.Adopt(p.client)
	// Each byte is a nil result.
	results := make(chan error, 8)
	hasEnded := false
	adopted.Start(eventloop.Normal, func() {
		if hasEnded {
			return
		}
		count, err := adopted.TryRead(make([]byte, 1))
		if hasEnded = err != nil; hasEnded || count > 0 {
			results <- err
		}
	})
	expectResult := func(since time.Time, minDelay time.Duration, expected error) {
		t.Helper()
		select {
		case err := <-results:
			if delay := time.Since(since); delay < minDelay || !errors.Is(err, expected) {
				t.Fatalf("read %v after %s, expected %v after at least %s", err, delay, expected, minDelay)
			}
		case <-time.After(20 * time.Second):
			t.Fatalf("read nothing, expected %v", expected)
		}
	}
	sentAt := time.Now()
	p.send(p.server)
	p.send(p.server)
	expectResult(sentAt, roundTrip/2, nil)
	expectResult(sentAt, roundTrip/2, nil)

	sentAt = time.Now()
	p.addFault(Fault{Kind: Cut, End: p.clientFabric.now() + 3*roundTrip, Nodes: NewNodeSet(serverID)})
	p.send(p.server)
	expectResult(sentAt, 3*roundTrip, nil)

	sentAt = time.Now()
	p.serverNetwork.Kill()
	expectResult(sentAt, roundTrip/2, syscall.ECONNRESET)
}
