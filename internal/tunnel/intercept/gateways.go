package intercept

import (
	"context"
	"fmt"
	"net"
	"os"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/tunnel/names"
)

func openNames(options Options) *names.Table {
	_, err := os.Stat(options.ServicesFile)
	return names.Open(names.Options{
		Range: options.Range, Path: options.NamesFile, Group: options.Gateways, HasRunBefore: err == nil, Logger: options.Logger,
	})
}

// startReplication exchanges the addresses of names with the other gateways until ctx ends. A lone tunnel opens no socket.
func (t *Tunnel) startReplication(ctx context.Context, tasks *sync.WaitGroup) error {
	if t.options.Gateways.IsEmpty() {
		return nil
	}
	// The unit starts before the machine has its listed address.
	listener, err := net.Listen("tcp", fmt.Sprint(":", t.options.Gateways.Port()))
	if err != nil {
		return fmt.Errorf("listen for the other gateways: %w", err)
	}
	transport := names.Transport{Listener: listener, Dial: t.DialOutside, LoadCredentials: t.options.LoadCredentials}
	tasks.Go(func() { t.names.Replicate(ctx, transport) })
	return nil
}
