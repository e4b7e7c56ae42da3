package gateway

import (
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
	state, current := g.ReadState(), g.findConnection(ids.Router(peer.ID))
	if _, refusal := state.AuthenticateRouter(peer); refusal != nil || current == nil || current.incarnation == ids.Incarnation(hello.Incarnation) {
		return nil //nolint:nilerr // Accept reports refusal.
	}
	if isSilent := g.options.ReadClock().Sub(current.wire.LastReceived()) > routing.OverdueSilence; isSilent || len(queryConnections(g.ctx, current)) == 0 {
		return nil
	}
	err := apierror.New(apierror.Conflict, "router %q is a duplicate: another process with the same key is connected, with address %q; enroll each router separately",
		peer.Name, current.address)
	now := g.options.ReadClock()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	known, found := g.duplicates[current.id]
	if !found || now.Sub(known.loggedAt) > duplicateRetention {
		known.loggedAt = now
		g.options.Logger.Error("refused a duplicate router", "router", peer.Name, "address", hello.Address, "source", source.String(), "error", err)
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
	addresses, now := map[ids.Router]string{}, g.options.ReadClock()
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
			g.options.Store.Current().Router(id).GetName(), address))
	}
	slices.Sort(warnings)
	return warnings
}
