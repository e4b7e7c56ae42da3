package intercept

import (
	"cmp"
	"context"
	"maps"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/address"
)

// verificationTimeout bounds the connect and the handshake of one Node.Verify.
const verificationTimeout = 5 * time.Second

// Node is a router or a controller. A compromised router can list any address as a node's,
// so a covered name or address is excluded only once a node has answered there.
type Node struct {
	// Address is a HOST:PORT.
	Address string
	// Verify returns nil if a node of the cluster proves its identity on conn.
	Verify func(ctx context.Context, conn net.Conn) error
}

// nodeWatch is what is known about one Node.Address.
type nodeWatch struct {
	host address.Host
	port string
	// checkRequests starts checkNode, and stop ends the checks. stop is nil before Serve.
	checkRequests chan struct{}
	stop          context.CancelFunc

	// Tunnel.mutex guards the fields below.
	verify func(context.Context, net.Conn) error
	// addresses holds host, or the addresses of its name.
	addresses map[netip.Addr]*nodeAddress
	// lookedUpAt is the time of the name's last lookup, and isIntercepted whether the tunnel answered that.
	lookedUpAt    time.Time
	isIntercepted bool
	// viewCount is Tunnel.viewCount at the start of the last finished check, or -1.
	viewCount int
}

type nodeAddress struct {
	answeredAt time.Time
	isVerified bool
}

func newNodeWatch(hostPort string) *nodeWatch {
	host, port, _ := net.SplitHostPort(hostPort)
	watch := &nodeWatch{host: parseExcludedHost(host), port: port, viewCount: -1, checkRequests: make(chan struct{}, 1), addresses: map[netip.Addr]*nodeAddress{}}
	if watch.host.IP.IsValid() {
		watch.addresses[watch.host.IP] = &nodeAddress{}
	}
	return watch
}

// recordAnswer is exclusions.RecordAnswer for the node's name.
func (w *nodeWatch) recordAnswer(addresses []netip.Addr) (hasNewAddress bool) {
	for _, ip := range addresses {
		if w.addresses[ip] == nil {
			w.addresses[ip], hasNewAddress = &nodeAddress{}, true
		}
		w.addresses[ip].answeredAt = time.Now()
	}
	maps.DeleteFunc(w.addresses, func(older netip.Addr, entry *nodeAddress) bool {
		return isSuperseded(older, entry.answeredAt, addresses)
	})
	return hasNewAddress
}

// listVerifiedNodes returns servicesFile.VerifiedNodes. It requires t.mutex.
func (t *Tunnel) listVerifiedNodes() map[string][]netip.Addr {
	verified := map[string][]netip.Addr{}
	for hostPort, watch := range t.nodes {
		for ip, entry := range watch.addresses {
			if entry.isVerified {
				verified[hostPort] = append(verified[hostPort], ip)
			}
		}
	}
	return verified
}

// restoreNodes takes an earlier run's listVerifiedNodes. It precedes setNodes, which drops the nodes that are no longer listed.
func (t *Tunnel) restoreNodes(verified map[string][]netip.Addr) {
	t.nodes = map[string]*nodeWatch{}
	for hostPort, addresses := range verified {
		t.nodes[hostPort] = newNodeWatch(hostPort)
		for _, ip := range addresses {
			t.nodes[hostPort].addresses[ip] = &nodeAddress{isVerified: true}
		}
	}
}

// setNodes replaces the nodes of the previous call. It requires t.mutex.
func (t *Tunnel) setNodes(nodes []Node) {
	previous := t.nodes
	t.nodes = map[string]*nodeWatch{}
	for _, node := range nodes {
		watch := cmp.Or(t.nodes[node.Address], previous[node.Address])
		if watch == nil {
			watch = newNodeWatch(node.Address)
		}
		watch.verify, t.nodes[node.Address] = node.Verify, watch
	}
	for hostPort, watch := range previous {
		if t.nodes[hostPort] == nil && watch.stop != nil {
			watch.stop()
		}
	}
	t.publishNodes()
}

// publishNodes brings the exclusions up to date with t.nodes. It requires t.mutex.
func (t *Tunnel) publishNodes() {
	isVerified := map[address.Host]bool{}
	for _, watch := range t.nodes {
		if _, isListed := isVerified[watch.host]; !isListed {
			isVerified[watch.host] = false
		}
		for ip, entry := range watch.addresses {
			for _, host := range []address.Host{{IP: ip}, watch.host} {
				isVerified[host] = isVerified[host] || entry.isVerified
			}
		}
	}
	if t.exclusions.SetNodeHosts(isVerified) {
		t.requestSave()
		t.reconcileRoutes()
		t.reconcileResolver()
	}
}

// watchNewNodes starts in tasks the checks of each node that has none.
func (t *Tunnel) watchNewNodes(ctx context.Context, tasks *sync.WaitGroup) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, watch := range t.nodes {
		if watch.stop == nil {
			ctx, stop := context.WithCancel(ctx)
			watch.stop = stop
			tasks.Go(func() {
				repeatTask(ctx, watch.checkRequests, exclusionCheckInterval, func() { t.checkNode(ctx, watch) })
			})
		}
	}
}

// checkNode verifies those addresses of a node that the tunnel intercepts, or whose name it does.
func (t *Tunnel) checkNode(ctx context.Context, watch *nodeWatch) {
	t.mutex.Lock()
	viewCount := t.viewCount
	mustLookUp := watch.host.Name != "" && (viewCount != watch.viewCount || time.Since(watch.lookedUpAt) >= resolvedAddressLifetime)
	t.mutex.Unlock()
	if mustLookUp {
		addresses, isIntercepted, _ := t.lookUpOutside(ctx, watch.host.Name)
		t.mutex.Lock()
		watch.lookedUpAt, watch.isIntercepted = time.Now(), isIntercepted
		watch.recordAnswer(convertAddresses(addresses))
		t.mutex.Unlock()
	}
	var probes sync.WaitGroup
	t.mutex.Lock()
	t.publishNodes()
	for ip, entry := range watch.addresses {
		if verify := watch.verify; !entry.isVerified && (watch.isIntercepted || containsAddress(t.subnets, ip)) {
			probes.Go(func() { t.probeNode(ctx, net.JoinHostPort(ip.String(), watch.port), verify, entry) })
		}
	}
	t.mutex.Unlock()
	probes.Wait()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	watch.viewCount = viewCount
}

func (t *Tunnel) probeNode(ctx context.Context, hostPort string, verify func(context.Context, net.Conn) error, entry *nodeAddress) {
	ctx, cancel := context.WithTimeout(ctx, verificationTimeout)
	defer cancel()
	conn, err := t.DialOutside(ctx, hostPort)
	if err != nil {
		return
	}
	defer conn.Close()
	if verify(ctx, conn) == nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		entry.isVerified = true
		t.publishNodes()
	}
}

// hasCheckedNodes reports whether a check of each node has ended that began after viewCount views. It requires t.mutex.
func (t *Tunnel) hasCheckedNodes(viewCount int) bool {
	for _, watch := range t.nodes {
		if watch.viewCount < viewCount {
			return false
		}
	}
	return true
}

// WaitForNodes returns once each node that the last view covers is excluded or has failed to answer, or ctx has ended.
func (t *Tunnel) WaitForNodes(ctx context.Context) {
	const pollInterval = 10 * time.Millisecond
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		t.mutex.Lock()
		isDone := t.hasCheckedNodes(t.viewCount)
		t.mutex.Unlock()
		if isDone {
			return
		}
	}
}
