package sdk

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/wire"
)

// refusingNetwork signals each dial and opens no socket.
type refusingNetwork struct {
	wire.Network
	dialed chan struct{}
}

func (n refusingNetwork) Dial(context.Context, string) (net.Conn, error) {
	sendWakeup(n.dialed)
	return nil, errors.New("connection refused")
}

func TestDirectoryIsRefreshedDaily(t *testing.T) {
	network := refusingNetwork{dialed: make(chan struct{}, 1)}
	client := New(&pki.Credentials{Key: pki.GenerateKey(), Controllers: []string{"controller.invalid:1"}}, WithNetwork(network))
	defer client.Close()
	start := clock.Instant(1)
	client.directory.refreshIfDue(start)
	client.directory.refreshIfDue(start.Add(59 * time.Minute))
	select {
	case <-network.dialed:
		t.Fatal("a controller was dialed in the first hour")
	case <-time.After(100 * time.Millisecond):
	}
	client.directory.refreshIfDue(start.Add(maxDirectoryAge))
	select {
	case <-network.dialed:
	case <-time.After(30 * time.Second):
		t.Fatal("no controller was dialed after a day")
	}
}
