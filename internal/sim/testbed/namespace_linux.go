package testbed

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"strings"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"

	"github.com/wirrin-logistics/holdfast/internal/sim/workload"
)

// Namespace is a network namespace with no name. The kernel removes it with its last process and socket.
type Namespace struct {
	testbed *Testbed
	handle  netns.NsHandle
}

// AddNamespace creates a namespace whose only interface is loopback.
func (t *Testbed) AddNamespace() (*Namespace, error) {
	namespace := &Namespace{testbed: t}
	err := runAndRestoreNamespace(func() (err error) {
		if namespace.handle, err = netns.New(); err != nil {
			return fmt.Errorf("create a network namespace, which needs root: %w", err)
		}
		t.AddCleanup(func() { namespace.handle.Close() })
		return netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}})
	})
	return namespace, err
}

// runAndRestoreNamespace runs action on one thread, which action may move to another namespace.
func runAndRestoreNamespace(action func() error) error {
	runtime.LockOSThread()
	original, err := netns.Get()
	if err != nil {
		runtime.UnlockOSThread()
		return err
	}
	defer original.Close()
	actionErr := action()
	if err := netns.Set(original); err != nil {
		// The thread stays locked, so no other goroutine runs in the wrong namespace.
		return errors.Join(actionErr, err)
	}
	runtime.UnlockOSThread()
	return actionErr
}

// Enter runs action in the namespace. Goroutines that action starts are outside it.
func (n *Namespace) Enter(action func() error) error {
	return runAndRestoreNamespace(func() error {
		if err := netns.Set(n.handle); err != nil {
			return err
		}
		return action()
	})
}

// Dial connects from the namespace. The host in address must be an IP address.
func (n *Namespace) Dial(ctx context.Context, address string) (conn net.Conn, err error) {
	err = n.Enter(func() error {
		conn, err = new(net.Dialer).DialContext(ctx, "tcp4", address)
		return err
	})
	return conn, err
}

// NewDialFunc returns a function that connects to address from the namespace.
func (n *Namespace) NewDialFunc(address string) workload.DialFunc {
	return func(ctx context.Context) (net.Conn, error) { return n.Dial(ctx, address) }
}

// Listen listens in the namespace.
func (n *Namespace) Listen(address string) (listener net.Listener, err error) {
	err = n.Enter(func() error {
		listener, err = net.Listen("tcp4", address)
		return err
	})
	return listener, err
}

// SetSysctl sets a kernel parameter of the namespace. name begins with "net.".
func (n *Namespace) SetSysctl(name, value string) error {
	return n.Enter(func() error {
		return os.WriteFile("/proc/sys/"+strings.ReplaceAll(name, ".", "/"), []byte(value), 0)
	})
}

// ConfigureInterface gives an interface an address in CIDR notation, and brings it up.
func (n *Namespace) ConfigureInterface(name, prefix string) error {
	return n.Enter(func() error {
		link, err := netlink.LinkByName(name)
		if err != nil {
			return fmt.Errorf("interface=%q: %w", name, err)
		}
		address, err := netlink.ParseAddr(prefix)
		if err != nil {
			return err
		}
		return errors.Join(netlink.AddrAdd(link, address), netlink.LinkSetUp(link))
	})
}
