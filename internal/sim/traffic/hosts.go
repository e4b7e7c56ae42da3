package traffic

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/sim/faultnet"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/provision"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	"github.com/wirrin-logistics/holdfast/internal/sim/timeline"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// hostSetUpConcurrency bounds the hosts of one process that bind at once.
const hostSetUpConcurrency = 32

// Hosts serves the services of one process.
type Hosts struct {
	child     *process.Child
	cluster   *provision.Cluster
	exchanges *exchangePool
	hosts     []*host
}

// host is one host across its restarts.
type host struct {
	*Hosts
	node *plan.Node

	// mutex guards the current start's network and client.
	mutex   sync.Mutex
	network *faultnet.Network
	client  *sdk.Client
}

// NewHosts returns the hosts of child, which are not yet started.
func NewHosts(child *process.Child, cluster *provision.Cluster) *Hosts {
	h := &Hosts{child: child, cluster: cluster, exchanges: newExchangePool(&child.Plan.Scenario.Traffic)}
	for _, id := range child.Process.Nodes {
		if node := &child.Plan.Nodes[id]; node.Role == scenario.Host {
			h.hosts = append(h.hosts, &host{Hosts: h, node: node})
		}
	}
	return h
}

// SetUp returns when every service is bound through all of its host's routers.
func (h *Hosts) SetUp(ctx context.Context) error {
	return process.RunParallel(ctx, len(h.hosts), hostSetUpConcurrency, func(ctx context.Context, index int) error {
		current := h.hosts[index]
		listeners, err := current.start(ctx)
		for _, listener := range listeners {
			err = errors.Join(err, h.child.Retry(ctx, "bind "+listener.Addr().String(), func(context.Context) error {
				if bound := listener.Routers(); len(bound) < len(current.node.Routers) {
					return fmt.Errorf("bound through %v, expected %d routers", bound, len(current.node.Routers))
				}
				return nil
			}))
		}
		return err
	})
}

// RunTraffic does nothing, because hosts only answer.
func (h *Hosts) RunTraffic(context.Context) {}

// HandleEpisode schedules the outages of this process's hosts.
func (h *Hosts) HandleEpisode(ctx context.Context, episode timeline.Episode) {
	for _, current := range h.hosts {
		if episode.EndsProcess() && episode.Includes(current.node.ID) {
			go h.child.RunOutage(ctx, &episode, current.stop, func() error {
				_, err := current.start(ctx)
				return err
			})
		}
	}
}

// start binds all the host's services at once. It returns no listeners if the host is stopped first.
func (h *host) start(ctx context.Context) ([]*sdk.Listener, error) {
	credentials, err := h.cluster.IssueIdentity(h.node.ObjectID, h.node.Name, h.node.Routers)
	if err != nil {
		return nil, err
	}
	network := h.child.Fabric.NewNetwork(h.node.ID)
	client := newClient(credentials, network, sdk.WithLogger(h.child.Logger.With("host", h.node.Name)))
	h.mutex.Lock()
	h.network, h.client = network, client
	h.mutex.Unlock()

	listeners := make([]*sdk.Listener, len(h.node.Services))
	err = process.RunParallel(ctx, len(listeners), len(listeners), func(ctx context.Context, index int) (err error) {
		service := h.child.Plan.Services[h.node.Services[index]].Name
		if listeners[index], err = client.Listen(ctx, service, sdk.WithRouterCount(len(h.node.Routers))); err != nil {
			return fmt.Errorf("host %s binds %s: %w", h.node.Name, service, err)
		}
		go h.acceptConnections(listeners[index], service)
		return nil
	})
	switch {
	case errors.Is(err, sdk.ErrClosed):
		return nil, nil
	case err != nil:
		return nil, err
	}
	return listeners, nil
}

func (h *host) stop() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.client != nil {
		h.network.Kill()
		_ = h.client.Close()
	}
}

func (h *Hosts) acceptConnections(listener *sdk.Listener, service string) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go h.serveConnection(conn.(*sdk.Conn), service)
	}
}

// serveConnection keeps neither a goroutine nor a reference for an idle stream:
// the client's Close ends it at both ends. The client records every failure.
func (h *Hosts) serveConnection(conn *sdk.Conn, service string) {
	kind, err := h.answerRequest(conn, service)
	if err == nil && kind == requestEcho {
		if _, err = io.CopyBuffer(conn, conn, make([]byte, h.child.Plan.Scenario.Traffic.Probes.PayloadBytes)); err == nil {
			err = conn.Close()
		}
	}
	if err != nil {
		_ = conn.Abort()
	}
}

func (h *Hosts) answerRequest(conn *sdk.Conn, service string) (kind byte, err error) {
	buffers := h.exchanges.get()
	defer h.exchanges.put(buffers)
	if _, err := io.ReadFull(conn, buffers.request); err != nil {
		return 0, err
	}
	buffers.computeReply(service, conn.PeerName())
	_, err = conn.Write(buffers.expected)
	return buffers.request[0], err
}
