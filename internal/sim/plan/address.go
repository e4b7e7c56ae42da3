package plan

import (
	"fmt"
	"net"
	"strconv"
)

// maxPort keeps listeners below the ephemeral ports of Linux.
const maxPort = 32767

// AddressBook gives every controller, router and shard a port of its own, so
// that any number of shards can share a machine. From BasePort upward it holds
// the shards, the nodes, and the nodes again for a start at a new address.
type AddressBook struct {
	hosts      []string
	listenHost string
	basePort   int
	nodeCount  int
	nodeShards []int
}

// NewAddressBook returns the addresses of a layout whose shard i is reached at hosts[i].
func (p *Plan) NewAddressBook(layout *Layout, hosts []string, listenHost string, basePort int) (*AddressBook, error) {
	book := &AddressBook{hosts, listenHost, basePort, len(p.Controllers) + len(p.Routers), layout.NodeShards}
	if len(hosts) != len(layout.ShardRegions) {
		return nil, fmt.Errorf("got %d hosts, expected one for each of %d shards", len(hosts), len(layout.ShardRegions))
	}
	if last := basePort + len(hosts) + 2*book.nodeCount - 1; basePort < 1024 || last > maxPort {
		return nil, fmt.Errorf("the run needs ports %d to %d, which must be within 1024 to %d", basePort, last, maxPort)
	}
	return book, nil
}

// Endpoint is a listening socket.
type Endpoint struct {
	// Listen is the local address, and Dial the one that peers use.
	Listen, Dial string
}

// GetHost returns the host that node runs on.
func (b *AddressBook) GetHost(node NodeID) string { return b.hosts[b.nodeShards[node]] }

// GetNodeEndpoint returns the endpoint of a controller or router that has
// changed its address moveCount times.
func (b *AddressBook) GetNodeEndpoint(node NodeID, moveCount int) Endpoint {
	return b.newEndpoint(b.GetHost(node), len(b.hosts)+int(node)+moveCount%2*b.nodeCount)
}

// GetShardEndpoint returns where a shard publishes its measurements.
func (b *AddressBook) GetShardEndpoint(shard int) Endpoint {
	return b.newEndpoint(b.hosts[shard], shard)
}

func (b *AddressBook) newEndpoint(host string, portOffset int) Endpoint {
	port := strconv.Itoa(b.basePort + portOffset)
	return Endpoint{Listen: net.JoinHostPort(b.listenHost, port), Dial: net.JoinHostPort(host, port)}
}

// FindNode returns the node that listens on address.
func (b *AddressBook) FindNode(address string) (NodeID, bool) {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return 0, false
	}
	port, err := strconv.Atoi(portText)
	offset := port - b.basePort - len(b.hosts)
	if err != nil || offset < 0 || offset >= 2*b.nodeCount {
		return 0, false
	}
	node := NodeID(offset % b.nodeCount)
	return node, host == b.GetHost(node)
}
