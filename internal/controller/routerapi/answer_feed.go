package routerapi

import (
	"cmp"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/feed"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// attachmentOverhead exceeds the tag and length of an attachment, and the fields that a reply has yet to get.
const attachmentOverhead = 64

// attachFeed adds what the router needs to derive reply from its replica: the changes that it has not heard of,
// and the records of the identities concerned, as far as they fit in the frame. So a router need remember no answer.
func (r *Request) attachFeed(reply *wirev1.ControllerMessage) {
	g := r.conn.gateway
	// It is no older than the state of the answer, which for a list of blocks is not that of the request.
	snapshot := g.options.Store.Current()
	source := g.readFeed(snapshot)
	remainingSize := maxFrameSize - reply.SizeVT() - attachmentOverhead
	hasRoom := func(size int) bool {
		remainingSize -= size + attachmentOverhead
		return remainingSize >= 0
	}
	if heardIndex := r.message.FeedIndex; heardIndex != 0 && heardIndex < source.Index && reply.GetFeed() == nil {
		if notice := source.NewNotice(heardIndex, minNoticeSize); hasRoom(notice.SizeVT()) {
			reply.FeedNotice = notice
		}
	}
	var records []*wirev1.IdentityRecord
	for _, party := range r.listParties(reply) {
		if record := findRecord(snapshot, party); record != nil && hasRoom(record.SizeVT()) {
			records = append(records, record)
		}
	}
	if len(records) > 0 {
		reply.Identities = &wirev1.IdentityRecords{Head: source.NewHead(), Records: records}
	}
}

// findRecord returns nil unless party is deleted, is blocked or has its identity's key. So a router cannot list the identities.
func findRecord(snapshot *store.Snapshot, party policy.Party) *wirev1.IdentityRecord {
	identity := snapshot.Records().FindIdentity(party)
	isDisclosed := identity.IsBlocked || identity.KeyPrefix == party.KeyPrefix
	if identity.ID == 0 {
		// The feed would not announce the creation or the first key of an identity.
		id := uint32(party.ID)
		isDisclosed = id != 0 && id <= snapshot.LastID(apiv1.Kind_KIND_IDENTITY) && snapshot.FindName(apiv1.Kind_KIND_IDENTITY, id) == ""
	}
	if !isDisclosed {
		return nil
	}
	return feed.EncodeIdentity(party.ID, identity)
}

// listParties returns those that reply concerns, each once. One may have ID 0.
func (r *Request) listParties(reply *wirev1.ControllerMessage) (parties []policy.Party) {
	add := func(id uint32, keyPrefix uint64) {
		parties = append(parties, policy.Party{ID: ids.Identity(id), KeyPrefix: keyPrefix})
	}
	addHosts := func(tickets ...*wirev1.Ticket) {
		for _, ticket := range tickets {
			for _, listed := range ticket.GetListeners() {
				add(listed.HostId, listed.HostKeyPrefix)
			}
		}
	}
	add(r.device.GetIdentityId(), token.KeyPrefix(r.device.GetPublicKey()))
	switch body := reply.Body.(type) {
	case *wirev1.ControllerMessage_Dial:
		addHosts(body.Dial.Ticket)
	case *wirev1.ControllerMessage_Tickets:
		addHosts(body.Tickets.Tickets...)
	case *wirev1.ControllerMessage_Revalidate:
		for _, access := range r.message.GetRevalidate().Accesses {
			add(access.IdentityId, access.IdentityKeyPrefix)
			add(access.HostId, access.HostKeyPrefix)
		}
	case *wirev1.ControllerMessage_Blocks:
		for _, denial := range body.Blocks.Denials {
			add(denial.IdentityId, 0)
		}
	}
	slices.SortFunc(parties, func(a, b policy.Party) int {
		return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.KeyPrefix, b.KeyPrefix))
	})
	return slices.Compact(parties)
}
