package capi

import (
	"context"

	"github.com/wirrin-logistics/holdfast/sdk"
)

type listener struct {
	*sdk.Listener
	client     Handle
	acceptLock deadlineLock
}

// Listen returns a listener for byte streams.
func (t *Table) Listen(handle Handle, service string, limit Limit) (added Handle, err error) {
	err = t.callClient(handle, limit, func(ctx context.Context, client *sdk.Client) error {
		bound, err := client.Listen(ctx, service)
		if err == nil {
			added, err = t.add(&listener{bound, handle, newDeadlineLock()}, handle)
		}
		return err
	})
	return added, err
}

// Accept returns a connection, which belongs to the listener's client and outlives the listener.
func (t *Table) Accept(handle Handle, timeout Timeout) (added Handle, err error) {
	found, err := findObject[*listener](t, handle, "listener")
	if err != nil {
		return 0, err
	}
	err = found.acceptLock.run(timeout, found.SetDeadline, func() error {
		conn, err := found.Accept()
		if err == nil {
			added, err = t.addConnection(conn.(*sdk.Conn), found.client)
		}
		return err
	})
	return added, err
}

// SetHealthy is sdk.Listener.SetHealthy.
func (t *Table) SetHealthy(handle Handle, isHealthy bool) error {
	found, err := findObject[*listener](t, handle, "listener")
	if err == nil {
		found.SetHealthy(isHealthy)
	}
	return err
}
