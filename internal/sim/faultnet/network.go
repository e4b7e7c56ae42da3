package faultnet

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

// Network is the transport.Network of one start of one node.
type Network struct {
	fabric *Fabric
	id     NodeID
	// silentUntil is the end of a PowerOff, as an offset.
	silentUntil atomic.Int64
	// OnDial, if set before the first Dial, is called at the start of each.
	OnDial func()

	// mutex precedes Fabric.mutex.
	mutex sync.Mutex
	// killed is set under mutex.
	killed atomic.Bool
	// conns is the head of a list that is linked through the connections.
	conns     *conn
	listeners []*listener
}

// NewNetwork returns a Network for node. A restarted node needs a new one.
func (f *Fabric) NewNetwork(node NodeID) *Network {
	network := &Network{fabric: f, id: node}
	network.silentUntil.Store(int64(-history.Forever))
	return network
}

// PowerOff is Kill, of which peers notice nothing for duration. Unlike a
// Silence it spares the other Networks of the same node.
func (n *Network) PowerOff(duration time.Duration) {
	n.silentUntil.Store(int64(n.fabric.now() + duration))
	n.Kill()
}

// Kill resets the node's connections, closes its listeners and fails its later
// calls. During a Silence of the node, its peers notice nothing.
func (n *Network) Kill() {
	n.mutex.Lock()
	listeners := n.listeners
	var conns []*conn
	for conn := n.conns; conn != nil; conn = conn.next {
		conns = append(conns, conn)
		_ = conn.socket.SetLinger(0)
	}
	n.killed.Store(true)
	n.mutex.Unlock()
	for _, listener := range listeners {
		_ = listener.Close()
	}
	// Every write already fails, so a killed process cannot report the end of one connection on another.
	for _, conn := range conns {
		_ = conn.Close()
	}
}

func (n *Network) newRandom() rand.PCG {
	return *rand.NewPCG(n.fabric.options.Seed, uint64(n.id)<<32|n.fabric.seedCount.Add(1))
}

// Dial takes one round trip, and repeats its SYN while either direction is blocked.
func (n *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	fabric := n.fabric
	peer, ok := fabric.options.Resolve(address)
	if !ok {
		return nil, fmt.Errorf("dial %s: no simulated node has this address", address)
	}
	if n.OnDial != nil {
		n.OnDial()
	}
	random := n.newRandom()
	for {
		current := fabric.getPhase(fabric.now())
		outbound, inbound := fabric.getPath(current, n.id, peer), fabric.getPath(current, peer, n.id)
		_, paused := current.getPauseEnd(n.id)
		if !outbound.blocked && !inbound.blocked && !paused {
			roundTrip := outbound.drawDelay(0, initialConnectTimeout, &random) + inbound.drawDelay(0, initialConnectTimeout, &random)
			if err := sleepContext(ctx, roundTrip); err != nil {
				return nil, fmt.Errorf("dial %s: %w", address, err)
			}
			conn, err := n.dialSocket(ctx, address, peer)
			// The peer's process may be gone before this process's clock reaches its Silence.
			now, skew := fabric.now(), fabric.options.Skew
			if err == nil || fabric.getPhase(now).findSilence(peer, now, now+skew) == nil {
				return conn, err
			}
		}
		if err := sleepContext(ctx, initialConnectTimeout); err != nil {
			return nil, fmt.Errorf("dial %s: %w", address, err)
		}
	}
}

func (n *Network) dialSocket(ctx context.Context, address string, peer NodeID) (net.Conn, error) {
	if n.killed.Load() {
		return nil, net.ErrClosed
	}
	socket, err := transport.TCP{IsDirect: true}.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	preamble := binary.BigEndian.AppendUint32([]byte(preambleMagic), uint32(n.id))
	if _, err := socket.Write(preamble); err != nil {
		_ = socket.Close()
		return nil, err
	}
	return n.addSocket(socket.(*net.TCPConn), int64(peer))
}

func (n *Network) addSocket(socket *net.TCPConn, peer int64) (net.Conn, error) {
	result := newConn(n, socket, peer)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.killed.Load() {
		_ = n.closeSocket(socket)
		return nil, net.ErrClosed
	}
	if result.next = n.conns; result.next != nil {
		result.next.previous = result
	}
	n.conns = result
	return result, nil
}

func (n *Network) removeConn(removed *conn) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if removed.previous != nil {
		removed.previous.next = removed.next
	} else {
		n.conns = removed.next
	}
	if removed.next != nil {
		removed.next.previous = removed.previous
	}
	removed.previous, removed.next = nil, nil
}

// Listen listens on a real address.
func (n *Network) Listen(address string) (net.Listener, error) {
	// The node's previous start may still hold the address.
	n.fabric.releaseSockets(n.fabric.now())
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.killed.Load() {
		return nil, net.ErrClosed
	}
	socket, err := transport.TCP{}.Listen(address)
	if err != nil {
		return nil, err
	}
	result := &listener{network: n, socket: socket.(*net.TCPListener)}
	n.listeners = append(n.listeners, result)
	return result, nil
}

type listener struct {
	network *Network
	socket  *net.TCPListener
	closed  atomic.Bool
}

func (l *listener) Addr() net.Addr { return l.socket.Addr() }

func (l *listener) Accept() (net.Conn, error) {
	socket, err := l.socket.AcceptTCP()
	if err == nil {
		return l.network.addSocket(socket, unknownPeer)
	}
	if l.closed.Load() {
		return nil, net.ErrClosed
	}
	return nil, err
}

func (l *listener) Close() error {
	if l.closed.Swap(true) {
		return net.ErrClosed
	}
	// The deadline ends a pending Accept even if the socket stays open.
	_ = l.socket.SetDeadline(expiredDeadline)
	return l.network.closeSocket(l.socket)
}

func sleepContext(ctx context.Context, duration time.Duration) error {
	if duration <= 0 {
		return nil
	}
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
