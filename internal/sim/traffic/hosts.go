package traffic

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/wirrin-logistics/holdfast/internal/sim/faultnet"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/provision"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	"github.com/wirrin-logistics/holdfast/internal/sim/timeline"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// hostSetUpConcurrency bounds the hosts of one process that bind at once.
const hostSetUpConcurrency = 32

// Hosts is the process.Role of a process that holds hosts.
type Hosts struct {
	child     *process.Child
	cluster   *provision.Cluster
	exchanges *exchangePool
	hosts     []*host
	// nextFault is closed, and replaced, just after each fault of a router.
	nextFault              atomic.Pointer[chan struct{}]
	connectionAttemptCount atomic.Uint64
	// uploadedBytes counts the verified bytes of transfers.
	uploadedBytes atomic.Uint64
}

// host is one host across its restarts.
type host struct {
	*Hosts
	node *plan.Node

	// mutex guards the current start's network, client and listeners.
	mutex     sync.Mutex
	network   *faultnet.Network
	client    *sdk.Client
	listeners []*sdk.Listener
}

// NewHosts returns the hosts of child, which are not yet started.
func NewHosts(child *process.Child, cluster *provision.Cluster) *Hosts {
	h := &Hosts{child: child, cluster: cluster, exchanges: newExchangePool(&child.Plan.Scenario.Traffic)}
	h.nextFault.Store(new(make(chan struct{})))
	for _, id := range child.Process.Nodes {
		if node := &child.Plan.Nodes[id]; node.Role == scenario.Host {
			h.hosts = append(h.hosts, &host{Hosts: h, node: node})
		}
	}
	return h
}

// SetUp returns when every service is bound through all of its host's routers.
func (h *Hosts) SetUp(ctx context.Context) error {
	return process.RunParallel(ctx, len(h.hosts), hostSetUpConcurrency, func(_ context.Context, index int) error {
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

// AddTotals counts the hosts' connection attempts, uploads and streams.
func (h *Hosts) AddTotals(totals *process.Sample) {
	totals.Counts[history.HostConnections] += h.connectionAttemptCount.Load()
	totals.Counts[history.TransferredBytes] += h.uploadedBytes.Load()
	for _, current := range h.hosts {
		totals.HeldCircuits[history.HeldByHost] += current.countStreams()
	}
}

// HandleEpisode schedules the outages of this process's hosts, and their pushes after a router's fault.
func (h *Hosts) HandleEpisode(ctx context.Context, episode timeline.Episode) {
	if len(listInterruptedRouters(h.child.Plan, &episode)) > 0 {
		go h.wakePushers(ctx, episode.Fault.At)
	}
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
	network.OnDial = func() { h.connectionAttemptCount.Add(1) }
	client := newClient(credentials, network, sdk.WithLogger(h.child.Logger.With("host", h.node.Name)))
	h.mutex.Lock()
	h.network, h.client = network, client
	h.mutex.Unlock()

	listeners := make([]*sdk.Listener, len(h.node.Services))
	err = process.RunParallel(ctx, len(listeners), len(listeners), func(bindContext context.Context, index int) (err error) {
		service := h.child.Plan.Services[h.node.Services[index]].Name
		if listeners[index], err = client.Listen(bindContext, service, sdk.WithRouterCount(len(h.node.Routers))); err != nil {
			return fmt.Errorf("host %s binds %s: %w", h.node.Name, service, err)
		}
		go h.acceptConnections(ctx, listeners[index], service)
		return nil
	})
	switch {
	case errors.Is(err, sdk.ErrClosed):
		return nil, nil
	case err != nil:
		return nil, err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.listeners = listeners
	return listeners, nil
}

func (h *host) countStreams() (count int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, listener := range h.listeners {
		count += listener.StreamCount()
	}
	return count
}

func (h *host) stop() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.client != nil {
		h.network.Kill()
		_ = h.client.Close()
		h.listeners = nil
	}
}

func (h *Hosts) acceptConnections(ctx context.Context, listener *sdk.Listener, service string) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go h.serveConnection(ctx, conn.(*sdk.Conn), service)
	}
}

// serveConnection keeps neither a goroutine nor a reference for an idle stream:
// the client's Close ends it at both ends. The client records every failure.
func (h *Hosts) serveConnection(ctx context.Context, conn *sdk.Conn, service string) {
	header, seed, err := h.answerRequest(conn, service)
	if err == nil {
		err = h.continueStream(ctx, conn, header, seed)
	}
	switch {
	case errors.Is(err, errWrongReply):
		history.Append(h.child.Recorder, history.Transfer{Start: h.child.Now(), End: h.child.Now(), Corrupt: true})
		_ = conn.Abort()
	case err != nil:
		_ = conn.Abort()
	case header.kind != requestOnce:
		_ = conn.Close()
	}
}

func (h *Hosts) answerRequest(conn *sdk.Conn, service string) (header requestHeader, seed uint64, err error) {
	buffers := h.exchanges.get()
	defer h.exchanges.put(buffers)
	if _, err := io.ReadFull(conn, buffers.request); err != nil {
		return header, 0, err
	}
	buffers.computeReply(service, conn.PeerName())
	_, err = conn.Write(buffers.expected)
	return decodeHeader(buffers.request), buffers.computeSeed(), err
}

// continueStream does what header asks for after the reply.
func (h *Hosts) continueStream(ctx context.Context, conn *sdk.Conn, header requestHeader, seed uint64) error {
	traffic := &h.child.Plan.Scenario.Traffic
	switch header.kind {
	case requestEcho:
		_, err := io.CopyBuffer(conn, conn, make([]byte, traffic.Probes.PayloadBytes))
		return err
	case requestPush:
		return h.sendPushes(ctx, conn, &traffic.Pushes[header.pushIndex], seed)
	}
	if err := receiveBody(conn, seed, header.uploadBytes, func(byteCount int) { h.uploadedBytes.Add(uint64(byteCount)) }); err != nil {
		return err
	}
	return sendBody(conn, seed, header.downloadBytes)
}

// Measure returns no scores, because no measured target selects endpoints.
func (h *Hosts) Measure(context.Context) timeline.Scores { return nil }

// Finish does nothing, because no record is pending.
func (h *Hosts) Finish() {}
