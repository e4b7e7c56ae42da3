package gateway

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// duplicateRetention is how long status names a refused duplicate, and how often the log does.
const duplicateRetention = time.Minute

// duplicate is a second process with a router's key, such as a cloned disk image.
type duplicate struct {
	address string
	// refusedAt is the latest refusal, and loggedAt the latest one that was logged.
	refusedAt, loggedAt clock.Instant
}

// checkDuplicate returns CONFLICT if another process of the same router answers on its connection.
// A restarted router waits here only if its previous process died silently within the last heartbeat.
func (g *Gateway) checkDuplicate(peer pki.Peer, hello *wirev1.Hello, source net.Addr) error {
	id, state := ids.Router(peer.ID), g.authority.ReadState()
	current := g.findConnection(id)
	isOtherProcess := current != nil && current.incarnation != ids.Incarnation(hello.Incarnation)
	if _, refusal := state.AuthenticateRouter(peer); refusal == nil && isOtherProcess && g.isAnswering(current) {
		return g.recordDuplicate(peer, hello, source, current)
	}
	return nil
}

// isAnswering waits for the router of conn, unless it is already silent.
func (g *Gateway) isAnswering(conn *Connection) bool {
	if g.readClock().Sub(conn.wire.LastReceived()) > routing.OverdueSilence {
		return false
	}
	ctx, cancel := context.WithCancel(g.ctx)
	defer cancel()
	go func() {
		select {
		case <-conn.released:
			cancel()
		case <-ctx.Done():
		}
	}()
	return len(g.queryConnections(ctx, []*Connection{conn})) > 0
}

// recordDuplicate returns the refusal of peer.
func (g *Gateway) recordDuplicate(peer pki.Peer, hello *wirev1.Hello, source net.Addr, current *Connection) error {
	err := apierror.New(apierror.Conflict, "router %q is a duplicate: another process with the same key is connected, with address %q; enroll each router separately",
		peer.Name, current.address)
	now := g.readClock()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	known, found := g.duplicates[current.id]
	if !found || now.Sub(known.loggedAt) > duplicateRetention {
		known.loggedAt = now
		g.logger.Error("refused a duplicate router", "router", peer.Name, "address", hello.Address, "source", source.String(), "error", err)
	}
	g.duplicates[current.id] = duplicate{address: hello.Address, refusedAt: now, loggedAt: known.loggedAt}
	return err
}

// findConnection returns nil unless the router has a verified connection.
func (g *Gateway) findConnection(id ids.Router) *Connection {
	g.mutex.Lock()
	router := g.ingresses.Get(id)
	g.mutex.Unlock()
	if router == nil {
		return nil
	}
	router.mutex.Lock()
	defer router.mutex.Unlock()
	return router.conn
}

// listDuplicates returns the address of each duplicate that was recently refused.
func (g *Gateway) listDuplicates() map[ids.Router]string {
	addresses, now := map[ids.Router]string{}, g.readClock()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for id, known := range g.duplicates {
		if now.Sub(known.refusedAt) < duplicateRetention {
			addresses[id] = known.address
		}
	}
	return addresses
}

// ListWarnings names each router of which a duplicate was recently refused.
func (g *Gateway) ListWarnings() (warnings []string) {
	for id, address := range g.listDuplicates() {
		warnings = append(warnings, fmt.Sprintf("router %q has a duplicate: a second process with the same key and address %q is refused; enroll it as a router of its own",
			g.store.Current().Router(id).GetName(), address))
	}
	slices.Sort(warnings)
	return warnings
}
