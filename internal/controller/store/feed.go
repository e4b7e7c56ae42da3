package store

import (
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/feed"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// feedKinds maps the kinds whose every object routers hold.
var feedKinds = map[apiv1.Kind]wirev1.FeedKind{
	apiv1.Kind_KIND_POLICY:        wirev1.FeedKind_FEED_KIND_POLICY,
	apiv1.Kind_KIND_SERVICE:       wirev1.FeedKind_FEED_KIND_SERVICE,
	apiv1.Kind_KIND_ROUTER:        wirev1.FeedKind_FEED_KIND_ROUTER,
	apiv1.Kind_KIND_TERMINATOR:    wirev1.FeedKind_FEED_KIND_TERMINATOR,
	apiv1.Kind_KIND_HOST_SETTINGS: wirev1.FeedKind_FEED_KIND_HOST_SETTINGS,
}

// Feed returns what routers replicate of s.
func (s *Snapshot) Feed() feed.Source {
	return feed.Source{Log: &s.history.feed, Index: s.index, EpochStartIndex: s.EpochStartIndex(), CommonIndex: s.history.commonIndex}
}

// FindListenerSettings returns the settings of host or, if that is 0, of the router-hosted terminator with terminatorID.
func (s *Snapshot) FindListenerSettings(service ids.Service, host ids.Identity, terminatorID uint32) *wirev1.ListenerSettings {
	if host == 0 {
		return feed.EncodeSettings(s.TerminatorByID(terminatorID))
	}
	return feed.EncodeSettings(s.HostSettings(service, host))
}

// newFeedRecord requires one of feedKinds. It returns a deletion for an absent object.
func (s *Snapshot) newFeedRecord(kind apiv1.Kind, id uint32) *wirev1.FeedRecord {
	record := &wirev1.FeedRecord{Kind: feedKinds[kind], Id: id}
	switch {
	case s.findTable(kind).findName(id) == "":
		record.IsDeleted = true
	case kind == apiv1.Kind_KIND_POLICY:
		return feed.EncodeRule(s.rules.Rule(id))
	case kind == apiv1.Kind_KIND_SERVICE:
		service := s.Records().FindService(ids.Service(id))
		record.Attributes, record.NameHash, record.CloseOnSessionExpiry = service.Attributes, service.NameHash, service.ClosesOnSessionExpiry
	case kind == apiv1.Kind_KIND_TERMINATOR:
		terminator := s.TerminatorByID(id)
		record.Listener = &wirev1.FeedListener{
			ServiceId: terminator.ServiceId, RouterId: terminator.RouterId,
			TargetHash: token.KeyPrefix(token.HashTarget(terminator.Target)), Settings: feed.EncodeSettings(terminator),
		}
	case kind == apiv1.Kind_KIND_HOST_SETTINGS:
		settings := s.hostSettings.rows.Get(id)
		record.Listener = &wirev1.FeedListener{ServiceId: settings.ServiceId, HostId: settings.HostId, Settings: feed.EncodeSettings(settings)}
	default:
		record.Attributes = s.Records().FindRouter(ids.Router(id)).Attributes
		if router := s.Router(ids.Router(id)); !router.Transit {
			record.KeyPrefix = feed.TruncateRouterKey(router.PublicKey)
		}
	}
	return record
}

// findClusterVersion returns the last index at which the result of newClusterRecord may have changed.
func (s *Snapshot) findClusterVersion() uint64 {
	return max(s.versions[apiv1.Kind_KIND_CONTROLLER], s.versions[apiv1.Kind_KIND_CLUSTER_SETTINGS])
}

func (s *Snapshot) newClusterRecord() *wirev1.FeedRecord {
	cluster := &wirev1.FeedCluster{SessionTtlMs: uint32(s.SessionTTL().Milliseconds()), MaxIsolationMs: uint32(s.MaxIsolation().Milliseconds())}
	for controller := range s.controllers.rows.All() {
		for _, key := range controller.SigningKeys {
			cluster.SigningKeys = append(cluster.SigningKeys, &wirev1.FeedSigningKey{ControllerId: controller.Id, KeyId: key.Id, PublicKey: key.PublicKey})
		}
	}
	return feed.NewClusterRecord(cluster)
}

// recordFeed adds the finished transaction to the feed. It requires that touched is sorted and has no duplicate.
func (e *edit) recordFeed() {
	if e.isActivating(Revision4) {
		// An earlier snapshot omits the losses, so the members may remember different ones.
		e.history.feed.ClearRecentLosses()
	}
	added := e.history.feed.StartEdit(e.owner, e.index, e.transaction.TimeMs)
	for _, object := range e.touched {
		if _, isReplicated := feedKinds[object.kind]; isReplicated {
			added.PutRecord(e.newFeedRecord(object.kind, object.id))
		} else if object.kind == apiv1.Kind_KIND_IDENTITY && object.id <= e.base.lastIDs[object.kind] {
			party := policy.Party{ID: ids.Identity(object.id)}
			added.ChangeIdentity(e.base.Records().FindIdentity(party), e.Records().FindIdentity(party))
		}
	}
	if e.findClusterVersion() == e.index {
		added.PutRecord(e.newClusterRecord())
	}
	added.Finish()
}

// loadFeed returns the feed of a state that has no history.
func (s *Snapshot) loadFeed(lost []*apiv1.IdentityLosses) feed.Log {
	var records []*wirev1.FeedRecord
	recordIndex := s.findClusterVersion()
	if recordIndex != 0 {
		records = append(records, s.newClusterRecord())
	}
	for kind := range feedKinds {
		recordIndex = max(recordIndex, s.versions[kind])
		for id := range s.findTable(kind).allIDs() {
			records = append(records, s.newFeedRecord(kind, id))
		}
	}
	return feed.LoadLog(records, recordIndex, s.versions[apiv1.Kind_KIND_IDENTITY], lost)
}
