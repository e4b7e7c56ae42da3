package hosting

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/relay"
)

const drainPollInterval = 10 * time.Millisecond

// Relays tracks a Host's connections to its targets. One outlasts its stream, and Host.Run,
// while it delivers an upload that has completely arrived. Relays is safe for concurrent use.
type Relays struct {
	ctx    context.Context
	cancel context.CancelFunc
	count  atomic.Int64
	losses relay.LossCounter
}

func newRelays() *Relays {
	ctx, cancel := context.WithCancel(context.Background())
	return &Relays{ctx: ctx, cancel: cancel}
}

// Len returns the number of open connections.
func (r *Relays) Len() int { return int(r.count.Load()) }

// Abort ends every connection.
func (r *Relays) Abort() { r.cancel() }

// Drain waits for the connections to end, and aborts them after timeout. It fails if a complete upload is then undelivered.
func (r *Relays) Drain(timeout time.Duration) error {
	defer r.Abort()
	defer time.AfterFunc(timeout, r.Abort).Stop()
	for r.Len() > 0 {
		time.Sleep(drainPollInterval)
	}
	return r.losses.Err()
}
