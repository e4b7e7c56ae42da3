package gateway

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxRelayedBlockCount is a controller's own limit on pending blocks.
const maxRelayedBlockCount = 10_000

// BlockRelay exchanges signed pending blocks with routers. No method may wait for a disk or a peer.
type BlockRelay interface {
	// ListSigned returns the blocks that routers should enforce.
	ListSigned() []*apiv1.PendingBlock
	// Changed returns a channel that the next change to ListSigned closes.
	Changed() <-chan struct{}
	// AcceptBlock takes a block from a router, and reports whether the router must keep it.
	AcceptBlock(*apiv1.PendingBlock) (isPending bool)
}

// runBlockLoop pushes the pending blocks to every router after each change.
func (g *Gateway) runBlockLoop() {
	for {
		changed := g.options.Blocks.Changed()
		g.PushBlocks()
		select {
		case <-changed:
		case <-g.ctx.Done():
			return
		}
	}
}

// PushBlocks sends the pending blocks to every router.
func (g *Gateway) PushBlocks() {
	for _, conn := range g.listConnections() {
		conn.pushBlocks()
	}
}

// pushBlocks sends nothing to a router that has heard of no block while there is none.
func (c *Connection) pushBlocks() {
	c.pushMutex.Lock()
	defer c.pushMutex.Unlock()
	pending := c.gateway.options.Blocks.ListSigned()
	if c.ingress == nil || len(pending) == 0 && !c.hasSentBlocks {
		return
	}
	c.hasSentBlocks = len(pending) > 0
	list := &wirev1.BlockList{Index: c.gateway.options.Store.Current().Index()}
	for _, block := range pending {
		encoded, _ := block.MarshalVT() // The generated encoder has no failure case.
		list.Blocks = append(list.Blocks, &wirev1.RelayedBlock{IdentityId: block.IdentityId, SignedBlock: encoded})
	}
	c.send(&wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Blocks{Blocks: list}})
}

// acceptBlocks returns those of a router's blocks that are still pending. It works while the
// controller is not ready, so that it learns of them before it serves.
func (g *Gateway) acceptBlocks(offered *wirev1.BlockList) (*wirev1.BlockList, error) {
	if err := checkBatchLength("blocks", len(offered.Blocks), maxRelayedBlockCount); err != nil {
		return nil, err
	}
	reply := &wirev1.BlockList{}
	var settled store.Revocations
	for _, relayed := range offered.Blocks {
		block := &apiv1.PendingBlock{}
		if block.UnmarshalVT(relayed.SignedBlock) == nil && block.IdentityId == relayed.IdentityId && g.options.Blocks.AcceptBlock(block) {
			reply.Blocks = append(reply.Blocks, relayed)
		} else {
			settled.Disabled = append(settled.Disabled, ids.Identity(relayed.IdentityId))
		}
	}
	snapshot := g.options.Store.Current()
	reply.Index = snapshot.Index()
	reply.Denials = slices.DeleteFunc(decision.ListDenials(snapshot, settled), func(denial *wirev1.Denial) bool { return denial.ValidKeyPrefix != 0 })
	return reply, nil
}
