package sdk_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/faultnet"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// requestLog counts how often each request ID reached a host.
type requestLog struct {
	mutex  sync.Mutex
	counts map[uint64]int
}

func (l *requestLog) serveEcho(listener net.Listener) {
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		go func() {
			defer conn.Close()
			var id [8]byte
			if _, err := io.ReadFull(conn, id[:]); err != nil {
				return
			}
			l.mutex.Lock()
			l.counts[binary.BigEndian.Uint64(id[:])]++
			l.mutex.Unlock()
			if _, err := io.Copy(conn, io.MultiReader(bytes.NewReader(id[:]), conn)); err != nil {
				_ = conn.(*sdk.Conn).Abort()
			}
		}()
	}
}

// exchangeRequest sends half of request as early data, and expects all of it back.
func exchangeRequest(ctx context.Context, device *sdk.Client, request []byte) error {
	conn, err := device.DialEarly(ctx, "echo", request[:len(request)/2])
	if err != nil {
		return err
	}
	defer conn.Close()
	deadline, _ := ctx.Deadline()
	_ = conn.SetDeadline(deadline)
	_, writeErr := conn.Write(request[len(request)/2:])
	_ = conn.CloseWrite()
	if reply, err := io.ReadAll(conn); writeErr != nil || err != nil || !bytes.Equal(reply, request) {
		return fmt.Errorf("reply size=%d of %d: %w", len(reply), len(request), errors.Join(writeErr, err))
	}
	return nil
}

// TestRequestsUnderChurn restarts and cuts routers, roams and discards the
// session while two hosts serve requests. Only the death of an ingress may
// leave an outcome unknown, and no request may arrive twice.
func TestRequestsUnderChurn(t *testing.T) {
	t.Parallel()
	for name, targets := range map[string][]string{"stable ingress": {"edge-3", "edge-4", "transit-1"}, "any router": edgeNames} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{roundTrip: 4 * time.Millisecond})
			log := &requestLog{counts: map[uint64]int{}}
			go log.serveEcho(c.listen("host", "edge-3", "edge-4"))
			go log.serveEcho(c.listen("other-host", "edge-4", "edge-3"))
			device, ctx := c.newClient("device", sdk.WithRouters("edge-1", "edge-2")), c.newContext()

			var lastID, unknownCount atomic.Uint64
			var stopped atomic.Bool
			var workers sync.WaitGroup
			for range 16 {
				workers.Go(func() {
					for !stopped.Load() {
						id := lastID.Add(1)
						err := exchangeRequest(ctx, device, bytes.Repeat(binary.BigEndian.AppendUint64(nil, id), 2<<(id%14)))
						if errors.Is(err, sdk.ErrOutcomeUnknown) && name == "any router" {
							unknownCount.Add(1)
						} else if err != nil {
							t.Errorf("request=%d: %v", id, err)
							return
						}
					}
				})
			}
			random := rand.New(rand.NewPCG(1, 2))
			for step := range 12 {
				if target := targets[step%len(targets)]; random.IntN(3) == 0 {
					c.addFault(faultnet.Cut, target, 400*time.Millisecond)
				} else {
					c.killNode(target)
					c.startRouter(target)
				}
				time.Sleep(200 * time.Millisecond)
				if err := errors.Join(device.Roam(ctx, edgeNames[random.IntN(2)]), device.Reauthenticate(ctx)); err != nil {
					t.Error(err)
				}
				time.Sleep(200 * time.Millisecond)
			}
			stopped.Store(true)
			workers.Wait()
			c.WaitUntil("the device has no circuit", func() bool {
				return c.Routers["edge-1"].Stats().CircuitCount+c.Routers["edge-2"].Stats().CircuitCount == 0
			})
			log.mutex.Lock()
			defer log.mutex.Unlock()
			for id, count := range log.counts {
				if count != 1 {
					t.Errorf("request=%d arrived %d times", id, count)
				}
			}
			t.Logf("request_count=%d unknown_count=%d", lastID.Load(), unknownCount.Load())
		})
	}
}
