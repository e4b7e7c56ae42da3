package gateway

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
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
func (c *connection) checkDuplicate(hello *wirev1.Hello) error {
	g := c.gateway
	current := g.findConnection(c.id)
	isOtherProcess := current != nil && current.incarnation != ids.Incarnation(hello.Incarnation)
	if !isOtherProcess || clock.ReadProcessClock().Sub(current.wire.LastReceived()) > routing.OverdueSilence {
		return nil
	}
	ctx, cancel := context.WithCancel(g.ctx)
	defer cancel()
	defer context.AfterFunc(current.lifetime, cancel)()
	if len(g.queryConnections(ctx, []*connection{current})) == 0 {
		return nil
	}
	err := apierror.New(apierror.Conflict, "router %q is a duplicate: another process with the same key is connected, with address %q; enroll each router separately",
		c.peer.Name, current.address)
	now := clock.ReadProcessClock()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	known, found := g.duplicates[c.id]
	if !found || now.Sub(known.loggedAt) > duplicateRetention {
		known.loggedAt = now
		g.logger.Error("refused a duplicate router", "router", c.peer.Name, "address", hello.Address, "source", c.wire.RemoteAddr().String(), "error", err)
	}
	g.duplicates[c.id] = duplicate{address: hello.Address, refusedAt: now, loggedAt: known.loggedAt}
	return err
}

// findConnection returns nil unless the router has a verified connection.
func (g *Gateway) findConnection(id ids.Router) *connection {
	g.mutex.Lock()
	router := g.ingresses[id]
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
	addresses, now := map[ids.Router]string{}, clock.ReadProcessClock()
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
