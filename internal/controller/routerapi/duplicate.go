package routerapi

import (
	"fmt"
	"net"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// checkDuplicate returns CONFLICT if another process of the same router answers on its connection.
// A restarted router waits here only if its previous process died silently within the last heartbeat.
// A process that has been refused before needs evidence that the other has ended, so a controller's restart does not admit it.
func (g *Gateway) checkDuplicate(peer pki.Peer, hello *wirev1.Hello, source net.Addr) error {
	state, current := g.ReadState(), g.findConnection(ids.Router(peer.ID))
	if _, refusal := state.AuthenticateRouter(peer); refusal != nil || current != nil && current.hello.Incarnation == hello.Incarnation {
		return nil //nolint:nilerr // Accept reports refusal.
	}
	if current == nil || g.options.ReadClock().Sub(current.wire.LastReceived()) > routing.OverdueSilence || current.queryWitness(g.ctx) == nil {
		if hello.IsDuplicate && g.network.MayHaveOtherProcess(ids.Router(peer.ID), ids.Incarnation(hello.Incarnation)) {
			return apierror.New(apierror.Conflict, "router %q is a duplicate: another process with the same key may still run; enroll each router separately", peer.Name)
		}
		return nil
	}
	err := apierror.New(apierror.Conflict, "router %q is a duplicate: another process with the same key is connected, with address %q; enroll each router separately",
		peer.Name, current.hello.Address)
	current.reporter.ReportDuplicate(hello.Address)
	current.ingress.duplicateLog.Do(func() {
		g.options.Logger.Error("refused a duplicate router", "router", peer.Name, "address", hello.Address, "source", source.String(), "error", err)
	})
	return err
}

// findConnection returns nil unless the router has a verified connection.
func (g *Gateway) findConnection(id ids.Router) *Connection {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if router := g.ingresses.Get(id); router != nil {
		return router.conn.Load()
	}
	return nil
}

// ListWarnings names each router of which a duplicate was recently refused.
func (g *Gateway) ListWarnings() (warnings []string) {
	for _, router := range g.network.ListDuplicates() {
		warnings = append(warnings, fmt.Sprintf("router %q has a duplicate: a second process with the same key and address %q is refused; enroll it as a router of its own",
			g.options.Store.Current().Router(router.ID).GetName(), router.DuplicateAddress))
	}
	return warnings
}
