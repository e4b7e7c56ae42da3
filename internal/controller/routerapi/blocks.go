package routerapi

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// BlockRelay exchanges signed pending blocks with routers. No method may wait for a disk or a peer.
type BlockRelay interface {
	// ListSigned returns the blocks that routers should enforce, in a stable order. The messages are immutable.
	ListSigned() []*apiv1.PendingBlock
	// AcceptBlock takes a block from a router, and reports whether the router must keep it.
	AcceptBlock(*apiv1.PendingBlock) (isPending bool)
}

// PushBlocks sends the pending blocks to every router, if they have changed. Calls must not overlap.
func (g *Gateway) PushBlocks() {
	if pending := g.options.Blocks.ListSigned(); !slices.Equal(pending, g.pushedBlocks) {
		g.pushedBlocks = pending
		g.pushBlocks(g.listConnections()...)
	}
}

// pushBlocks sends nothing while there is none. A router learns of a block's end from the answer to its own offer.
func (g *Gateway) pushBlocks(connections ...*Connection) {
	snapshot := g.options.Store.Current()
	list := &wirev1.BlockList{Index: snapshot.Index()}
	for _, block := range g.options.Blocks.ListSigned() {
		list.Blocks = append(list.Blocks, newRelayedBlock(snapshot, block))
	}
	for _, conn := range connections {
		if conn.ingress != nil && len(list.Blocks) > 0 {
			conn.send(&wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Blocks{Blocks: list}})
		}
	}
}

// newRelayedBlock adds the names by which a router finds the identities that snapshot is too old to know.
func newRelayedBlock(snapshot *store.Snapshot, block *apiv1.PendingBlock) *wirev1.RelayedBlock {
	encoded, _ := block.MarshalVT() // The generated encoder has no failure case.
	relayed := &wirev1.RelayedBlock{IdentityId: block.IdentityId, SignedBlock: encoded}
	if ids.Identity(block.IdentityId) == ids.UnresolvedIdentity {
		relayed.Name = block.Identity
	}
	if known := snapshot.ListNamedIdentities(block.Identity); len(known) > 0 && known[0].Staff != nil {
		relayed.PersonName = store.TrimDeviceName(block.Identity)
	}
	if relayed.Name != "" || relayed.PersonName != "" {
		relayed.LastIdentityId = snapshot.LastID(apiv1.Kind_KIND_IDENTITY)
	}
	return relayed
}

// acceptBlocks returns those of a router's blocks that are still pending. It works while the
// controller is not ready, so that it learns of them before it serves.
func (c *Connection) acceptBlocks(state *decision.State, message *wirev1.RouterMessage) (*wirev1.ControllerMessage, error) {
	g, offered := c.gateway, message.GetBlocks()
	if err := checkBatchLength("blocks", len(offered.Blocks), maxRelayedBlockCount); err != nil {
		return nil, err
	}
	reply := &wirev1.BlockList{}
	var lifted []*wirev1.RelayedBlock
	for _, relayed := range offered.Blocks {
		block := &apiv1.PendingBlock{}
		isWellFormed := block.UnmarshalVT(relayed.SignedBlock) == nil && block.IdentityId == relayed.IdentityId
		if isWellFormed && g.options.Blocks.AcceptBlock(block) {
			reply.Blocks = append(reply.Blocks, relayed)
			continue
		}
		denials := listBlockDenials(g.options.Store.Current(), ids.Identity(relayed.IdentityId), block.Identity)
		if reply.Denials = append(reply.Denials, denials...); isWellFormed && len(denials) == 0 {
			lifted = append(lifted, relayed)
		}
	}
	snapshot := g.options.Store.Current()
	if reply.Index = snapshot.Index(); state.Status.Ready && !c.lacksFeed() {
		reply.LiftedBlocks = g.SignLiftedBlocks(snapshot, lifted)
	}
	return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Blocks{Blocks: reply}}, nil
}

// listBlockDenials returns the identities of a settled block that have no access in snapshot. name counts only if id is unresolved.
func listBlockDenials(snapshot *store.Snapshot, id ids.Identity, name string) []*wirev1.Denial {
	settled := []store.Removal{{Identity: id}}
	if id == ids.UnresolvedIdentity {
		settled = nil
		for _, identity := range snapshot.ListNamedIdentities(name) {
			settled = append(settled, store.Removal{Identity: identity.ID})
		}
	}
	return slices.DeleteFunc(decision.ListDenials(snapshot, settled), func(denial *wirev1.Denial) bool { return denial.ValidKeyPrefix != 0 })
}
