package capi

import (
	"context"
	"net"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/sdkhook"
	"github.com/wirrin-logistics/holdfast/sdk"
)

type listener struct {
	*sdk.Listener
	ownerHandle Handle
	owner       *client
	input       *direction
	queue       *endpoint.AcceptQueue
}

// Listen returns a listener for byte streams.
func (t *Table) Listen(handle Handle, service string, limit Limit) (added Handle, err error) {
	err = t.callClient(handle, limit, func(ctx context.Context, client *client) error {
		bound, err := client.Listen(ctx, service)
		if err == nil {
			added, err = t.add(&listener{bound, handle, client, newDirection(bound.SetDeadline), sdkhook.GetAcceptQueue(bound)}, handle)
		}
		return err
	})
	return added, err
}

// Accept returns a connection, which belongs to the listener's client and outlives the listener.
func (t *Table) Accept(handle Handle, timeout Timeout) (Handle, error) {
	found, err := findObject[*listener](t, handle, "listener")
	if err != nil {
		return 0, err
	}
	var conn net.Conn
	err = found.input.run(timeout, func(deadline time.Time) error {
		return found.input.block(deadline, func() (err error) {
			conn, err = found.Accept()
			return err
		})
	})
	if err != nil {
		return 0, err
	}
	return t.addConnection(conn.(*sdk.Conn), found.ownerHandle, found.owner, 0)
}

// SetHealthy is sdk.Listener.SetHealthy.
func (t *Table) SetHealthy(handle Handle, isHealthy bool) error {
	found, err := findObject[*listener](t, handle, "listener")
	if err == nil {
		found.SetHealthy(isHealthy)
	}
	return err
}
