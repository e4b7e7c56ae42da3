package intercept

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/godbus/dbus/v5"
)

// busTimeout bounds how long a hung systemd-resolved or bus delays a change of the routes.
const busTimeout = 2 * time.Second

var errBusTimeout = fmt.Errorf("no reply on the system bus within timeout=%s", busTimeout)

// systemBus is a connection to systemd-resolved. After a timeout, every method fails at once until that operation has ended.
// Its methods must not be called concurrently.
type systemBus struct {
	// lateReplies is notified when an operation ends after its timeout.
	lateReplies chan<- struct{}
	// conn is nil before the first connection.
	conn      atomic.Pointer[dbus.Conn]
	isOverdue atomic.Bool
}

// runOperation returns errBusTimeout unless operation has returned.
func (b *systemBus) runOperation(operation func()) error {
	if b.isOverdue.Load() {
		return errBusTimeout
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		operation()
	}()
	select {
	case <-done:
		return nil
	case <-time.After(busTimeout):
	}
	b.isOverdue.Store(true)
	go func() {
		<-done
		b.isOverdue.Store(false)
		notify(b.lateReplies)
	}()
	return errBusTimeout
}

func (b *systemBus) connect() error {
	if conn := b.conn.Load(); conn != nil && conn.Connected() {
		return nil
	}
	var connectError error
	if err := b.runOperation(func() {
		var conn *dbus.Conn
		conn, connectError = dbus.ConnectSystemBus()
		b.conn.Store(conn)
	}); err != nil {
		return err
	}
	return connectError
}

// call invokes a method with arguments of any D-Bus types. It never starts the service.
func (b *systemBus) call(path dbus.ObjectPath, method string, arguments ...any) *dbus.Call {
	conn := b.conn.Load()
	if conn == nil {
		return &dbus.Call{Err: errors.New("no connection to the system bus")}
	}
	var result *dbus.Call
	if err := b.runOperation(func() { result = conn.Object(resolvedService, path).Call(method, dbus.FlagNoAutoStart, arguments...) }); err != nil {
		return &dbus.Call{Err: err}
	}
	return result
}

func (b *systemBus) Close() {
	if conn := b.conn.Load(); conn != nil {
		conn.Close()
	}
}
