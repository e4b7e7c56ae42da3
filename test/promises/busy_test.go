package promises

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/sdk"
)

// exchangeBursts echoes bursts until ctx ends. The pauses between them let both ends become idle.
func exchangeBursts(ctx context.Context, connection *sdk.Conn, id uint64, random *rand.Rand) error {
	defer connection.Close()
	payload := newPayload(id)
	written := make(chan error, 1)
	var sentSize uint64
	go func() {
		_, err := connection.Write(encodeHeader(id, endingClose))
		for ; err == nil && ctx.Err() == nil; time.Sleep(time.Duration(random.Int64N(int64(2 * time.Millisecond << random.IntN(12))))) {
			var count int64
			count, err = io.CopyN(connection, payload, 1+random.Int64N(2<<random.IntN(16)))
			sentSize += uint64(count)
		}
		if err == nil {
			err = connection.CloseWrite()
		}
		written <- err
	}()
	defer context.AfterFunc(ctx, func() { _ = connection.SetDeadline(time.Now().Add(streamEndTimeout)) })()
	code, receivedSize, readErr := receivePayload(connection, id, func([]byte, uint64) error { return nil })
	if code != codeEOF {
		_ = connection.Abort()
	}
	if writeErr := <-written; writeErr != nil || code != codeEOF || receivedSize != sentSize {
		return fmt.Errorf("stream_id=%d code=%s sent_size=%d received_size=%d error=%w", id, code, sentSize, receivedSize, errors.Join(readErr, writeErr))
	}
	return nil
}

func countDescriptors(n *node) (int, error) {
	entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", n.PID()))
	return len(entries), err
}

// The seeded runs have too few connections for a process to poll in ticks, and too few dials for a host to pace them.
func TestBusyProcessesKeepStreamsAndReleaseDescriptors(t *testing.T) {
	const (
		identityCount, clientsPerIdentity = 8, 8
		dialBurstSize                     = 64
		// descriptorSlack covers the hosts and devices that have moved to another router.
		descriptorSlack = 8
	)
	t.Parallel()
	c := startCluster(t, t.TempDir(), 10*time.Minute)
	c.requireNoError(waitUntil(convergenceTimeout, c.checkHealth))
	observed := slices.Concat(c.Routers, c.hosts)
	initialCounts := map[*node]int{}
	for _, n := range observed {
		count, err := countDescriptors(n)
		if err != nil {
			t.Skipf("this system does not list a process's descriptors: %v", err)
		}
		initialCounts[n] = count
	}

	var clients []*sdk.Client
	for index := range identityCount {
		identityFile := c.enroll(fmt.Sprint("busy-", index), "device")
		for range clientsPerIdentity {
			clients = append(clients, c.openIdentityFile(identityFile, sdk.WithRouters("edge-1", "edge-2", "edge-3")))
		}
	}
	var streams sync.WaitGroup
	defer streams.Wait()
	defer c.stopWorkload()
	for _, client := range slices.Repeat(clients, 3) {
		connection, err := client.Dial(t.Context(), echoService)
		c.requireNoError(err)
		id := c.lastID.Add(1)
		streams.Go(func() {
			if err := exchangeBursts(c.workload, connection, id, rand.New(rand.NewPCG(*firstSeed, id))); err != nil {
				t.Error(err)
			}
		})
	}
	c.runPeriodically(500*time.Millisecond, func() {
		var burst sync.WaitGroup
		for range dialBurstSize {
			burst.Go(func() { c.performDial(c.devices[0], echoService) })
		}
		burst.Wait()
	})
	j := &injector{c, rand.New(rand.NewPCG(*firstSeed, 0))}
	for end := j.readClock() + 4*time.Second + *randomDuration; j.readClock() < end; {
		failed := chooseOne(j.random, c.Routers...)
		j.injectRandomFaults(failed)
		j.sleepBetween(100*time.Millisecond, 2*time.Second)
		j.restoreNodes(diskIntact, failed)
		c.requireNoError(waitUntil(convergenceTimeout, c.checkHealth))
	}
	c.stopWorkload()
	streams.Wait()
	c.workers.Wait()

	c.loadHostEvents()
	for _, v := range verifyHistory(&c.history) {
		if v.name == "early data" {
			t.Logf("%s event_count=%d", v.name, v.eventCount)
			if v.eventCount == 0 || len(v.violations) > 0 {
				t.Errorf("%s: event_count=%d violations=%q", v.name, v.eventCount, v.violations)
			}
		}
	}
	for _, client := range clients {
		client.Close()
	}
	c.requireNoError(waitUntil(convergenceTimeout, func() error {
		for _, n := range observed {
			if count, err := countDescriptors(n); err != nil || count > initialCounts[n]+descriptorSlack {
				return fmt.Errorf("%s has descriptor_count=%d, expected about %d: error=%w", n.Name, count, initialCounts[n], err)
			}
		}
		return nil
	}))
}
