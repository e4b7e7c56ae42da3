package cli

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/tunnel"
	"github.com/wirrin-logistics/holdfast/sdk"
)

const (
	// firstTableTimeout bounds how long a SOCKS5 request waits for the first list of services.
	firstTableTimeout = tunnel.DialTimeout / 2
	// freshTableTimeout bounds how long a SOCKS5 request for an unknown host waits for a newer list.
	freshTableTimeout = 2 * time.Second
)

var errNoList = apierror.New(apierror.Unavailable, "no controller has sent the list of services yet")

// serviceTable holds the last list of services. It is safe for concurrent use.
type serviceTable struct {
	table atomic.Pointer[signedTable]
	// hasAnswer is closed by announceAnswer, at the first list.
	hasAnswer      chan struct{}
	announceAnswer func()
}

func newServiceTable() *serviceTable {
	s := &serviceTable{hasAnswer: make(chan struct{})}
	s.announceAnswer = sync.OnceFunc(func() { close(s.hasAnswer) })
	s.table.Store(&signedTable{Table: address.NewTable(nil)})
	return s
}

func (s *serviceTable) setTable(table signedTable) {
	s.table.Store(&table)
	s.announceAnswer()
}

// waitForTable has the results of a tunnel.TableFunc.
func (s *serviceTable) waitForTable(ctx context.Context) (*address.Table, error) {
	select {
	case <-s.hasAnswer:
		return s.table.Load().Table, nil
	case <-ctx.Done():
	case <-time.After(firstTableTimeout):
	}
	return s.table.Load().Table, errNoList
}

// fetchTable is waitForTable that asks a controller. If none answers, it returns what it holds.
func (s *serviceTable) fetchTable(ctx context.Context, overlay *sdk.Client) (*address.Table, error) {
	if table, err := fetchTable(ctx, overlay, *s.table.Load(), freshTableTimeout); err == nil {
		return table.Table, nil
	}
	return s.table.Load().Table, nil
}
