package ingress

import (
	"maps"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// serviceWatch tells devices about the listeners of one service that they cannot use, so that none of them polls.
type serviceWatch struct {
	// unreachable may hold listeners that the ticket no longer lists.
	unreachable []*listener
	// watchers holds the clients that know of unreachable, or wait for a listener that the ticket lacks.
	watchers ordered.Map[*Client, *Client]
	// offerHolders holds the clients whose last offer is watched, and still current.
	offerHolders ordered.Map[*Client, *Client]
	// missingAt holds when a controller last found a listener offline that the ticket lacks. That answer serves every device for sweepInterval.
	missingAt bindingTimes
	// nextNoticeAt is the earliest time of the next notice to all watchers. pendingNotice is nil unless one waits for it.
	nextNoticeAt  clock.Instant
	pendingNotice *pendingNotice
}

type pendingNotice struct{ hasNewTicket bool }

const (
	// noticeInterval, for each watcher, separates two notices to all, up to maxNoticeInterval. Lateness makes many listeners
	// silent in turn, and a notice of each to every watcher would cost far more than the traffic that they carry.
	noticeInterval    = time.Millisecond
	maxNoticeInterval = 250 * time.Millisecond
	// minPacedWatcherCount is the number of watchers from which that applies.
	minPacedWatcherCount = 8
)

func (s *service) describeReachability() *wirev1.Reachability {
	described := &wirev1.Reachability{ServiceId: uint32(s.id), Host: s.host}
	var offlineAt clock.Instant
	for _, each := range s.unreachable {
		if each.monitor.state == listenerSilent {
			described.Silent = append(described.Silent, uint64(each.binding))
		} else {
			described.Gone = append(described.Gone, uint64(each.binding))
		}
		if each.isOffline() && !each.isOmitted {
			described.Offline = append(described.Offline, uint64(each.binding))
			offlineAt = max(offlineAt, each.offlineAt)
		}
		for _, held := range each.terminators {
			if held.nameHash != 0 && !each.hasEgressAnswered(held.egress) {
				described.SilentEgressNameHashes = append(described.SilentEgressNameHashes, held.nameHash)
			}
		}
	}
	if len(described.Offline) > 0 {
		// A controller that has been heard since is on this side of any partition, even if it stalls now.
		described.ControllerIds = s.cache.pool.ListHeardIDs(offlineAt)
		described.LostNeighborIds = s.cache.links.ListNeighbors(false)
	}
	return described
}

// notifyClients sends the present state. After an empty one nobody is a watcher.
func (s *service) notifyClients(hasNewTicket bool, clients ...*Client) {
	notice := s.describeReachability()
	notice.HasNewTicket = hasNewTicket
	for _, client := range clients {
		if !client.isDetached {
			client.conn.SendMessage(protocol.Flow{}, protocol.FlagUrgent, &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Reachability{Reachability: notice}})
		}
	}
	if len(s.unreachable) == 0 && s.pendingNotice == nil {
		s.watchers = ordered.Map[*Client, *Client]{}
	}
}

// notifyWatchers sends the present state now, or the state at nextNoticeAt then.
func (s *service) notifyWatchers(now clock.Instant, hasNewTicket bool) {
	if s.pendingNotice != nil {
		s.pendingNotice.hasNewTicket = s.pendingNotice.hasNewTicket || hasNewTicket
		return
	}
	if now < s.nextNoticeAt {
		pending := &pendingNotice{hasNewTicket}
		s.pendingNotice = pending
		s.cache.runAt(s.nextNoticeAt, func(now clock.Instant) {
			s.pendingNotice = nil
			s.notifyWatchers(now, pending.hasNewTicket)
		})
		return
	}
	if count := s.watchers.Len(); count >= minPacedWatcherCount {
		s.nextNoticeAt = now.Add(min(time.Duration(count)*noticeInterval, maxNoticeInterval))
	}
	s.notifyClients(hasNewTicket, s.watchers.Values()...)
}

// warnClient tells client which listeners are unreachable, unless it knows.
func (s *service) warnClient(client *Client) {
	if !s.watchers.Has(client) {
		s.watchers.Set(client, client)
		s.notifyClients(false, client)
	}
}

// setUnreachable tells the watchers, and the devices that wait for target. One with only idle streams is told when it next sends.
func (s *service) setUnreachable(now clock.Instant, target *listener, isUnreachable, hasNewTicket bool) {
	s.unreachable = slices.DeleteFunc(s.unreachable, func(other *listener) bool { return other == target })
	if isUnreachable {
		s.unreachable = append(s.unreachable, target)
		for _, each := range target.circuits {
			if each.isAwaited {
				s.watchers.Set(each.client, each.client)
			}
		}
	}
	// Each current offer marks a retained listener, so no early data goes to it.
	if !isUnreachable || !target.isRetained {
		s.outdateOffersOf(s.offerHolders.Select(func(holder *Client) bool { return !s.watchers.Has(holder) }))
	}
	s.notifyWatchers(now, hasNewTicket)
}

// announceIfOffered tells the watchers that a listener which the ticket could not offer has become usable.
func (s *service) announceIfOffered(binding ids.Binding) {
	if s.missingAt[binding] != 0 && s.canOffer(binding) {
		delete(s.missingAt, binding)
		s.notifyClients(true, s.watchers.Values()...)
	}
}

func (s *service) sweepWatch(now clock.Instant) {
	if len(s.missingAt) > 0 {
		for _, listed := range s.listeners {
			s.announceIfOffered(listed.binding)
		}
	}
	maps.DeleteFunc(s.missingAt, func(_ ids.Binding, missingAt clock.Instant) bool { return now.Sub(missingAt) >= protocol.AuditInterval })
	isSettled := len(s.unreachable)+len(s.missingAt) == 0 && s.pendingNotice == nil
	for _, ended := range s.watchers.Select(func(client *Client) bool { return client.isDetached || isSettled }) {
		s.watchers.Delete(ended)
	}
	for _, ended := range s.offerHolders.Select(func(client *Client) bool { return client.isDetached }) {
		s.offerHolders.Delete(ended)
	}
}
