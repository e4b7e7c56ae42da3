package routerapi

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"

	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/directory"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// digestRoundSize is the number of routers that one tick tells of a new address. All their devices then ask for a directory.
const digestRoundSize = 64

// DirectoryRequest says who asks for a directory, and from where.
type DirectoryRequest struct {
	Identity ids.Identity
	// Routers holds names to list beside the best routers.
	Routers []string
	// SourceAddress is an IP address with an optional port. Any other value is ignored. Ingress is 0 unless a router relays the request.
	SourceAddress string
	Ingress       ids.Router
}

// parseSource returns the zero value unless address is an IP address, with or without a port.
func parseSource(address string) netip.Addr {
	if withPort, err := netip.ParseAddrPort(address); err == nil {
		return withPort.Addr()
	}
	source, _ := netip.ParseAddr(address)
	return source
}

// BuildDirectory lists routers only for an identity that exists.
func (g *Gateway) BuildDirectory(state *decision.State, request DirectoryRequest) *apiv1.Directory {
	snapshot := state.Snapshot
	built := &apiv1.Directory{Index: snapshot.Index(), Roots: g.ListRoots(snapshot), RevokedIssuers: snapshot.Settings().GetRevokedIssuers()}
	for controller := range snapshot.Controllers() {
		built.Controllers = append(built.Controllers, controller.Address)
	}
	identity, found := snapshot.Identity(request.Identity)
	client := decision.NewParty(&identity)
	if !found || !state.Allows(&decision.Access{Client: client}) {
		return built
	}
	query := &directory.Query{
		Identity: identity.ID, Attributes: identity.Attributes, Source: parseSource(request.SourceAddress), Ingress: request.Ingress,
		// state has allowed the identity itself, so only its policies decide.
		Allows: func(router ids.Router) bool { return snapshot.CanUseRouter(identity.ID, router) },
	}
	query.Permitted, query.Named = snapshot.ListRouterSelectors(identity.ID)
	for _, name := range request.Routers {
		query.Requested = append(query.Requested, ids.Router(snapshot.RouterByName(name).GetId()))
	}
	built.Routers, built.UnknownRouters = g.network.Directory().Select(query)
	return built
}

// lookUpDirectory answers a device that reaches no controller itself.
func (c *Connection) lookUpDirectory(state *decision.State, lookup *wirev1.LookupRequest) (*wirev1.LookupReply, error) {
	g := c.gateway
	identity, err := state.AuthenticateForLookup(lookup)
	if err != nil {
		return nil, err
	}
	built := g.BuildDirectory(state, DirectoryRequest{identity.ID, lookup.Routers, lookup.SourceAddress, c.id})
	encoded, _ := built.MarshalVT() // The generated encoder has no failure case.
	reply := &wirev1.LookupReply{Index: state.Snapshot.Index(), View: encoded, UnheardRouters: built.UnknownRouters}
	for _, listed := range built.Routers {
		if !g.network.IsHeard(ids.Router(state.Snapshot.RouterByName(listed.Name).GetId())) {
			reply.UnheardRouters = append(reply.UnheardRouters, listed.Name)
		}
	}
	return reply, nil
}

// computeDirectoryDigest returns Status.directory_digest without the routers' addresses. It is 0 during the warm-up,
// because the digest of a partial view would make every device ask for a directory that is worse than its own.
func (g *Gateway) computeDirectoryDigest(snapshot *store.Snapshot) uint64 {
	if g.network.IsWarmingUp() {
		return 0
	}
	hash := sha256.New()
	for controller := range snapshot.Controllers() {
		hash.Write(append([]byte(controller.Address), 0))
	}
	return binary.BigEndian.Uint64(hash.Sum(nil))
}

// completeDirectoryDigest adds the routers' addresses to the result of computeDirectoryDigest.
func (c *Connection) completeDirectoryDigest(common uint64) uint64 {
	if common == 0 {
		return 0
	}
	return common + c.addressDigest.Load()
}

// advanceAddressDigests gives the current digest to the share of connections whose turn the tick is.
// Controllers take turns by cluster time, so that they change one router's digest together.
func (g *Gateway) advanceAddressDigests(connections []*Connection) {
	state, digest := g.ReadState(), g.network.Directory().AddressDigest()
	tickCount := int64(1 + state.Snapshot.Count(apiv1.Kind_KIND_ROUTER)/digestRoundSize)
	tick := max(0, state.Status.ClusterTime.UnixMilli()/protocol.StatusInterval.Milliseconds())
	// A late tick also takes the turns that it has missed. After the warm-up, all turns are due.
	dueCount := tickCount
	if g.digestTick != 0 {
		dueCount = max(1, tick-g.digestTick)
	}
	for _, conn := range connections {
		if (tick+int64(conn.id))%tickCount < dueCount {
			conn.addressDigest.Store(digest)
		}
	}
	if !g.network.IsWarmingUp() {
		g.digestTick = tick
	}
}
