package sdk

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// connectStagger is how long a router may take before the next is tried beside it.
	connectStagger = 300 * time.Millisecond
	// The background reconnect spreads the clients of a failed router over reconnectJitter.
	reconnectJitter     = time.Second
	maxReconnectDelay   = 15 * time.Second
	maxForbiddenRouters = 8
)

// ingress holds the connection that carries logins, lookups and dials.
type ingress struct {
	client      *Client
	selection   sharedCall[*connection]
	replacement sharedCall[*connection]

	// Lock order: mutex, then connection.mutex.
	mutex   sync.Mutex
	current *connection
	// preferred is the target of the last Roam.
	preferred string
	// avoided is the router whose connection failed last.
	avoided      string
	reconnecting bool
}

// Router returns the name of the router that new connections enter through,
// or "" while the client is not connected.
func (c *Client) Router() string {
	if current := c.ingress.load(); current != nil {
		return current.routerName
	}
	return ""
}

// Roam makes the named router the client's ingress, and moves the dialed
// connections to it in the background without losing data.
func (c *Client) Roam(ctx context.Context, routerName string) error {
	return c.retry(ctx, func() error {
		routers, err := c.directory.resolveNames(ctx, []string{routerName})
		if err != nil {
			return err
		}
		next, err := c.pool.getConnection(ctx, routers[0])
		if err != nil {
			return err
		}
		c.ingress.mutex.Lock()
		c.ingress.preferred = routerName
		c.ingress.mutex.Unlock()
		return c.ingress.adopt(next)
	})
}

func (i *ingress) load() *connection {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.current
}

// getConnection makes at most one attempt for each router.
func (i *ingress) getConnection(ctx context.Context) (*connection, error) {
	if err := i.client.checkActive(ctx); err != nil {
		return nil, err
	}
	if current := i.load(); current != nil {
		return current, nil
	}
	return i.selection.start(func() (*connection, error) {
		if current := i.load(); current != nil {
			return current, nil
		}
		next, err := i.connectToBest(i.client.lifetime)
		if current := i.load(); current != nil {
			return current, nil
		}
		if err != nil {
			return nil, err
		}
		return next, i.adopt(next)
	}).wait(ctx)
}

// useConnection calls operation with the ingress connection, and with other
// routers for as long as policy forbids the identity to use the one it tried.
func (i *ingress) useConnection(ctx context.Context, operation func(through *connection) error) error {
	var forbidden []string
	for {
		through, err := i.getConnection(ctx)
		if err != nil {
			return err
		}
		err = operation(through)
		forbidden = append(forbidden, through.routerName)
		if !apierror.HasReason(err, apiv1.ErrorReason_ERROR_REASON_ROUTER_FORBIDDEN) || len(forbidden) >= maxForbiddenRouters {
			return err
		}
		next, connectErr := i.connectToBest(ctx, forbidden...)
		if connectErr != nil || i.adopt(next) != nil {
			return err
		}
	}
}

func (i *ingress) adopt(next *connection) error {
	i.mutex.Lock()
	previous := i.current
	if state := next.readState(); state.closed || state.retired {
		i.mutex.Unlock()
		return next.newLostError()
	}
	i.current = next
	i.mutex.Unlock()
	if previous == next {
		return nil
	}
	next.addUsers(1)
	i.client.options.logger.Info("connected to router", "router", next.routerName)
	if previous != nil {
		previous.addUsers(-1)
		previous.retire()
	}
	return nil
}

// replace moves away from a draining or unresponsive ingress, if a better router answers.
func (i *ingress) replace(old *connection) {
	if i.load() != old {
		return
	}
	i.replacement.start(func() (*connection, error) {
		next, err := i.connectToBest(i.client.lifetime, old.routerName)
		if err != nil || i.load() != old || !old.isImpaired() {
			return nil, err
		}
		if next.isImpaired() && !old.readState().unresponsive {
			return nil, nil
		}
		return next, i.adopt(next)
	})
}

func (i *ingress) handleLoss(old *connection) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.current != old {
		return
	}
	i.current, i.avoided = nil, ""
	if old.readState().unresponsive {
		i.avoided = old.routerName
	}
	if !i.reconnecting && i.client.lifetime.Err() == nil {
		i.reconnecting = true
		go i.reconnect()
	}
}

// reconnect restores an idle client's connection. A caller that needs one
// does not wait for it.
func (i *ingress) reconnect() {
	lifetime := i.client.lifetime
	for delay := reconnectJitter; i.client.sleep(lifetime, drawDuration(delay, 0.1, 1)) == nil; delay = min(2*delay, maxReconnectDelay) {
		_, _ = i.getConnection(lifetime)
		i.mutex.Lock()
		isConnected := i.current != nil
		i.reconnecting = !isConnected
		i.mutex.Unlock()
		if isConnected {
			return
		}
	}
}

// listCandidates returns the routers other than excluded, in the order in which to try them.
func (i *ingress) listCandidates(ctx context.Context, excluded []string) ([]pki.RouterAddress, error) {
	routers, err := i.client.directory.listRouters(ctx)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	getRank := func(router pki.RouterAddress) int {
		switch router.Name {
		case i.avoided:
			return 1
		case i.preferred:
			return -1
		}
		return 0
	}
	slices.SortStableFunc(routers, func(first, second pki.RouterAddress) int { return getRank(first) - getRank(second) })
	return slices.DeleteFunc(routers, func(router pki.RouterAddress) bool { return slices.Contains(excluded, router.Name) }), err
}

// connectToBest returns the first connection to a router that is not impaired,
// or else to any router. The connections that it does not return close when idle.
func (i *ingress) connectToBest(ctx context.Context, excluded ...string) (*connection, error) {
	routers, err := i.listCandidates(ctx, excluded)
	if err != nil {
		return nil, err
	}
	type outcome struct {
		connection *connection
		err        error
	}
	outcomes := make(chan outcome, len(routers))
	stagger := time.NewTimer(connectStagger)
	defer stagger.Stop()
	var fallback *connection
	err = apierror.New(apierror.Unavailable, "no router other than %q is permitted", excluded)
	for pendingCount := 0; len(routers) > 0 || pendingCount > 0; {
		if len(routers) > 0 {
			go func(router pki.RouterAddress) {
				connection, err := i.client.pool.getConnection(ctx, router)
				outcomes <- outcome{connection, err}
			}(routers[0])
			routers, pendingCount = routers[1:], pendingCount+1
			stagger.Reset(connectStagger)
		}
		select {
		case <-stagger.C:
		case result := <-outcomes:
			pendingCount--
			switch {
			case i.client.checkActive(ctx) != nil:
				return nil, i.client.checkActive(ctx)
			case result.err != nil:
				err = result.err
			case !result.connection.isImpaired():
				return result.connection, nil
			case fallback == nil:
				fallback = result.connection
			}
		}
	}
	if fallback != nil {
		return fallback, nil
	}
	i.client.directory.startRefresh()
	return nil, err
}
