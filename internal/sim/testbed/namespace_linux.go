package testbed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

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

// lockThread keeps the goroutine on its thread, which may change its namespace until the first call of restore.
func lockThread() (restore func() error, err error) {
	runtime.LockOSThread()
	original, err := netns.Get()
	if err != nil {
		runtime.UnlockOSThread()
		return nil, err
	}
	return sync.OnceValue(func() error {
		defer original.Close()
		// After a failure the thread stays locked, so no other goroutine runs in the wrong namespace.
		err := netns.Set(original)
		if err == nil {
			runtime.UnlockOSThread()
		}
		return err
	}), nil
}

// runAndRestoreNamespace runs action on one thread, which action may move to another namespace.
func runAndRestoreNamespace(action func() error) error {
	restore, err := lockThread()
	if err != nil {
		return err
	}
	return errors.Join(action(), restore())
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

// Dial connects from the namespace, and holds a thread only until the socket exists. The host in address must be an IP address.
func (n *Namespace) Dial(ctx context.Context, address string) (conn net.Conn, err error) {
	restore, err := lockThread()
	if err != nil {
		return nil, err
	}
	if err = netns.Set(n.handle); err == nil {
		dialer := net.Dialer{Control: func(string, string, syscall.RawConn) error { return restore() }}
		conn, err = dialer.DialContext(ctx, "tcp4", address)
	}
	return conn, cmp.Or(err, restore())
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

// ReadTCPCounter returns a column of the "Tcp:" lines of the namespace's /proc/net/snmp.
func (n *Namespace) ReadTCPCounter(name string) (int, error) {
	var content []byte
	if err := n.Enter(func() (err error) {
		content, err = os.ReadFile("/proc/thread-self/net/snmp")
		return err
	}); err != nil {
		return 0, err
	}
	_, table, _ := strings.Cut(string(content), "\nTcp:")
	names, values, _ := strings.Cut(table, "\nTcp:")
	index := slices.Index(strings.Fields(names), name)
	if index < 0 {
		return 0, fmt.Errorf("the kernel has no TCP counter name=%q", name)
	}
	return strconv.Atoi(strings.Fields(values)[index])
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
