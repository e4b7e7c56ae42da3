package router

import (
	"context"
	"net"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

// redialInterval is the age at which the kernel's SYNs of one connect start to be over a second apart.
const redialInterval = 2 * time.Second

// redialer finds the return of a silent address sooner than the kernel's backoff does.
type redialer struct{ network transport.Dialer }

// Dial keeps its first attempt, which a slow line or name server may need, and beside it starts another each redialInterval.
// It fails when the first attempt does.
func (d redialer) Dial(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connected, failed := make(chan net.Conn), make(chan error, 1)
	connect := func(attempt context.Context) error {
		conn, err := d.network.Dial(attempt, address)
		if err == nil {
			select {
			case connected <- conn:
			case <-ctx.Done():
				_ = conn.Close()
				return ctx.Err()
			}
		}
		return err
	}
	go func() {
		if err := connect(ctx); err != nil {
			failed <- err
		}
	}()
	for ticks := time.Tick(redialInterval); ; {
		select {
		case conn := <-connected:
			return conn, nil
		case err := <-failed:
			return nil, err
		case <-ticks:
			go func() {
				// With the values of ctx, each name lookup would restart the first attempt's timeout.
				attempt, stop := context.WithTimeout(context.Background(), redialInterval)
				defer stop()
				defer context.AfterFunc(ctx, stop)()
				_ = connect(attempt)
			}()
		}
	}
}
